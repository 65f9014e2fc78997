package runtimetest

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A Dialogue is a command whose output is gathered while the test talks to it.
type Dialogue struct {
	runtime.Command
	t     testing.TB
	ended chan struct{}

	mu     sync.Mutex
	result apiv1.Result
}

// Converse starts a command.
func (s *Sandbox) Converse(req *apiv1.ExecRequest) *Dialogue {
	command, err := s.Process.Exec(s.t.Context(), req)
	require.NoError(s.t, err)
	return Follow(s.t, command)
}

// Follow gathers the output of a command that has started.
func Follow(t testing.TB, command runtime.Command) *Dialogue {
	d := &Dialogue{Command: command, t: t, ended: make(chan struct{})}
	go func() {
		defer close(d.ended)
		_ = command.Follow(func(event *apiv1.ExecEvent) error { // the test looks for the exit
			d.mu.Lock()
			defer d.mu.Unlock()
			d.result.Stdout, d.result.Stderr = append(d.result.Stdout, event.Stdout...), append(d.result.Stderr, event.Stderr...)
			d.result.ExitCode, d.result.Reason = event.Exit.GetExitCode(), event.Exit.GetReason()
			return nil
		})
	}()
	return d
}

// Say writes to its stdin.
func (d *Dialogue) Say(text string) {
	_, err := d.WriteStdin(d.t.Context(), []byte(text), false)
	require.NoError(d.t, err)
}

// Hear waits until its stdout has had a text.
func (d *Dialogue) Hear(text string) {
	d.t.Helper()
	require.EventuallyWithT(d.t, func(t *assert.CollectT) {
		d.mu.Lock()
		defer d.mu.Unlock()
		assert.Contains(t, string(d.result.Stdout), text, "stderr: %s", d.result.Stderr)
	}, Patience, 20*time.Millisecond)
}

// Wait returns all that it gave, once it has ended.
func (d *Dialogue) Wait() *apiv1.Result {
	<-d.ended
	return &d.result
}

// RequireEnding waits for its exit.
func (d *Dialogue) RequireEnding(reason apiv1.Reason, exitCode int32) {
	d.t.Helper()
	RequireEnding(d.t, d.Wait(), reason, exitCode)
}
