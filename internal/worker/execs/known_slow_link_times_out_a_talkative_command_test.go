//go:build known

// Known issue (Verdicts): A command that prints more than its sandbox keeps runs only as fast as its output is read. Waits of under 0.8 s each,
// as on a slow link, count against its timeout. Leaving them out would let a command that prints for ever escape its own.

package execs

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestBugATimeoutThatShortWaitsCausedIsScored(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		f := b.launch("k")
		f.reason = apiv1.Reason_timeout
		f.flood(2 * minKeptBytes / pieceBytes)
		var exit *apiv1.ExecEvent_Exit
		require.NoError(t, b.Exec(t.Context(), request("k"), func(event *apiv1.ExecEvent) error {
			time.Sleep(sandbox.MaxFrozen / 2)
			exit = event.Exit
			return nil
		}))
		require.False(t, sandbox.Scorable(exit.Usage), "the command spent all of its time waiting for the link")
	})
}
