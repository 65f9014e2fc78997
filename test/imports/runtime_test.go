package imports

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	runtimeDir = "internal/worker/runtime"
	linuxDir   = runtimeDir + "/linux"

	maxPackageLines, maxMethods = 4000, 40
)

// layers has the parts of the linux runtime, lowest first, as docs/architecture.md draws them.
// A part imports only those of lower layers. Package linux itself is above them all.
var layers = [][]string{
	{"kernel", "wire", "pulse", "cgroupfs", "helper", "tracing", "backend"},
	{"cgroup", "gvisor", "awake", "conns", "turns", "lan"},
	{"hostdir", "fence", "guard"},
	{"hostlimits", "rootfs", "scratch", "threads"},
	{"pool", "evict", "meter"},
	{"container", "supplies"},
}

// withoutIO may import nothing else, so that a table can test all that they decide.
var withoutIO = map[string][]string{
	runtimeDir + "/verdict": {"cmp", "errors", "fmt", "slices", "time", module + "internal/sandbox", module + runtimeDir, module + "proto/api/v1"},
}

// Package linux is still over its bound, and may not grow past this.
const maxLinuxLines = 5900

// A sourcePackage is the files of one directory, without its tests.
type sourcePackage struct {
	imports []string
	lines   int
	methods map[string]int // by type
}

func readRuntime(t *testing.T) map[string]*sourcePackage {
	packages, repository := map[string]*sourcePackage{}, os.DirFS("../..")
	require.NoError(t, fs.WalkDir(repository, runtimeDir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(repository, path)
		require.NoError(t, err)
		file, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
		require.NoError(t, err)
		dir := filepath.Dir(path)
		if packages[dir] == nil {
			packages[dir] = &sourcePackage{methods: map[string]int{}}
		}
		packages[dir].add(file, strings.Count(string(text), "\n"))
		return nil
	}))
	require.Contains(t, packages, linuxDir)
	return packages
}

func (p *sourcePackage) add(file *ast.File, lines int) {
	p.lines += lines
	for _, spec := range file.Imports {
		path, _ := strconv.Unquote(spec.Path.Value) // it has been parsed
		p.imports = append(p.imports, path)
	}
	for _, decl := range file.Decls {
		if function, ok := decl.(*ast.FuncDecl); ok && function.Recv != nil {
			p.methods[strings.TrimPrefix(types.ExprString(function.Recv.List[0].Type), "*")]++
		}
	}
}

// layerOf is -1 for a package that is no part of the linux runtime, or is in no layer.
func layerOf(pkg string) int {
	return slices.IndexFunc(layers, func(parts []string) bool {
		return slices.ContainsFunc(parts, func(part string) bool { return within(pkg, linuxDir+"/"+part) })
	})
}

// runtimeViolation checks one direct import, and returns "" if it is allowed.
func runtimeViolation(pkg, path string) string {
	dep := strings.TrimPrefix(path, module)
	switch allowed, isPure := withoutIO[pkg]; {
	case isPure && !slices.Contains(allowed, path):
		return pkg + " imports " + dep + ", but must do no I/O"
	case layerOf(pkg) >= 0 && layerOf(dep) >= layerOf(pkg) && dep != pkg: // a generator imports its own package
		return pkg + " imports " + dep + ", which is not in a lower layer"
	case layerOf(pkg) >= 0 && within(dep, runtimeDir+"/verdict"):
		return pkg + " imports " + dep + ", but only package linux asks for verdicts"
	case !within(pkg, linuxDir) && within(dep, linuxDir):
		return pkg + " imports " + dep + ", but is for any runtime"
	}
	return ""
}

func TestTheRuntimesPartsAreLayered(t *testing.T) {
	for pkg, source := range readRuntime(t) {
		if pkg != linuxDir && within(pkg, linuxDir) && layerOf(pkg) < 0 {
			t.Errorf("%s is in no layer: add it to layers, and to docs/architecture.md", pkg)
		}
		for _, path := range source.imports {
			if violation := runtimeViolation(pkg, path); violation != "" {
				t.Error(violation)
			}
		}
	}
}

func TestEachRuleOfTheRuntimeCanFail(t *testing.T) {
	for pkg, path := range map[string]string{
		runtimeDir + "/verdict":     "os",
		runtimeDir + "/runtimetest": module + linuxDir + "/cgroup",
		linuxDir + "/cgroup":        module + linuxDir + "/pool",
		linuxDir + "/rootfs":        module + linuxDir + "/scratch",
		linuxDir + "/evict":         module + runtimeDir + "/verdict",
	} {
		require.NotEmpty(t, runtimeViolation(pkg, path), pkg)
	}
}

func TestTheRuntimesPackagesAndTypesAreSmall(t *testing.T) {
	for pkg, source := range readRuntime(t) {
		mostLines := maxPackageLines
		if pkg == linuxDir {
			mostLines = maxLinuxLines
		}
		assert.LessOrEqual(t, source.lines, mostLines, "the lines of %s", pkg)
		for name, count := range source.methods {
			assert.LessOrEqual(t, count, maxMethods, "the methods of %s.%s", pkg, name)
		}
	}
}
