package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
)

// A node is starved by freezing it and all below it for most of each short slice of time, as a hypervisor takes a machine's
// CPUs away. A process that spun instead would hold up the clusters beside this one, and so would the victim, whenever it
// lost its CPU with one of the kernel's locks. The freezer of cgroup v2 stops a process only where it holds none.

// longestSlice is twice the mean.
const longestSlice = 200 * time.Millisecond

// starve takes a percentage of a node's time.
func (t *target) starve(percent float64) (undo, error) {
	node, ok := t.process.(*cluster.Node)
	if !ok {
		return nil, errors.New("it is not a node")
	}
	pid := fmt.Sprint(node.PID())
	home, err := unifiedCgroupOf(pid)
	if err != nil {
		return nil, err
	}
	freezer, err := os.MkdirTemp(home, "swarmbox-starved-")
	if err != nil {
		return nil, err
	}
	moveFamily(pid, home, freezer)
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- freezeInSlices(ctx, freezer, percent/100) }()
	return func() error {
		stop()
		return errors.Join(<-done, dissolve(freezer, home))
	}, nil
}

func freezeInSlices(ctx context.Context, freezer string, share float64) (err error) {
	set := func(frozen string) error { return os.WriteFile(freezer+"/cgroup.freeze", []byte(frozen), 0) }
	for err == nil && ctx.Err() == nil {
		slice := rand.N(longestSlice)
		frozen := time.Duration(share * float64(slice))
		err = set("1")
		ctxtime.Sleep(ctx, frozen)
		err = cmp.Or(set("0"), err)
		ctxtime.Sleep(ctx, slice-frozen)
	}
	return err
}

func unifiedCgroupOf(pid string) (string, error) {
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("cgroup2"))
	if len(mounts) == 0 {
		return "", cmp.Or(err, errors.New("cgroup v2 is not mounted"))
	}
	all, err := os.ReadFile("/proc/" + pid + "/cgroup")
	_, path, _ := strings.Cut("\n"+string(all), "\n0::")
	return filepath.Join(mounts[0].Mountpoint, strings.TrimSpace(path)), err
}

// moveFamily moves a process before it looks for children, so that it misses none. Under cgroup v2 alone, it leaves
// sandboxes' programs in the cgroups that have their limits.
func moveFamily(pid, from, to string) {
	if now, _ := unifiedCgroupOf(pid); now == from {
		move(pid, to)
	}
	threads, _ := filepath.Glob("/proc/" + pid + "/task/*/children")
	for _, thread := range threads {
		children, _ := os.ReadFile(thread)
		for child := range strings.FieldsSeq(string(children)) {
			moveFamily(child, from, to)
		}
	}
}

// move ignores errors, since a process may have ended.
func move(pid, cgroup string) { _ = os.WriteFile(cgroup+"/cgroup.procs", []byte(pid), 0) }

// dissolve tries again, since processes are born and die meanwhile.
func dissolve(freezer, home string) (err error) {
	const tries, pause = 100, 50 * time.Millisecond
	for range tries {
		members, _ := os.ReadFile(freezer + "/cgroup.procs")
		for pid := range strings.FieldsSeq(string(members)) {
			move(pid, home)
		}
		if err = os.Remove(freezer); err == nil {
			break
		}
		time.Sleep(pause)
	}
	return err
}
