// Package runtimetest holds every runtime to the contract of package runtime, and has the harness
// that their own tests use.
package runtimetest

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Patience is how long a test waits for something that should be quick.
const Patience = 2 * time.Minute

// A Harness runs sandboxes in one enclosure, and fails the test if it cannot.
type Harness struct {
	runtime.Enclosure
	t testing.TB
}

// A Sandbox is one that a Harness has started.
type Sandbox struct {
	runtime.Process
	ID   sandbox.ID
	t    testing.TB
	done chan *apiv1.Result
	gone chan struct{}
}

var lastSeq atomic.Uint64

// Enclose makes an enclosure that lasts for lease, and closes it when the test ends.
func Enclose(t testing.TB, r runtime.Runtime, lease time.Duration) *Harness {
	t.Helper()
	e, err := r.Enclose(time.Now().Add(lease))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, e.Close()) })
	return &Harness{e, t}
}

// Command returns a spec with the defaults.
func Command(command ...string) *sandbox.Spec { return &sandbox.Spec{Command: command} }

// Shell returns a spec that runs a script.
func Shell(script string) *sandbox.Spec { return Command("sh", "-c", script) }

// Try starts a sandbox, or returns why not.
func (h *Harness) Try(spec *sandbox.Spec) (*Sandbox, error) {
	if err := sandbox.Normalize(spec); err != nil {
		return nil, err
	}
	return h.TryNormalized(spec)
}

// TryNormalized is Try for a spec that a scheduler has completed.
func (h *Harness) TryNormalized(spec *sandbox.Spec) (_ *Sandbox, err error) {
	s := &Sandbox{ID: sandbox.ID{Incarnation: 1, Seq: lastSeq.Add(1)}, t: h.t, done: make(chan *apiv1.Result, 1), gone: make(chan struct{})}
	s.Process, err = h.Start(context.Background(), s.ID, spec, func(result *apiv1.Result) {
		s.done <- result
		close(s.done) // so a second call panics
	}, func() { close(s.gone) })
	return s, err
}

// Begin starts a sandbox.
func (h *Harness) Begin(spec *sandbox.Spec) *Sandbox {
	h.t.Helper()
	s, err := h.Try(spec)
	require.NoError(h.t, err)
	return s
}

// Run starts a sandbox and returns its result.
func (h *Harness) Run(spec *sandbox.Spec) *apiv1.Result {
	h.t.Helper()
	return h.Begin(spec).Wait()
}

// Output runs a sandbox that must succeed, and returns its stdout.
func (h *Harness) Output(spec *sandbox.Spec) string {
	h.t.Helper()
	result := h.Run(spec)
	RequireEnding(h.t, result, apiv1.Reason_completed, 0)
	return string(result.Stdout)
}

// RequireEnding checks why and how a sandbox or a command ended.
func RequireEnding(t testing.TB, result *apiv1.Result, reason apiv1.Reason, exitCode int32) {
	t.Helper()
	require.NotNil(t, result, "it was fenced")
	require.True(t, result.Reason == reason && result.ExitCode == exitCode, "want %v %d, got %v %d\nstdout: %.2000s\nstderr: %.2000s",
		reason, exitCode, result.Reason, result.ExitCode, result.Stdout, result.Stderr)
}

// Wait returns the sandbox's result once its slot is free.
func (s *Sandbox) Wait() *apiv1.Result {
	s.t.Helper()
	result := s.Verdict()
	select {
	case <-s.gone:
	case <-time.After(Patience):
		require.FailNow(s.t, "the sandbox has ended, and is not gone")
	}
	return result
}

// Gone is closed once the sandbox's slot is free.
func (s *Sandbox) Gone() <-chan struct{} { return s.gone }

// Verdict returns the sandbox's result, which is nil if it was fenced.
func (s *Sandbox) Verdict() *apiv1.Result {
	s.t.Helper()
	select {
	case result := <-s.done:
		return result
	case <-time.After(Patience):
		require.FailNow(s.t, "the sandbox did not end")
		return nil
	}
}

// Exec starts a command and follows it.
func (s *Sandbox) Exec(ctx context.Context, req *apiv1.ExecRequest, emit func(*apiv1.ExecEvent) error) error {
	command, err := s.Process.Exec(ctx, req)
	if err != nil {
		return err
	}
	return command.Follow(emit)
}

// ReadFile returns a whole file.
func (s *Sandbox) ReadFile(ctx context.Context, path string) (*apiv1.File, error) {
	file := &apiv1.File{Path: path}
	var pieces [][]byte
	err := s.Process.ReadFile(ctx, &apiv1.ReadFileRequest{Path: path}, func(piece *nodev1.FilePiece) error {
		pieces, file.Executable = append(pieces, piece.Content), file.Executable || piece.Executable
		return nil
	})
	file.Content = slices.Concat(pieces...)
	return file, err
}

// WriteFile writes a file as the sandbox's user.
func (s *Sandbox) WriteFile(ctx context.Context, file *apiv1.File) error {
	return s.Process.WriteFile(ctx, &apiv1.WriteFileRequest{File: file})
}

// Do runs a command in the sandbox, and gathers its events into a result.
func (s *Sandbox) Do(req *apiv1.ExecRequest) *apiv1.Result {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	result := &apiv1.Result{}
	var stdout, stderr [][]byte // to grow a large buffer is slow under the race detector
	require.NoError(s.t, s.Exec(ctx, req, func(event *apiv1.ExecEvent) error {
		require.Zero(s.t, result.Reason, "an event came after the exit")
		stdout, stderr = append(stdout, event.Stdout), append(stderr, event.Stderr)
		result.ExitCode, result.Reason, result.Usage = event.Exit.GetExitCode(), event.Exit.GetReason(), event.Exit.GetUsage()
		return nil
	}))
	result.Stdout, result.Stderr = slices.Concat(stdout...), slices.Concat(stderr...)
	return result
}

// Output runs a script in the sandbox that must succeed, and returns its stdout.
func (s *Sandbox) Output(script string) string {
	s.t.Helper()
	result := s.Do(&apiv1.ExecRequest{Command: []string{"sh", "-c", script}})
	RequireEnding(s.t, result, apiv1.Reason_completed, 0)
	return string(result.Stdout)
}

// RequireCode checks which of the API's errors err is.
func RequireCode(t testing.TB, code apiv1.Error_Code, err error) {
	t.Helper()
	require.Equal(t, code, apiv1.ErrorOf(err).GetCode(), "%v", err)
}
