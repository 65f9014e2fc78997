package sandbox

import "cmp"

// IsolationGVisor gives a sandbox a kernel of its own. The default isolation has no name. See docs/gvisor.md.
const IsolationGVisor = "gvisor"

// A guest kernel is inside its sandbox's limits. With less than these it would not boot in time, or at all.
const minGuestCPUMillis, minGuestMemoryMiB = 100, 64

// IsolationOf returns what a sandbox gets: what its create asks for, or else what the operator requires.
func IsolationOf(spec *Spec) string { return cmp.Or(spec.Isolation, spec.RequiredIsolation) }

// CheckIsolation checks the name of one.
func CheckIsolation(name string) error {
	if name != "" && name != IsolationGVisor {
		return BadRequest("isolation must be %q or empty, not %.64q", IsolationGVisor, name)
	}
	return nil
}

// RequireIsolation gives a normalized spec what the operator requires, and fails if it cannot run so.
func RequireIsolation(spec *Spec, name string) error {
	spec.RequiredIsolation = name
	return checkIsolation(spec)
}

// checkIsolation refuses what a guest cannot do.
func checkIsolation(spec *Spec) error {
	name := IsolationOf(spec)
	if err := CheckIsolation(name); err != nil || name == "" {
		return err
	}
	under := "under gVisor"
	if spec.Isolation == "" {
		under += ", which the operator requires,"
	}
	switch {
	case spec.CpuMillis < minGuestCPUMillis:
		return BadRequest("%s cpu_millis must be at least %d", under, minGuestCPUMillis)
	case spec.MemoryMib < minGuestMemoryMiB:
		return BadRequest("%s memory_mib must be at least %d", under, minGuestMemoryMiB)
	case len(spec.Preload) > 0:
		return BadRequest("%s there is no preload", under)
	case spec.Group != nil:
		return BadRequest("%s there are no groups", under)
	}
	return nil
}
