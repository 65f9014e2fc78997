package warm

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

// What is decided here goes by the request alone, so that the answer is the same with a template and without.

// maxProgramBytes bounds the search of a job's text.
const maxProgramBytes = 1 << 20

var (
	startupFile     = regexp.MustCompile(`(^|/)(site|user)customize[./]|site-packages/[^/]*\.pth$`)
	pathChanges     = regexp.MustCompile(`sys\.path(\.insert|\[[-0-9:]*\] ?=| ?=)`)
	variableChanges = regexp.MustCompile(`environ(\[[^]\n]*\] ?=[^=]|\.(setdefault|update|pop)\()|putenv\(`)
)

// A program is the Python in a job's request.
type program [][]byte

// checkProgram fails for a job that is to run without its preload, since it would miss something if the imports came first.
func checkProgram(spec *sandbox.Spec, r recipe) error {
	var p program
	args := spec.Command[len(r.interpreter):]
	switch {
	case len(args) == 0 || args[0] == "-":
		p = program{spec.Stdin}
	case args[0] == "-c":
		p = program{[]byte(args[1])}
	}
	for _, file := range spec.Files {
		name, _, _ := strings.Cut(path.Base(strings.TrimSuffix(file.Path, "/__init__.py")), ".")
		isPython, isMain := path.Ext(file.Path) == ".py", len(args) > 0 && path.Clean(file.Path) == path.Clean(scriptOf(args))
		if isPython && slices.ContainsFunc(r.modules, func(module string) bool { return packageOf(module) == name }) {
			return fmt.Errorf("its file %.64q has the name of a preloaded module", file.Path)
		}
		if mayRunAsPythonStarts(file.Path, r) {
			return fmt.Errorf("its file %.64q could run as Python starts", file.Path)
		}
		if isPython || isMain {
			p = append(p, file.Content)
		}
	}
	return p.checkPreparations(r.modules)
}

// mayRunAsPythonStarts is true of a file that could come before the importer, and so claim the time that imports get for free.
func mayRunAsPythonStarts(file string, r recipe) bool {
	directory := cmp.Or(sandbox.PinnedImage(r.sandbox).GetConfig().GetWorkingDir(), runtime.WorkDir)
	isInPath := func(entry string) bool {
		if !path.IsAbs(entry) {
			entry = path.Join(directory, entry)
		}
		return strings.HasPrefix(path.Join(directory, file), strings.TrimSuffix(path.Clean(entry), "/")+"/")
	}
	entries := r.sandbox.Env["PYTHONPATH"]
	return startupFile.MatchString(file) || entries != "" && slices.ContainsFunc(strings.Split(entries, ":"), isInPath)
}

func scriptOf(args []string) string {
	if args[0] == "-m" {
		return strings.ReplaceAll(args[1], ".", "/") + ".py"
	}
	return args[0]
}

// checkPreparations fails if it seems to prepare for its imports. opts_out in guest/imports.py does the same for an image's script.
func (p program) checkPreparations(modules []string) error {
	budget, hasChange := maxProgramBytes, false
	var later program // what may run after it has set a variable
	for _, text := range p {
		if budget -= len(text); budget < 0 {
			return fmt.Errorf("it has over %d bytes of Python", maxProgramBytes)
		}
		if pathChanges.Match(text) {
			return errors.New("it changes sys.path")
		}
		if change := variableChanges.FindIndex(text); change != nil {
			text, hasChange = text[change[1]:], true
		}
		later = append(later, text)
	}
	if i := slices.IndexFunc(modules, func(module string) bool { return hasChange && later.names(module) }); i >= 0 {
		return fmt.Errorf("it may set a variable before it imports %s", modules[i])
	}
	return nil
}

func (p program) names(module string) bool {
	return slices.ContainsFunc(p, func(text []byte) bool { return bytes.Contains(text, []byte(packageOf(module))) })
}

func packageOf(module string) string {
	name, _, _ := strings.Cut(module, ".")
	return name
}
