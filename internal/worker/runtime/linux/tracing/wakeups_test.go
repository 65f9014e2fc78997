package tracing

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachSleepReportsItsNextWakeupOnce(t *testing.T) {
	account, sandboxed := openAccount(t)
	wakeups, err := (&Tracer{host: account.host}).ListenForWakeups(0, 1)
	require.NoError(t, err)
	defer wakeups.Close()
	woke := make(chan struct{}, 1)
	await := func() *Sleep {
		sleep, err := wakeups.Await(account.key, func() { woke <- struct{}{} })
		require.NoError(t, err)
		return sleep
	}
	require.Zero(t, await().End(), "the host's other processes do not count")

	cmd := exec.CommandContext(t.Context(), "cat")
	cmd.Dir, cmd.SysProcAttr = "/", sandboxed
	input, err := cmd.StdinPipe()
	require.NoError(t, err)
	output, err := cmd.StdoutPipe()
	require.NoError(t, err)
	first := await()
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	<-woke
	require.NotZero(t, first.End())
	for range 500 { // which is several times round the ring
		sleep, began := await(), time.Now()
		for sleep.WokeAt().IsZero() { // it may not have been asleep yet
			_, err = input.Write([]byte{0})
			require.NoError(t, err)
			_, err = output.Read([]byte{0})
			require.NoError(t, err)
		}
		<-woke
		require.WithinRange(t, sleep.End(), began.Add(-time.Second), time.Now())
	}
	require.Empty(t, woke)
}
