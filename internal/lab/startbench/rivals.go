package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// A rival runs the program once. It gets the same namespaces as a sandbox with no image, and less besides: no seccomp filter,
// user namespace or quota of disk, and for bubblewrap no cgroups.
type rival struct {
	name string
	run  func() (stdout []byte, err error)
}

func (b *bench) prepareRivals() ([]rival, error) {
	root, err := b.newRoot()
	crun := ociRuntime{program: "crun", dir: b.dir, root: root}
	runc, crunOnHost := crun, crun
	runc.program, crunOnHost.sharesNetwork = "runc", true
	// Sandboxes take their network namespaces from a pool, so the fastest rival is also timed without making any.
	rivals := []rival{{"crun", crun.run}, {"crun, host's network", crunOnHost.run}, {"runc", runc.run}}
	if !*inImage {
		rivals = append(rivals, rival{"bubblewrap", func() ([]byte, error) { return bubblewrap(root) }})
	}
	return rivals, err
}

func bubblewrap(root string) ([]byte, error) {
	return output("bwrap", append([]string{
		"--unshare-pid", "--unshare-net", "--unshare-ipc", "--unshare-uts", "--unshare-cgroup", "--cap-drop", "ALL",
		"--ro-bind", root, "/", "--proc", "/proc", "--dev", "/dev", "--tmpfs", "/tmp",
	}, brief.Command()...)...)
}

type ociRuntime struct {
	program, dir, root string
	sharesNetwork      bool
}

// run does no more than a runtime's caller must. With -image that includes a writable overlay, whose upper layer is a plain directory.
func (r ociRuntime) run() (stdout []byte, err error) {
	bundle, err := os.MkdirTemp(r.dir, "startbench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(bundle)
	root := r.root
	if *inImage {
		root = bundle + "/root"
		options := fmt.Sprintf("volatile,lowerdir=%s,upperdir=%s/upper,workdir=%[2]s/work", r.root, bundle)
		err := errors.Join(os.Mkdir(root, 0o755), os.Mkdir(bundle+"/upper", 0o755), os.Mkdir(bundle+"/work", 0o755),
			syscall.Mount("overlay", root, "overlay", 0, options))
		if err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, syscall.Unmount(root, syscall.MNT_DETACH)) }()
	}
	if err := os.WriteFile(bundle+"/config.json", r.config(root), 0o644); err != nil {
		return nil, err
	}
	return output(r.program, "run", "--bundle", bundle, filepath.Base(bundle))
}

func (r ociRuntime) config(root string) []byte {
	type object = map[string]any
	var namespaces, mounts []object
	for _, kind := range []string{"pid", "network", "ipc", "uts", "mount", "cgroup"} {
		if kind != "network" || !r.sharesNetwork {
			namespaces = append(namespaces, object{"type": kind})
		}
	}
	for at, kind := range map[string]string{"/proc": "proc", "/dev": "tmpfs", "/tmp": "tmpfs"} {
		if at != "/tmp" || !*inImage {
			mounts = append(mounts, object{"destination": at, "type": kind, "source": kind})
		}
	}
	config, _ := json.Marshal(object{ // it cannot fail
		"ociVersion": "1.0.2",
		"root":       object{"path": root, "readonly": !*inImage},
		"process":    object{"args": brief.Command(), "cwd": "/", "user": object{"uid": 1000, "gid": 1000}, "noNewPrivileges": true},
		"mounts":     mounts,
		"linux": object{"namespaces": namespaces, "resources": object{
			"memory": object{"limit": sandbox.DefaultMemoryMiB << 20}, "cpu": object{"quota": 100_000, "period": 100_000},
		}},
	})
	return config
}

func output(program string, args ...string) ([]byte, error) {
	stdout, err := exec.Command(program, args...).Output()
	if exit, ok := err.(*exec.ExitError); ok {
		err = fmt.Errorf("%w: %s", err, exit.Stderr)
	}
	return stdout, err
}
