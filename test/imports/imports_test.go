// Package imports holds the rules for which package may depend on which.
package imports

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const module = "github.com/swarmbox/swarmbox/"

// roles lists each role's packages. A name covers the packages below it too.
var roles = map[string][]string{
	"scheduler": {"internal/scheduler"},
	"worker":    {"internal/worker"},
	"ledger":    {"internal/ledger"},
	"collector": {"internal/collector"},
}

// shared packages sit below a role's, but are for anyone: they only speak the wire protocol.
var shared = []string{"internal/ledger/ledgerclient"}

// outsiders use a cluster as any other program would, so they depend on no role.
var outsiders = []string{"client", "internal/cli", "internal/lab/history"}

// The lab holds the instruments. Only the wiring in cmd and the tests may use them.
const lab = "internal/lab"

// libraries know nothing of sandboxes or roles.
var libraries = []string{"internal/rpc", "internal/wal", "internal/store", "internal/memory", "internal/async", "internal/process", "internal/textfile", "internal/timing", "proto"}

// foundations may depend only on what is listed.
var foundations = map[string][]string{
	"proto":               {"proto"},
	"internal/sandbox":    {"proto"},
	"internal/timing":     {},
	"internal/textfile":   {},
	"internal/results":    {"internal/results", "internal/memory", "internal/sandbox", "proto"},
	"internal/rpc":        libraries,
	"internal/wal":        libraries,
	"internal/store":      libraries,
	"internal/memory":     libraries,
	"internal/async":      libraries,
	"internal/process":    libraries,
	"internal/topology":   {"proto"},
	"internal/succession": {"internal/sandbox", "proto"},
}

// violations checks one package against everything of ours that it depends on, however indirectly.
func violations(pkg string, deps []string) (found []string) {
	for _, dep := range deps {
		from, to := roleOf(pkg), roleOf(dep)
		switch {
		case within(dep, lab) && !within(pkg, lab, "cmd", "test"):
			found = append(found, pkg+" depends on "+dep+", which is an instrument")
		case dep == "client/compose" && pkg != "cmd/swarmbox-compose":
			found = append(found, pkg+" depends on "+dep+", which reads any file, and costs each process memory")
		case from != "" && to != "" && from != to:
			found = append(found, pkg+" depends on "+dep+", but roles know each other only through proto/")
		case to != "" && (within(pkg, outsiders...) || within(pkg, shared...)):
			found = append(found, pkg+" depends on "+dep+", which is the inside of a role")
		case from != "" && within(dep, outsiders...):
			found = append(found, pkg+" depends on "+dep+", which is for use from outside a cluster")
		}
		for foundation, allowed := range foundations {
			if within(pkg, foundation) && !within(dep, allowed...) {
				found = append(found, pkg+" depends on "+dep+", but everything else depends on it")
			}
		}
	}
	return found
}

func roleOf(pkg string) string {
	for role, packages := range roles {
		if within(pkg, packages...) && !within(pkg, shared...) {
			return role
		}
	}
	return ""
}

func within(pkg string, trees ...string) bool {
	return slices.ContainsFunc(trees, func(tree string) bool { return strings.HasPrefix(pkg+"/", tree+"/") })
}

func TestImportsPointOneWay(t *testing.T) {
	out, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Deps " "}}`, module+"...").Output()
	require.NoError(t, err)
	require.Contains(t, string(out), module+"cmd/swarmbox")
	for line := range strings.Lines(string(out)) {
		var ours []string
		for path := range strings.FieldsSeq(line) {
			if pkg, ok := strings.CutPrefix(path, module); ok {
				ours = append(ours, pkg)
			}
		}
		for _, violation := range violations(ours[0], ours[1:]) {
			t.Error(violation)
		}
	}
}

func TestEachRuleCanFail(t *testing.T) {
	for pkg, dep := range map[string]string{
		"internal/scheduler/view": "internal/ledger",
		"internal/claim":          "internal/lab/payload",
		"client":                  "internal/worker",
		"internal/worker":         "internal/cli/cluster",
		"cmd/swarmbox":            "client/compose",
		"internal/sandbox":        "internal/rpc",
	} {
		require.Len(t, violations(pkg, []string{dep}), 1, pkg)
	}
}
