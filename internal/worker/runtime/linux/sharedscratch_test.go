package linux_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func encloseLean(t *testing.T, slots int) *runtimetest.Harness {
	needRoot(t)
	t.Parallel()
	return enclose(t, linux.Config{Lean: true, Slots: slots, SpareWait: runtimetest.Patience})
}

// forEitherInit runs a test with lean inits that stay, and with new ones.
func forEitherInit(t *testing.T, test func(t *testing.T, h *runtimetest.Harness)) {
	needRoot(t)
	t.Parallel()
	for name, newInits := range map[string]bool{"kept": false, "new": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, enclose(t, linux.Config{Lean: true, Slots: 2, NewInits: newInits, SpareWait: runtimetest.Patience}))
		})
	}
}

// sharedScratch returns the directory that has all of a worker's lean sandboxes' directories, which the init of one keeps open.
func sharedScratch(t *testing.T, h *runtimetest.Harness) string {
	mark := marker()
	h.Begin(runtimetest.Command("sleep", mark))
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", parent(awaitSleepers(t, mark, 1)[0])))
	return links[slices.IndexFunc(links, func(link string) bool { target, _ := os.Readlink(link); return target == "/tmp" })]
}

// leftIn counts the blocks and inodes that are in use there, but for the four empty directories of each init.
func leftIn(shared string) [2]uint64 {
	var fs syscall.Statfs_t
	_ = syscall.Statfs(shared, &fs)
	inits, _ := filepath.Glob(shared + "/*/work")
	return [2]uint64{fs.Blocks - fs.Bfree, fs.Files - fs.Ffree - 4*uint64(len(inits))}
}

// watchLeftovers returns a check that the files are as they are now. That waits, since an init's mounts keep its directories until it has exited.
func watchLeftovers(t *testing.T, h *runtimetest.Harness) (awaitNone func(after string)) {
	shared := sharedScratch(t, h)
	before := leftIn(shared)
	return func(after string) {
		t.Helper()
		require.Eventually(t, func() bool { return leftIn(shared) == before }, runtimetest.Patience, pollInterval, after)
	}
}

func TestLeanSandboxesHaveNoSuperblockAndOnlyTheirOwnFiles(t *testing.T) {
	h := encloseLean(t, 2)
	first, second := h.Begin(&sandbox.Spec{Idle: true}), h.Begin(&sandbox.Spec{Idle: true})
	first.Output("touch /work/f /tmp/f /dev/shm/f")
	require.Empty(t, second.Output("find /work /tmp /dev/shm -mindepth 1"))
	require.NotContains(t, second.Output("ls /tmp/.. /work/.. /dev/shm/.."), strings.TrimSpace(first.Output("id -u")))
	const devices = "stat -c %d /work /tmp /dev/shm"
	require.Equal(t, first.Output(devices), second.Output(devices))
	require.Equal(t, "1777\n1777\n755\n", second.Output("stat -c %a /tmp /dev/shm /work"))
	require.Equal(t, "True\n", second.Output(`python3 -c 'import os; both = os.ST_NOSUID | os.ST_NODEV; print(os.statvfs("/tmp").f_flag & both == both)'`))
}

func TestALeanSandboxsFilesAreLimitedByItsMemory(t *testing.T) {
	h := encloseLean(t, 2)
	awaitNone := watchLeftovers(t, h)
	for _, script := range []string{
		"cat /dev/zero > /work/f", "cat /dev/zero > /tmp/f", "cat /dev/zero > /dev/shm/f", "fallocate -l 1G f",
		"seq 1000000 | xargs touch", "seq 1000000 | xargs mkdir", "touch f; python3 -c 'import os\nfor i in range(1000000): os.link(\"f\", str(i))'",
	} {
		spec := runtimetest.Shell(script + " || exit 1")
		spec.MemoryMib = 32
		require.Equal(t, apiv1.Reason_out_of_memory, h.Run(spec).Reason, script)
		awaitNone(script)
	}
	// The kernel charges nobody for an access list.
	require.Equal(t, "28\n", h.Begin(&sandbox.Spec{Idle: true}).Output(`python3 -c '
import os
try: os.setxattr(".", "system.posix_acl_access", bytes(260))
except OSError as e: print(e.errno)'`))
}

