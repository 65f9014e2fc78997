// Package gvisor describes gVisor to the runtime: where its programs are, and how runsc boots a guest. tools/runsc builds those.
// See docs/gvisor.md, and journal/gvisor.md for the options that lost.
package gvisor

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/backend"
)

// DirName is that of the directory beside a worker's executable in which it looks for gVisor.
const DirName = "swarmbox-gvisor"

var programs = []string{"runsc", "gvisor-bin/gvisor_sentry", "gvisor-bin/gvisor-sentry-prewarmer"}

// A guest has about 30 threads of its own. Each of its processes has two tasks on the host, and one more for each CPU that it uses at once.
const ownTasks, hostTasksEach = 128, 4

type kernel struct{ dir string }

// Beside returns the directory in which this program would have gVisor.
func Beside() string {
	executable, _ := os.Executable() // or else Open finds nothing
	return filepath.Join(filepath.Dir(executable), DirName)
}

// Open fails if a directory lacks one of gVisor's programs, or keeps it from other users. Each guest is run by a user of its own.
func Open(dir string) (backend.Kernel, error) {
	const forEveryone = 0o005
	for _, name := range append([]string{".", "gvisor-bin"}, programs...) {
		path := filepath.Join(dir, name)
		if file, err := os.Stat(path); err != nil {
			return nil, err
		} else if file.Mode()&forEveryone != forEveryone {
			return nil, fmt.Errorf("every user must be able to read and execute %s", path)
		}
	}
	dir, err := filepath.Abs(dir)
	return kernel{dir}, err
}

func (k kernel) Isolation() string { return sandbox.IsolationGVisor }

func (k kernel) Dir() string { return k.dir }

func (k kernel) HostTasks(guestTasks int64) int64 { return ownTasks + hostTasksEach*guestTasks }

func (k kernel) GuestTasks(hostTasks int64) int64 { return (hostTasks - ownTasks) / hostTasksEach }

func (k kernel) Launch(spec *sandbox.Spec) backend.Launch {
	const fewestCPUs = 2 // as runsc itself chooses, since some programs take no locks on one
	cpus := max(fewestCPUs, (spec.CpuMillis+999)/1000)
	return backend.Launch{
		Command: []string{
			backend.KernelDir + "/runsc", "--root=/tmp", "--sidecar-usage-policy=STRICT", "--host-settings=ignore", "--panic-log=/proc/self/fd/2",
			"--ignore-cgroups",                                 // it is in the sandbox's already
			"--in-sandbox-cgroup=v2",                           // its v1 checks the limit of processes at only one fork in seven
			"--network=host", "--gofer-network-namespace=host", // which here is the sandbox's, with its policy and its ports
			"--overlay2=none", "--file-access-mounts=exclusive", // writes reach the sandbox's disk, its quota and its snapshots
			fmt.Sprint("--allow-suid=", len(spec.PinnedImage) > 0),
			"run", "--detach", "--bundle=/", "guest",
		},
		Env: []string{"GOMAXPROCS=2"},
		Files: map[string]string{
			"/config.json": bundleConfig,
			// runsc would tell a guest its size only from cgroups that it manages. See tools/runsc/prewarmer.c.
			"/boot-flags": fmt.Sprintf("--cpu-num=%d --total-memory=%d", cpus, int64(spec.MemoryMib)<<20),
		},
	}
}

// exhaustion matches the first line of a panic of the sentry's, or of Go's own, that follows a refusal.
var exhaustion = regexp.MustCompile(`(?m)^(panic|fatal error|runtime): .*(cannot allocate memory|out of memory|too many open files|thread exhaustion)`)

// crash matches the first line of any crash of a Go program.
var crash = regexp.MustCompile(`(?m)^((panic|fatal|fatal error|runtime|SIG[A-Z]+): |unexpected fault address )`)

func (k kernel) RanOut(lastWords string) bool { return exhaustion.MatchString(lastWords) }

func (k kernel) Crashed(lastWords string) bool { return crash.MatchString(lastWords) }

// bundleConfig is in the OCI runtime's format.
var bundleConfig = func() string {
	type object = map[string]any
	shared := func(source, destination string) object {
		return object{"type": "bind", "source": source, "destination": destination, "options": []string{"rbind", "rw"}}
	}
	capabilities := []string{
		"CAP_AUDIT_WRITE", "CAP_CHOWN", "CAP_DAC_OVERRIDE", "CAP_FOWNER", "CAP_FSETID", "CAP_KILL", "CAP_MKNOD", "CAP_NET_BIND_SERVICE",
		"CAP_SETFCAP", "CAP_SETGID", "CAP_SETPCAP", "CAP_SETUID", "CAP_SYS_ADMIN", "CAP_SYS_CHROOT", "CAP_SYS_PTRACE",
	}
	text, _ := json.Marshal(object{ // nothing in it can fail
		"ociVersion": "1.0.0", "hostname": "sandbox",
		"root":   object{"path": backend.GuestRoot, "readonly": true},
		"mounts": []object{shared(backend.SandboxDir, backend.SandboxDir), shared(backend.SandboxDir+"/dev/shm", "/dev/shm")},
		"process": object{
			"args": backend.Agent, "cwd": "/", "user": object{"uid": 0, "gid": 0},
			"rlimits":      []object{{"type": "RLIMIT_NOFILE", "soft": 1 << 16, "hard": 1 << 20}}, // as in helper/src/limits.c
			"capabilities": object{"bounding": capabilities, "effective": capabilities, "permitted": capabilities},
		},
	})
	return string(text)
}()
