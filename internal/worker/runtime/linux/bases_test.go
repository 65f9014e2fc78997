package linux_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestAContainerFindsNothingOfTheLastAndItsNamedRootAsItIsNow(t *testing.T) {
	needRoot(t)
	t.Parallel()
	dir := tinyRoot(t)
	r := open(t, linux.Config{Slots: 1, Roots: map[string]string{"tiny": dir}})
	pinned := mountBusybox(t, r)
	h := runtimetest.Enclose(t, r, time.Hour)
	const litter = "; for f in /left /dev/left /dev/shm/left; do ! [ -e $f ] && echo > $f || exit 1; done" +
		"; ! grep 4242 /proc/self/projid_map || exit 1; echo 4242 0 1 > /proc/self/projid_map; true"
	for i, root := range []string{"tiny", "tiny", "tiny", "", "", "tiny"} {
		require.NoError(t, os.WriteFile(dir+"/etc/deep/new", fmt.Append(nil, i), 0o644))
		require.NoError(t, os.Rename(dir+"/etc/deep/new", dir+"/etc/deep/file"))
		spec := inRoot(root, false, "cat /mnt/etc/deep/file /../work/etc/deep/file"+litter)
		spec.Image = "busybox"
		require.NoError(t, sandbox.Normalize(spec))
		spec.PinnedImage = pinned
		s, err := h.TryNormalized(spec)
		require.NoError(t, err)
		result := s.Wait()
		runtimetest.RequireEnding(t, result, apiv1.Reason_completed, 0)
		require.Equal(t, map[string]string{"tiny": fmt.Sprint(i)}[root], string(result.Stdout))
		<-s.Gone()
	}
}

func TestUserNamespacesServeOnlyOneRun(t *testing.T) {
	needRoot(t)
	t.Parallel()
	r := open(t, linux.Config{Slots: 1})
	pinned := mountBusybox(t, r)
	h := runtimetest.Enclose(t, r, time.Hour)
	usersOf := func(run string) os.FileInfo {
		mark := marker()
		spec := &sandbox.Spec{Idle: true, Image: "busybox", Run: run} // an init that may stay has its own
		require.NoError(t, sandbox.Normalize(spec))
		spec.PinnedImage = pinned
		s, err := h.TryNormalized(spec)
		require.NoError(t, err)
		_, err = s.Process.Exec(t.Context(), &apiv1.ExecRequest{Command: []string{"sleep", mark}})
		require.NoError(t, err)
		namespace, err := os.Open(fmt.Sprint("/proc/", awaitSleepers(t, mark, 1)[0], "/ns/user"))
		require.NoError(t, err)
		t.Cleanup(func() { namespace.Close() }) // until then no other gets its number
		s.Kill()
		<-s.Gone()
		info, err := namespace.Stat()
		require.NoError(t, err)
		return info
	}
	ofA := usersOf("a")
	require.True(t, os.SameFile(ofA, usersOf("a")))
	require.False(t, os.SameFile(ofA, usersOf("b")))
}
