package execs

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A printsOnce is a command that prints and exits.
type printsOnce struct {
	runtime.Command
	exit *apiv1.ExecEvent_Exit
}

func (c printsOnce) Follow(emit func(*apiv1.ExecEvent) error) error {
	if err := emit(&apiv1.ExecEvent{Stdout: []byte("printed")}); err != nil {
		return err
	}
	return emit(&apiv1.ExecEvent{Exit: c.exit})
}

func TestAnExitAndItsRecordAgreeOnWhetherItMayBeScored(t *testing.T) {
	const long = 2 * sandbox.MaxFrozen
	for _, c := range []struct {
		exit       *apiv1.ExecEvent_Exit
		wait       time.Duration
		unscorable string
	}{
		{&apiv1.ExecEvent_Exit{Reason: apiv1.Reason_timeout}, long, sandbox.Frozen},
		{&apiv1.ExecEvent_Exit{Reason: apiv1.Reason_completed, ExitCode: 124}, long, sandbox.Frozen},
		{&apiv1.ExecEvent_Exit{Reason: apiv1.Reason_completed, ExitCode: 1}, sandbox.MaxFrozen / 2, ""},
		{&apiv1.ExecEvent_Exit{Reason: apiv1.Reason_completed, ExitCode: 1, Usage: &apiv1.Usage{Starved: true}}, 0, sandbox.Starved},
		{&apiv1.ExecEvent_Exit{Reason: apiv1.Reason_completed, Usage: &apiv1.Usage{Starved: true}}, long, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			var history History
			command, err := history.Recording(func(context.Context, *apiv1.ExecRequest) (runtime.Command, error) {
				return printsOnce{exit: c.exit}, nil
			})(t.Context(), &apiv1.ExecRequest{})
			require.NoError(t, err)
			require.NoError(t, command.Follow(func(event *apiv1.ExecEvent) error {
				if event.Exit != nil {
					require.Equal(t, c.unscorable, event.Exit.Unscorable, c)
				}
				time.Sleep(c.wait)
				return nil
			}))
			require.Equal(t, c.unscorable, history.Records()[0].Exit.Unscorable, c)
		})
	}
}

func TestAClientThatAlwaysReadsSlowlyExcusesNoFailure(t *testing.T) {
	exit := &apiv1.ExecEvent_Exit{Reason: apiv1.Reason_completed, ExitCode: 1}
	readerWaits{longest: 2 * time.Second, total: 10 * time.Second}.excuse(exit)
	require.Empty(t, exit.Unscorable)
}

func TestASecondStallOfItsReaderDoesNotMakeAFailureTheCommands(t *testing.T) {
	exit := &apiv1.ExecEvent_Exit{Reason: apiv1.Reason_completed, ExitCode: 124}
	readerWaits{longest: 4 * time.Second, total: 8 * time.Second}.excuse(exit)
	require.Equal(t, 4.0, exit.Usage.GetFrozenS())
}
