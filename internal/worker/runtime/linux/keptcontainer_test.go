package linux_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest/local"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func runInImage(t *testing.T, h *runtimetest.Harness, pinned []byte, spec *sandbox.Spec) (*apiv1.Result, runtime.Process) {
	spec.Image = "image"
	require.NoError(t, sandbox.Normalize(spec))
	spec.PinnedImage = pinned
	s, err := h.TryNormalized(spec)
	require.NoError(t, err)
	result := s.Wait()
	runtimetest.RequireEnding(t, result, apiv1.Reason_completed, 0)
	<-s.Gone()
	return result, s.Process
}

func TestAContainersInitStaysAndShowsNothingOfTheLast(t *testing.T) {
	needRoot(t)
	t.Parallel()
	r := open(t, linux.Config{Slots: 1, Roots: map[string]string{"tiny": tinyRoot(t)}})
	pinned := mountBusybox(t, r)
	h := runtimetest.Enclose(t, r, time.Hour)
	const litter = `ls -R /mnt /sys/fs/cgroup /proc/self/; for n in $(seq 50); do echo > /$n; echo > /dev/shm/$n; done; echo 42 > /out
		chmod 700 /; chown 7 /dev; exec 3<>/dev/ptmx; rm /bin/uniq /dev/null; mkfifo /dev/null`
	const look = `echo $$; read input; stat -c '%n %a %u' / /* /bin/uniq /dev/* /dev/pts/*; ls -A /dev/shm /mnt /../work; cut -d' ' -f5,6 /proc/self/mountinfo | sort
		[ /dev/stdin -ef /dev/null ] && echo own input; touch /dev/shm/new; stat -c %i /dev/shm/new; stat -f -c '%f %d' /`
	for _, root := range []string{"", "tiny"} {
		run := func(script string) (*apiv1.Result, runtime.Process) {
			spec := inRoot(root, false, script)
			spec.OutputFiles = []string{"out"}
			return runInImage(t, h, pinned, spec)
		}
		// An init is dismissed when it has been idle for a few seconds, as it can be on a busy machine.
		after := func(script string) (first *apiv1.Result, seen string) {
			for began := time.Now(); ; require.Less(t, time.Since(began), runtimetest.Patience, "no init has stayed") {
				first, one := run(script)
				if second, other := run(look); linux.InitUsesLeft(one) == linux.InitUsesLeft(other)+1 {
					require.Empty(t, second.Files)
					return first, string(second.Stdout)
				}
			}
		}
		_, want := after("true")
		littered, got := after(litter)
		require.Equal(t, "42\n", string(littered.Files[0].Content))
		require.Contains(t, want, "own input")
		require.Equal(t, want, got)
	}
}

func TestOneInitServesARunsImagesAndNoOtherRun(t *testing.T) {
	needRoot(t)
	t.Parallel()
	r := open(t, linux.Config{Slots: 1, Roots: map[string]string{"tiny": tinyRoot(t)}})
	var images [][]byte
	for i := range 2 {
		image, unmount, err := local.Mount(t.TempDir(), imagetest.Layer(imagetest.File(fmt.Sprint("only", i), 0o644, "")), r.MountImage)
		require.NoError(t, err)
		t.Cleanup(unmount)
		pinned, err := image.MarshalVT()
		require.NoError(t, err)
		images = append(images, pinned)
	}
	h := runtimetest.Enclose(t, r, time.Hour)
	initOf := func(run string, image int) any {
		spec := &sandbox.Spec{Run: run, Root: "tiny", Command: []string{"/mnt/bin/busybox", "sh", "-c", "echo /only*"}}
		result, process := runInImage(t, h, images[image], spec)
		require.Equal(t, fmt.Sprint("/only", image), strings.TrimSpace(string(result.Stdout)))
		return linux.InitOf(process)
	}
	for began := time.Now(); initOf("a", 0) != initOf("a", 1); {
		require.Less(t, time.Since(began), runtimetest.Patience, "no init has stayed")
	}
	require.False(t, initOf("a", 0) == initOf("b", 0))
}
