package execs

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func callID(session string, number uint64) *apiv1.CallID {
	return &apiv1.CallID{Session: session, Number: number}
}

func TestACallLandsOnceAndNeverLate(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		var landed []string
		land := func(id *apiv1.CallID, what string) error {
			return b.Once(t.Context(), &apiv1.SignalExecRequest{Call: id}, func() error {
				landed = append(landed, what)
				return nil
			})
		}
		require.NoError(t, land(callID("a", 1), "first"))
		require.NoError(t, land(callID("b", 1), "another client's"))
		require.NoError(t, land(callID("a", 1), "a copy of the first"))
		require.NoError(t, land(callID("a", 3), "third"))
		b.requireCode(apiv1.Error_conflict, land(callID("a", 2), "overtaken"))
		require.NoError(t, b.Abandon(t.Context(), callID("a", 4)))
		b.requireCode(apiv1.Error_conflict, land(callID("a", 4), "abandoned"))
		require.NoError(t, land(callID("a", 5), "fifth"))
		require.NoError(t, b.Abandon(t.Context(), callID("a", 4)))
		require.NoError(t, land(callID("a", 5), "a copy of the fifth"))

		b.requireCode(apiv1.Error_refused, b.Once(t.Context(), &apiv1.SignalExecRequest{Call: callID("a", 6)}, func() error { return sandbox.Refused("busy") }))
		require.NoError(t, land(callID("a", 6), "retried"))
		b.requireCode(apiv1.Error_not_found, b.Once(t.Context(), &apiv1.SignalExecRequest{Call: callID("a", 7)}, func() error { return sandbox.NotFound("no") }))
		b.requireCode(apiv1.Error_not_found, land(callID("a", 7), "a copy of one that failed"))
		require.Equal(t, []string{"first", "another client's", "third", "fifth", "retried"}, landed)
	})
}

func TestAbandonWaitsForACallThatIsRunning(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		finish, abandoned := make(chan error), make(chan error, 1)
		go b.Once(t.Context(), &apiv1.SignalExecRequest{Call: callID("a", 1)}, func() error { return <-finish })
		synctest.Wait()
		go func() { abandoned <- b.Abandon(t.Context(), callID("a", 1)) }()
		synctest.Wait()
		require.Empty(t, abandoned)
		close(finish)
		require.NoError(t, <-abandoned)
	})
}

func TestAnAbandonedStartLeavesItsKeyFree(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		req := request("k")
		req.Call = callID("a", 1)
		require.NoError(t, b.Abandon(t.Context(), req.Call))
		b.requireCode(apiv1.Error_conflict, b.Exec(t.Context(), req, nil))
		require.Zero(t, b.starts.Load())
		close(b.launch("k").prints)
	})
}

func TestEachWriteIsAppendedOnceWhoeverWroteBefore(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		f := b.launch("k")
		defer close(f.prints)
		write := func(id *apiv1.CallID, starter, data string) (uint32, error) {
			resp, err := b.WriteStdin(t.Context(), &apiv1.WriteStdinRequest{Key: "k", Call: id, Starter: starter, Data: []byte(data)})
			return resp.GetUnwritten(), err
		}
		leaves := func(want uint32, id *apiv1.CallID, starter, data string) {
			t.Helper()
			unwritten, err := write(id, starter, data)
			require.NoError(t, err)
			require.Equal(t, want, unwritten)
		}
		f.stdinRoom = 2
		leaves(2, callID("a", 1), "first", "one ")
		f.stdinRoom = 100
		leaves(0, callID("a", 1), "first", "one ")
		leaves(0, callID("b", 1), "", "two ")
		leaves(0, callID("a", 1), "first", "one ")
		leaves(0, callID("a", 2), "first", "three")
		_, err := write(callID("c", 1), "second", "one ")
		b.requireCode(apiv1.Error_bad_request, err)
		require.Equal(t, "one two three", string(f.stdin))
	})
}

func TestACommandThatMayDropItsOutputWaitsOnlyForAReader(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		const pieces = 4 * minKeptBytes / pieceBytes
		req, leave := request("k"), make(chan error)
		req.DropUnread = true
		go b.Exec(t.Context(), req, func(*apiv1.ExecEvent) error { return <-leave })
		leave <- nil // it is attached
		taken := b.fake("k").flood(pieces)
		synctest.Wait()
		require.Less(t, int(taken.Load()), pieces)
		leave <- errBroken
		synctest.Wait()
		require.EqualValues(t, pieces, taken.Load())
	})
}

func TestACallsNumberIsNotForAnotherRequest(t *testing.T) {
	id := callID("a", 1)
	requests := []Request{
		&apiv1.WriteFileRequest{Call: id, File: &apiv1.File{Path: "f", Content: []byte("one")}},
		&apiv1.WriteFileRequest{Call: id, File: &apiv1.File{Path: "f", Content: []byte("two")}},
		&apiv1.SignalExecRequest{Call: id, Key: "k"},
		&apiv1.ResizeTerminalRequest{Call: id, Key: "k"}, // which is encoded as the signal is
		&apiv1.WriteStdinRequest{Call: id, Key: "k", Data: []byte("one")},
		&apiv1.WriteStdinRequest{Call: id, Key: "k", Data: []byte("two")},
		&apiv1.ExecRequest{Call: id, Key: "k", Command: []string{"work"}, OpenStdin: true},
	}
	for _, first := range requests {
		run(t, func(t *testing.T, b *bench) {
			f := b.launch("k")
			defer close(f.prints)
			f.stdinRoom = 100
			send := func(req Request) (err error) {
				switch r := req.(type) {
				case *apiv1.ExecRequest:
					if err = b.Exec(t.Context(), r, func(*apiv1.ExecEvent) error { return errBroken }); err == errBroken {
						err = nil
					}
				case *apiv1.WriteStdinRequest:
					_, err = b.WriteStdin(t.Context(), r)
				default:
					err = b.Once(t.Context(), r, func() error { return nil })
				}
				return err
			}
			require.NoError(t, send(first))
			for _, second := range requests {
				if second != first {
					b.requireCode(apiv1.Error_conflict, send(second))
				}
			}
			require.NoError(t, send(first))
		})
	}
}

func TestARetriedChangeOfTheNetworkMayNameALaterVersion(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		req := &apiv1.SetNetworkRequest{Call: callID("a", 1), IfVersion: new(uint32(1))}
		require.NoError(t, b.Once(t.Context(), req, func() error { return nil }))
		*req.IfVersion++
		require.NoError(t, b.Once(t.Context(), req, func() error { return errBroken }))
	})
}
