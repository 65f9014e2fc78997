package observer_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/lab/history/observer"
	"github.com/swarmbox/swarmbox/internal/lab/payload"
)

type host struct {
	*testing.T
	dir      string
	clock    history.Clock
	writer   *history.Writer
	observer *observer.Observer
}

func newHost(t *testing.T) *host {
	h := &host{T: t, dir: t.TempDir(), clock: history.NewClock(0)}
	var err error
	h.writer, err = history.NewWriter(h.dir, "host")
	require.NoError(t, err)
	h.observer, err = observer.Start(t.TempDir(), []string{"w"}, h.writer, h.clock)
	require.NoError(t, err)
	return h
}

// command runs the real payload in its root. Without a pid namespace, its descendants outlive it.
func (h *host) command(spec payload.Spec) *exec.Cmd {
	if os.Geteuid() != 0 {
		h.Skip("chroot needs root")
	}
	args := spec.Command()
	return &exec.Cmd{
		Path: args[0], Args: args, Env: []string{"SWARMBOX_ID=id-" + spec.Key},
		SysProcAttr: &syscall.SysProcAttr{Chroot: h.observer.Root("w"), Credential: &syscall.Credential{Uid: 65534}},
	}
}

// stop returns the last record of each key's process, and the gaps.
func (h *host) stop() (procs map[string]*history.Proc, gaps []*history.Gap) {
	require.NoError(h, h.observer.Close())
	require.NoError(h, h.writer.Close())
	dir, err := history.OpenDir(h.dir)
	require.NoError(h, err)
	procs = map[string]*history.Proc{}
	for bucket := range history.Common + 1 {
		require.NoError(h, dir.Read(h.Context(), bucket, func(record history.Record) {
			switch r := record.(type) {
			case *history.Proc:
				procs[r.Key] = r
			case *history.Gap:
				gaps = append(gaps, r)
			}
		}))
	}
	return procs, gaps
}

func TestTheProgramWritesWhatItsTwinDoes(t *testing.T) {
	h := newHost(t)
	nonces := map[string]uint64{}
	for i, size := range []int{0, 1, 255, 20_000, 100_001} {
		spec := payload.Spec{Key: "k" + strconv.Itoa(i), ResultBytes: size, Compressible: float64(i) / 4, ExitCode: i, Lifetime: time.Millisecond, Spin: i == 1}
		var stdout, stderr bytes.Buffer
		cmd := h.command(spec)
		cmd.Stdout, cmd.Stderr = &stdout, &stderr
		_ = cmd.Run()
		require.Equal(t, i, cmd.ProcessState.ExitCode())
		nonce, intact := payload.Verify(spec.Key, stdout.Bytes(), stderr.Bytes())
		require.True(t, intact)
		want, _ := spec.Output(nonce)
		require.Equal(t, string(want), stdout.String())
		nonces[spec.Key] = nonce
	}
	procs, gaps := h.stop()
	require.Empty(t, gaps)
	for key, nonce := range nonces {
		p := procs[key]
		require.Equal(t, []any{nonce, "id-" + key, "w"}, []any{p.Nonce, p.ID, p.Worker})
		require.GreaterOrEqual(t, p.Finished.Sub(p.Started), time.Millisecond)
		require.GreaterOrEqual(t, p.Gone, p.Finished)
	}
}

func TestADeathIsBracketed(t *testing.T) {
	h := newHost(t)
	cmd := h.command(payload.Spec{Key: "k", Lifetime: time.Hour})
	require.NoError(t, cmd.Start())
	time.Sleep(time.Second)
	before := h.clock.Now()
	require.NoError(t, cmd.Process.Kill())
	require.Error(t, cmd.Wait())
	after := h.clock.Now()
	procs, _ := h.stop()
	p := procs["k"]
	require.Zero(t, p.Finished)
	require.True(t, p.Started < p.Alive && p.Alive < after && before < p.Gone, "%+v", p)
}

func TestADescendantKeepsItAlive(t *testing.T) {
	h := newHost(t)
	// The shell is pid 1 of a namespace, so that killing it clears up the orphan.
	cmd := exec.Command("sh", append([]string{"-c", `chroot "$@" >/dev/null && echo && read _`, "sh", h.observer.Root("w")},
		h.command(payload.Spec{Key: "k", Descendant: true}).Args...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	stdin, err := cmd.StdinPipe()
	require.NoError(t, err)
	stdout, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	defer func() { _, _ = stdin.Close(), cmd.Wait() }()
	_, err = stdout.Read(make([]byte, 1))
	require.NoError(t, err)
	procs, _ := h.stop()
	require.Greater(t, procs["k"].Alive, procs["k"].Finished)
	require.Zero(t, procs["k"].Gone)
}

func TestTwinsDieWithTheirStage(t *testing.T) {
	h := newHost(t)
	stage, err := payload.OpenStage(h.observer.Root("w"))
	require.NoError(t, err)
	twins := map[string]*payload.Twin{}
	for _, key := range []string{"finishes", "stops", "stays"} {
		twins[key] = &payload.Twin{Spec: payload.Spec{Key: key}}
		twins[key].Start(stage, key)
	}
	twins["finishes"].Finish()
	twins["finishes"].Stop()
	twins["stops"].Stop()
	require.NoError(t, stage.Close())
	procs, gaps := h.stop()
	require.Empty(t, gaps)
	for key := range twins {
		require.NotZero(t, procs[key].Gone)
		require.Equal(t, key == "finishes", procs[key].Finished != 0)
	}
}

func TestAFullPipeIsNoticed(t *testing.T) {
	h := newHost(t)
	fd, err := syscall.Open(filepath.Join(h.observer.Root("w"), payload.ReportsFile), syscall.O_WRONLY|syscall.O_NONBLOCK, 0)
	require.NoError(t, err)
	defer syscall.Close(fd)
	start := make([]byte, payload.ReportBytes)
	start[0] = byte(payload.Started)
	// A write holds the pipe's lock until the pipe is full, so the observer cannot keep up.
	flood := bytes.Repeat(start, 100_000)
	n, err := syscall.Write(fd, flood)
	require.NoError(t, err)
	require.Less(t, n, len(flood))
	_, gaps := h.stop()
	require.NotEmpty(t, gaps)
	require.Contains(t, gaps[0].Why, "full")
}
