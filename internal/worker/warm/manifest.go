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
	"unicode"
	"unicode/utf8"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

const (
	// A manifest takes at most manifestGrowth times as much once it is parsed.
	maxManifestBytes, manifestGrowth = 4 << 20, 8
	// maxSubmodules and maxProgramBytes bound the search of a job's text.
	maxSubmodules, maxProgramBytes = 256, 1 << 20
	// anyVariable stands for a walk of the whole environment.
	anyVariable = "*"
)

// A manifest says what a template's imports depended on, and so which jobs would have got the same from importing for themselves.
// A sandbox wrote it: see describe in guest/template.py.
type manifest struct {
	directory  string // the working directory, without links
	entries    set    // the names in it
	variables  set    // that were read
	modules    set    // the top-level names that were looked for
	paths      set    // the files that were looked for or read
	searched   set    // the directories in which any new name could matter
	submodules []submodule
}

type set map[string]bool

// A submodule, such as urllib.parse, is one that importing its package does not bring.
type submodule struct{ name, top, attribute string }

func parseManifest(text string) (*manifest, error) {
	m := &manifest{entries: set{}, variables: set{}, modules: set{}, paths: set{}, searched: set{}}
	sets := map[string]set{"entry": m.entries, "variable": m.variables, "module": m.modules, "path": m.paths, "searched": m.searched}
	for entry := range strings.SplitSeq(strings.TrimSuffix(text, "\x00"), "\x00") {
		switch kind, value, _ := strings.Cut(entry, " "); {
		case sets[kind] != nil:
			sets[kind][value] = true
		case kind == "directory":
			m.directory = value
		case kind == "submodule" && len(m.submodules) < maxSubmodules && sandbox.IsModuleName(value):
			top, _, _ := strings.Cut(value, ".")
			m.submodules = append(m.submodules, submodule{value, top, path.Ext(value)})
		default:
			return nil, fmt.Errorf("its imports cannot be followed, at %.64q", entry)
		}
	}
	if m.variables[anyVariable] || m.variables["SWARMBOX_ID"] {
		return nil, errors.New("a module reads SWARMBOX_ID, or the whole environment, when it is imported")
	}
	return m, nil
}

// check fails if a job might behave otherwise in the template than in a new interpreter.
func (m *manifest) check(spec *sandbox.Spec, r recipe) error {
	for name, value := range spec.Env {
		if had, ok := r.sandbox.Env[name]; m.variables[name] && (!ok || had != value) {
			return fmt.Errorf("it sets %.64s, which Python or a module reads as it starts", name)
		}
	}
	program := spec.Command[len(r.interpreter):]
	var text []byte
	switch {
	case len(program) == 0 || program[0] == "-":
		text = spec.Stdin
	case program[0] == "-c":
		text = []byte(program[1])
	}
	budget := maxProgramBytes
	err := m.checkText(text, &budget)
	for _, file := range spec.Files {
		if err = cmp.Or(err, m.checkFile(path.Clean(file.Path))); err == nil && (path.Ext(file.Path) == ".py" || len(program) > 0 && file.Path == program[0]) {
			err = m.checkText(file.Content, &budget)
		}
	}
	return err
}

// checkFile fails for a file that the imports would have found.
func (m *manifest) checkFile(name string) error {
	first, _, _ := strings.Cut(name, "/")
	// Any directory can come to be first in sys.path, as by a chdir, or under pytest.
	last := path.Base(strings.TrimSuffix(name, "/__init__.py"))
	matters := m.entries[first] || m.mayBeImported(first) || m.mayBeImported(last)
	for at := path.Join("/", m.directory, name); !matters; at = path.Dir(at) {
		matters = m.searched[at] || m.paths[at] && len(at) > len(m.directory)
		if at == "/" {
			break
		}
	}
	if matters {
		return fmt.Errorf("its file %.64q could change what is imported", name)
	}
	return nil
}

func (m *manifest) mayBeImported(name string) bool {
	module, _, _ := strings.Cut(name, ".")
	return m.modules[module] && slices.Contains([]string{"", ".py", ".pyc", ".so"}, path.Ext(name))
}

var (
	pathChanges = regexp.MustCompile(`sys\.path(\.insert|\[[-0-9:]*\] ?=| ?=)`)
	importOf    = regexp.MustCompile(`(^|[\n;])[ \t]*(from|import([ \t][\w., \t]*,)?)[ \t]*$`)
)

func isNotInName(r rune) bool { return r != '_' && !unicode.IsLetter(r) && !unicode.IsDigit(r) }

// isImportedBy looks only at the first few mentions, so that no text can make it slow.
func (s submodule) isImportedBy(text []byte) bool {
	const mentions, lineBytes = 4, 200
	for range mentions {
		before, after, found := bytes.Cut(text, []byte(s.name))
		if next, _ := utf8.DecodeRune(after); !found || isNotInName(next) && importOf.Match(before[max(0, len(before)-lineBytes):]) {
			return found
		}
		text = after
	}
	return false
}

// checkText fails for a program that seems to prepare for its imports, or to use a submodule which it has not imported.
// That is an error in a new interpreter.
func (m *manifest) checkText(text []byte, budget *int) error {
	if *budget -= len(text); *budget < 0 {
		return fmt.Errorf("it has over %d bytes of Python", maxProgramBytes)
	}
	if pathChanges.Match(text) {
		return errors.New("it changes sys.path")
	}
	if bytes.Contains(text, []byte("environ")) || bytes.Contains(text, []byte("putenv")) {
		for name := range bytes.FieldsFuncSeq(text, isNotInName) {
			if m.variables[string(name)] {
				return fmt.Errorf("it may set %.64s before its imports", name)
			}
		}
	}
	for _, s := range m.submodules {
		if bytes.Contains(text, []byte(s.top)) && bytes.Contains(text, []byte(s.attribute)) && !s.isImportedBy(text) {
			return fmt.Errorf("it may use %s without importing it", s.name)
		}
	}
	return nil
}
