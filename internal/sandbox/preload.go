package sandbox

import "regexp"

// MaxPreload is how many modules a create may preload.
const MaxPreload = 64

var moduleName = regexp.MustCompile(`^[A-Za-z_]\w*(\.[A-Za-z_]\w*)*$`)

// IsModuleName reports whether a name is one that preload takes.
func IsModuleName(name string) bool { return len(name) <= MaxNameBytes && moduleName.MatchString(name) }

func checkPreload(spec *Spec) error {
	if len(spec.Preload) > 0 && spec.Idle {
		return BadRequest("preload is for a sandbox's own command, and an idle sandbox has none")
	}
	return CheckModules(spec.Preload)
}

// CheckModules checks a list of modules to preload.
func CheckModules(names []string) error {
	if len(names) > MaxPreload {
		return BadRequest("preload may have at most %d modules", MaxPreload)
	}
	for _, name := range names {
		if !IsModuleName(name) {
			return BadRequest("preload must have names of Python modules, such as numpy or scipy.linalg, and not %.64q", name)
		}
	}
	return nil
}
