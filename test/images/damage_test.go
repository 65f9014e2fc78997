package images

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const pushedNote = "the note as it was pushed"

func (s session) readingTheNoteLosesIt() {
	s.t.Helper()
	_, err := s.Exec(s.t.Context(), &apiv1.ExecRequest{Id: s.id, Command: []string{"cat", "/note"}}, io.Discard, io.Discard)
	require.ErrorIs(s.t, err, client.ErrLost)
}

// As when a disk gives wrong bytes, nothing about the file shows the damage.
func TestSilentDamageIsMendedBeforeItsReaderSeesIt(t *testing.T) {
	l := start(t, workers(1, 1))
	image := l.busybox(t, "damaged:v1", pushedNote)
	s := l.open(t, &apiv1.CreateRequest{Image: image})
	s.sh("true")
	path := l.cachedLayerWith(t, pushedNote)
	before, err := os.Stat(path)
	require.NoError(t, err)
	l.changeCachedImage(t, pushedNote)
	require.NoError(t, os.Chtimes(path, time.Time{}, before.ModTime()))
	require.Equal(t, pushedNote, s.sh("cat /note"))
	require.Equal(t, path, l.cachedLayerWith(t, pushedNote))
}

func TestATouchOfACachedImageLosesNothing(t *testing.T) {
	l := start(t, workers(1, 2))
	image := l.busybox(t, "touched:v1", pushedNote)
	s := l.open(t, &apiv1.CreateRequest{Image: image})
	s.sh("true")
	require.NoError(t, os.Chtimes(l.cachedLayerWith(t, pushedNote), time.Now(), time.Now()))
	require.Equal(t, pushedNote, s.sh("cat /note"))
	require.Equal(t, pushedNote, l.output(t, shell(image, "cat /note")))
}

// imageServer returns the pid of the process that serves the only worker's images.
func (l lab) imageServer(t *testing.T) int {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", l.cluster.Role(cluster.Worker)[0].PID()))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for child := range strings.FieldsSeq(string(children)) {
			if command, _ := os.ReadFile("/proc/" + child + "/cmdline"); string(command) == "swarmbox-images\x00" {
				pid, _ := strconv.Atoi(child)
				return pid
			}
		}
	}
	require.FailNow(t, "the worker has no server of images")
	return 0
}

func TestAServerOfImagesThatDiesOrStopsLosesItsSandboxesAndIsReplaced(t *testing.T) {
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		t.Run(signal.String(), func(t *testing.T) {
			l := start(t, workers(1, 1))
			image := l.busybox(t, "served:v1", pushedNote)
			s := l.open(t, &apiv1.CreateRequest{Image: image})
			s.sh("true")
			require.NoError(t, syscall.Kill(l.imageServer(t), signal))
			began := time.Now()
			s.readingTheNoteLosesIt()
			require.Less(t, time.Since(began), 2*timing.FenceWithin)
			require.Equal(t, pushedNote, l.output(t, shell(image, "cat /note")))
		})
	}
}

func TestAWorkerThatDiesDuringReadsLeavesNothingStuck(t *testing.T) {
	l := start(t, workers(1, 1))
	// Its memory cannot hold the file, so it is always reading.
	s := l.open(t, &apiv1.CreateRequest{Image: l.bulky(t, "busy:v1", 24), MemoryMib: 16})
	s.sh("cat /filler > /dev/null; while :; do cat /filler; done > /dev/null 2>&1 &")
	worker := l.cluster.Role(cluster.Worker)[0]
	pids := []int{worker.PID(), l.imageServer(t)}
	worker.Kill()
	for _, pid := range pids {
		within(t, "a process to end", func() bool {
			threads, _ := os.ReadDir(fmt.Sprint("/proc/", pid, "/task"))
			command, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/cmdline"))
			return len(threads) <= 1 && len(command) == 0
		})
	}
}
