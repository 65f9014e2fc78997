package linux_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func fileOfMiB(t *testing.T, path string, size int) *apiv1.File {
	return &apiv1.File{Path: path, Content: randomMiB(t, size)}
}

// randomMiB is outside Go's heap. There the race detector would interrupt every CPU for each page that is first read,
// which takes minutes while a hypervisor has some of them stopped.
func randomMiB(t *testing.T, size int) []byte {
	content, err := unix.Mmap(-1, 0, size<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(content)) })
	rand.Read(content)
	return content
}

// withRoomFor32MiB returns a sandbox whose files may take half of its memory.
func withRoomFor32MiB(t *testing.T) *runtimetest.Sandbox {
	return enclose(t, linux.Config{}).Begin(&sandbox.Spec{Idle: true, MemoryMib: 64})
}

func TestAWriteThatDoesNotFitLeavesWhatWasThere(t *testing.T) {
	t.Parallel()
	s := withRoomFor32MiB(t)
	s.Output("mkdir shut; for f in plain linked shut/f; do echo old > $f; done; ln linked twin; ln -s plain link; chmod 555 shut")
	const describe = "find . -type f -printf '%p %s %b\n' | sort; cat plain linked shut/f | head -c 100"
	before := s.Output(describe)
	for _, path := range []string{"plain", "link", "linked", "shut/f", "new"} {
		runtimetest.RequireCode(t, apiv1.Error_bad_request, s.WriteFile(t.Context(), fileOfMiB(t, path, 40)))
		require.Equal(t, before, s.Output(describe), path)
	}
}

func TestAWriterThatIsKilledForMemoryLeavesWhatWasThere(t *testing.T) {
	needRoot(t)
	t.Parallel()
	spec := runtimetest.Shell(`echo old > f; python3 -c 'import os; os.posix_fallocate(os.memfd_create("", 0), 0, 48 << 20); open("/tmp/full", "w"); os.execvp("sleep", ["sleep", "1000"])'`)
	spec.MemoryMib = 64
	s := enclose(t, linux.Config{}).Begin(spec)
	awaitFile(t, s, "/tmp/full")
	runtimetest.RequireCode(t, apiv1.Error_bad_request, s.WriteFile(t.Context(), fileOfMiB(t, "f", 30)))
	require.Equal(t, "f\nold\n", s.Output("ls -A; head -c 100 f"))
}

func TestAFileIsReplacedWhereThereIsNoRoomForTwo(t *testing.T) {
	t.Parallel()
	s := withRoomFor32MiB(t)
	s.Output("head -c 20M /dev/zero > f")
	for _, size := range []int{24, 18} {
		file := fileOfMiB(t, "f", size)
		require.NoError(t, s.WriteFile(t.Context(), file))
		read, err := s.ReadFile(t.Context(), "f")
		require.NoError(t, err)
		require.True(t, bytes.Equal(file.Content, read.Content))
	}
}

func TestAWriteKeepsModesAndLinks(t *testing.T) {
	t.Parallel()
	s := liveSandbox(t)
	s.Output(`mkdir d shut; for f in private d/target linked shut/f readonly; do echo older > $f; done
		chmod 640 private; chmod 444 readonly; chmod 555 shut; ln linked twin
		ln -s target d/hop; ln -s /work/d/hop link; ln -s d/made dangling`)
	for _, path := range []string{"private", "link", "dangling", "linked", "shut/f"} {
		require.NoError(t, s.WriteFile(t.Context(), &apiv1.File{Path: path, Content: []byte("new")}), path)
	}
	runtimetest.RequireCode(t, apiv1.Error_forbidden, s.WriteFile(t.Context(), &apiv1.File{Path: "readonly"}))
	require.Equal(t, `./d/made 644 1 3
./d/target 644 1 3
./linked 644 2 3
./private 640 1 3
./readonly 444 1 6
./shut/f 644 1 3
./twin 644 2 3
`, s.Output(`find . -type f -printf '%p %m %n %s\n' | sort`))
}

func TestWritingAFileAgainTakesNoMoreMemory(t *testing.T) {
	needRoot(t)
	t.Parallel()
	spec := runtimetest.Shell(`head -c 30M /dev/zero > f; exec python3 -c 'import time; held = b"x" * (75 << 20); open("full", "w"); time.sleep(1000)'`)
	spec.MemoryMib = 128
	s := enclose(t, linux.Config{}).Begin(spec)
	awaitFile(t, s, "full")
	require.NoError(t, s.WriteFile(t.Context(), fileOfMiB(t, "f", 30)))
	s.Output("true")
}

func TestASandboxThatEndsDuringAWriteHasAWholeFile(t *testing.T) {
	t.Parallel()
	spec := runtimetest.Command("python3", "-S", "-c", `
import os
old = open("f", "wb+", 0); old.write(bytes(4 << 20)); open("ready", "w")
while os.pread(old.fileno(), 1, 0) != b"n": pass
os._exit(0)`)
	spec.OutputFiles, spec.MaxResultBytes, spec.CpuMillis = []string{"f"}, 8<<20, 2000
	s, file := enclose(t, linux.Config{}).Begin(spec), fileOfMiB(t, "f", 4)
	file.Content[0] = 'n'
	awaitFile(t, s, "ready")
	began := time.Now()
	err := s.WriteFile(t.Context(), file)
	if took, result := time.Since(began), s.Wait(); result == nil {
		require.Greater(t, took, 5*time.Second, "only a write that outlasts the end's wait loses the sandbox")
		require.ErrorContains(t, err, "partly overwritten")
	} else {
		require.True(t, bytes.Equal(file.Content, result.Files[0].Content))
	}
}

func TestNothingRunsOnWhileASandboxsEndWaitsForAWrite(t *testing.T) {
	t.Parallel()
	s, mark := enclose(t, linux.Config{}).Begin(&sandbox.Spec{Idle: true}), marker()
	s.Output("head -c 1M /dev/zero >f; setsid sleep " + mark + " >/dev/null 2>&1 &")
	leftover := awaitSleepers(t, mark, 1)[0]
	file := &apiv1.File{Path: "f", Content: bytes.Repeat([]byte("n"), 1<<20)}
	rest, sender := io.Pipe()
	written := make(chan error, 1)
	go func() {
		written <- linux.WriteFileFrom(t.Context(), s.Process, file, io.MultiReader(bytes.NewReader(file.Content[:1<<19]), rest))
	}()
	s.Output("until grep -q n f; do sleep 0.05; done")
	s.Kill()
	require.Eventually(t, func() bool { return strings.Contains(procFile(leftover, "status"), "State:\tT") }, runtimetest.Patience, pollInterval)
	require.NoError(t, sender.Close())
	require.Error(t, <-written)
	runtimetest.RequireEnding(t, s.Wait(), apiv1.Reason_killed, 137)
}