func TestAnUploadThatIsTooLargeKillsNothingInALeanSandbox(t *testing.T) {
	h, mark := encloseLean(t, 1), marker()
	spec := runtimetest.Command("sleep", mark)
	spec.MemoryMib = 16
	s := h.Begin(spec)
	write := func(mib int) error {
		return s.WriteFile(t.Context(), &apiv1.File{Path: "f", Content: make([]byte, mib<<20)})
	}
	require.NoError(t, write(1)) // which the next would overwrite in place
	err := write(20)
	runtimetest.RequireCode(t, apiv1.Error_bad_request, err)
	require.ErrorContains(t, err, "no space")
	require.Equal(t, "1048576\n", s.Output("stat -c %s f"))
	require.Len(t, sleepers(mark), 1)
}

func TestALeanSandboxsFilesGoWithItHoweverItEnds(t *testing.T) {
	forEitherInit(t, filesGoHoweverItEnds)
}

func filesGoHoweverItEnds(t *testing.T, h *runtimetest.Harness) {
	awaitNone := watchLeftovers(t, h)
	for _, ending := range []string{"exit", "exit with a file", "kill", "killed init"} {
		mark := marker()
		if strings.HasPrefix(ending, "exit") {
			mark = "0"
		}
		spec := python("thicket", mark)
		if ending == "exit with a file" {
			spec.OutputFiles = []string{"out"}
		}
		s := h.Begin(spec)
		switch ending {
		case "kill":
			awaitSleepers(t, mark, 1)
			s.Kill()
		case "killed init":
			require.NoError(t, syscall.Kill(parent(awaitSleepers(t, mark, 1)[0]), syscall.SIGKILL))
		}
		result := s.Wait()
		require.Equal(t, ending == "killed init", result == nil, ending)
		require.Len(t, result.GetFiles(), len(spec.OutputFiles), ending)
		awaitNone(ending)
	}
}

func TestALeanSandboxFindsNothingThatItsSlotsLastInitsHaveLeft(t *testing.T) {
	forEitherInit(t, func(t *testing.T, h *runtimetest.Harness) {
		shared, mark := sharedScratch(t, h), marker()
		last := h.Begin(runtimetest.Command("sleep", mark))
		sleeper := awaitSleepers(t, mark, 1)[0]
		init, uid := parent(sleeper), strings.Fields(strings.SplitAfter(procFile(sleeper, "status"), "\nUid:")[1])[0]
		require.NoError(t, last.SetTimeout(time.Millisecond))
		last.Wait()
		// These are left as by an init that was killed while it removed a tree.
		for _, left := range []string{"/work/secret", "-heap/0/1", "-heap/1"} {
			require.NoError(t, os.MkdirAll(shared+"/"+uid+left, 0o755))
		}
		if linux.IdleInitsOf(h.Enclosure) > 0 {
			require.NoError(t, syscall.Kill(init, syscall.SIGKILL))
		}
		next := h.Begin(runtimetest.Shell("id -u; find /work /tmp /dev/shm -mindepth 1"))
		require.Equal(t, uid+"\n", string(next.Wait().GetStdout()))
		left, _ := filepath.Glob(shared + "/" + uid + "-heap")
		require.Empty(t, left)
		left, _ = filepath.Glob(shared + "/" + uid + "/*/*")
		require.Empty(t, left)
	})
}

func TestAFenceLeavesTheFilesOfLeanSandboxesToTheWorker(t *testing.T) {
	needRoot(t)
	t.Parallel()
	r := open(t, linux.Config{Lean: true, Slots: 1})
	h := runtimetest.Enclose(t, r, time.Hour)
	const fileBytes = 64 << 20
	s := h.Begin(&sandbox.Spec{Idle: true})
	s.Output(fmt.Sprint("head -c ", fileBytes, " /dev/zero > f"))
	_ = h.Extend(time.Now()) // which is fenced either way
	require.Nil(t, s.Wait())
	held := linux.MemoryUsedBy(r)
	require.GreaterOrEqual(t, held, int64(fileBytes), "no helper has had to free them")
	require.NoError(t, h.Close())
	require.Eventually(t, func() bool { return linux.MemoryUsedBy(r) < held-fileBytes/2 }, runtimetest.Patience, pollInterval)
}
