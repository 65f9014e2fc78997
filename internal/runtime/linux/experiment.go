package linux

import (
	"os"
	"strconv"
	"strings"
)

// experiments undo the cures for the pile-up one at a time, for the journal. For example:
// SWARMBOX_EXPERIMENT=fresh-network=1,fresh-cgroups=1,fresh-root=1,gate=400,spawners=1.
var experiments = func() map[string]int {
	all := map[string]int{}
	for pair := range strings.SplitSeq(os.Getenv("SWARMBOX_EXPERIMENT"), ",") {
		name, value, _ := strings.Cut(pair, "=")
		all[name], _ = strconv.Atoi(value)
	}
	return all
}()

func experiment(name string, otherwise int) int {
	if value, ok := experiments[name]; ok {
		return value
	}
	return otherwise
}
