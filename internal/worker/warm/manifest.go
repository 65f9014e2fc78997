package warm

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

const (
	// A manifest takes at most manifestGrowth times as much once it is parsed.
	maxManifestBytes, manifestGrowth = 4 << 20, 8
	// anyVariable stands for a walk of the whole environment.
	anyVariable = "*"
)

// A manifest says what a template's imports depended on, and so which jobs would have got the same from importing for themselves.
// A sandbox wrote it: see describe in guest/template.py.
type manifest struct {
	directory string // the working directory, without links
	entries   set    // the names in it
	variables set    // that were read
	modules   set    // the top-level names that were looked for
	paths     set    // the files that were looked for or read
	searched  set    // the directories in which any new name could matter
}

type set map[string]bool

func parseManifest(text string) (*manifest, error) {
	m := &manifest{entries: set{}, variables: set{}, modules: set{}, paths: set{}, searched: set{}}
	sets := map[string]set{"entry": m.entries, "variable": m.variables, "module": m.modules, "path": m.paths, "searched": m.searched}
	for entry := range strings.SplitSeq(strings.TrimSuffix(text, "\x00"), "\x00") {
		switch kind, value, _ := strings.Cut(entry, " "); {
		case sets[kind] != nil:
			sets[kind][value] = true
		case kind == "directory":
			m.directory = value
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
	for _, file := range spec.Files {
		if err := m.checkFile(path.Clean(file.Path)); err != nil {
			return err
		}
	}
	return nil
}

// checkFile fails for a file that the imports would have found.
func (m *manifest) checkFile(name string) error {
	first, _, _ := strings.Cut(name, "/")
	matters := m.entries[first] || m.mayBeImported(first)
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
