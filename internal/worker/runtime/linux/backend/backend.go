// Package backend is what the runtime needs to know of a guest kernel. The runtime gives a guest a root, users, a network and
// cgroups, as it would any program. The helper boots it, and starts, signals and waits for programs in it: see helper/src/guest.h.
// A kernel judges nothing, and keeps no deadline.
package backend

import "github.com/swarmbox/swarmbox/internal/sandbox"

// A Kernel can run the helper as its pid 1, with the launcher's stdin. It must pass descriptors in over that socket, make its
// programs' sockets in the launcher's network namespace, and write their files through to SandboxDir.
type Kernel interface {
	// Isolation is what a create calls it.
	Isolation() string
	// Dir has its programs.
	Dir() string
	// HostTasks is how many processes and threads of the host a guest needs for so many of its own. GuestTasks is the inverse.
	HostTasks(guestTasks int64) int64
	GuestTasks(hostTasks int64) int64
	Launch(*sandbox.Spec) Launch
	// RanOut reports whether a guest's last words say that it met a limit which the host sets on each process, such as that of mappings.
	RanOut(lastWords string) bool
	// Crashed reports whether they say that it ended itself, for that reason or any other.
	Crashed(lastWords string) bool
}

// A Launch is a command that boots a guest. It may exit once that runs.
// Its root has the paths below, an empty /tmp, /proc and /dev/null. It is root in a user namespace that has the sandbox's users.
type Launch struct {
	Command, Env []string
	// Files are written to its root first, by their paths.
	Files map[string]string
}

// What a launcher's root has. helper/src/guestboot.c builds it.
const (
	// KernelDir shows Kernel.Dir.
	KernelDir = "/kernel"
	// GuestRoot is to be the guest's root. It has only the agent.
	GuestRoot = "/guest"
	// SandboxDir is the sandbox's root, which the guest must have at the same path. It must also have that one's /dev/shm as its own.
	SandboxDir = "/sandbox"
)

// Agent is the command of a guest's pid 1, which needs every capability.
var Agent = []string{"/helper", "agent"}
