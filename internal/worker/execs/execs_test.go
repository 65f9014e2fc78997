package execs

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const pieceBytes = 64 << 10

// A fake prints what the test sends it, and exits when that is closed.
type fake struct {
	runtime.Command
	prints    chan *apiv1.ExecEvent
	stdin     []byte
	stdinRoom int
	closed    bool
	failure   error // in place of the exit
	reason    apiv1.Reason
}

func (f *fake) Pid() uint32 { return 7 }

func (f *fake) Elapsed() time.Duration { return time.Second }
func (f *fake) Signal(int)             {}
func (f *fake) Cancel()                {}

func (f *fake) Follow(emit func(*apiv1.ExecEvent) error) error {
	for event := range f.prints {
		_ = emit(event)
	}
	if f.failure != nil {
		return f.failure
	}
	return emit(&apiv1.ExecEvent{Exit: &apiv1.ExecEvent_Exit{ExitCode: 3, Reason: cmp.Or(f.reason, apiv1.Reason_completed)}})
}

func (f *fake) WriteStdin(ctx context.Context, data []byte, last bool) (int, error) {
	taken := min(len(data), f.stdinRoom)
	f.stdin, f.stdinRoom = append(f.stdin, data[:taken]...), f.stdinRoom-taken
	if taken < len(data) {
		<-ctx.Done()
		return taken, ctx.Err()
	}
	f.closed = last
	return taken, nil
}

type bench struct {
	*Table
	t       *testing.T
	starts  atomic.Int32
	refusal error
	fakes   sync.Map
	host    host
}

func run(t *testing.T, test func(*testing.T, *bench)) {
	synctest.Test(t, func(t *testing.T) {
		b := &bench{t: t}
		b.Table = NewStore(&b.host).NewTable(atOnce(func(_ context.Context, req *apiv1.ExecRequest) (runtime.Command, error) {
			time.Sleep(time.Millisecond)
			if b.refusal != nil {
				return nil, b.refusal
			}
			b.starts.Add(1)
			return b.fake(req.Key), nil
		}), 0)
		test(t, b)
	})
}

func (b *bench) fake(key string) *fake {
	f, _ := b.fakes.LoadOrStore(key, &fake{prints: make(chan *apiv1.ExecEvent)})
	return f.(*fake)
}

func request(key string) *apiv1.ExecRequest {
	return &apiv1.ExecRequest{Key: key, Command: []string{"work"}, OpenStdin: true}
}

var errBroken = errors.New("the call broke")

// launch starts a command through a call that breaks at once.
func (b *bench) launch(key string) *fake {
	require.ErrorIs(b.t, b.Exec(b.t.Context(), request(key), func(*apiv1.ExecEvent) error { return errBroken }), errBroken)
	return b.fake(key)
}

// readAll shows stderr in upper case.
func (b *bench) readAll(key string, offset uint64) (output []byte, err error) {
	req := request(key)
	req.Offset = offset
	err = b.Exec(b.t.Context(), req, func(event *apiv1.ExecEvent) error {
		output = append(append(output, event.Stdout...), bytes.ToUpper(event.Stderr)...)
		return nil
	})
	return output, err
}

func (b *bench) requireCode(code apiv1.Error_Code, err error) {
	b.t.Helper()
	require.Equal(b.t, code, apiv1.ErrorOf(err).GetCode(), "%v", err)
}

// flood prints, and counts the pieces that have been taken.
func (f *fake) flood(pieces int) *atomic.Int32 {
	taken := new(atomic.Int32)
	go func() {
		defer close(f.prints)
		for i := range pieces {
			f.prints <- &apiv1.ExecEvent{Stdout: bytes.Repeat([]byte{byte(i)}, pieceBytes)}
			taken.Add(1)
		}
	}()
	return taken
}

func TestAKeyRunsOnceAndItsOutputIsTheSameFromAnyOffset(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		var racers sync.WaitGroup
		for range 10 {
			racers.Go(func() {
				output, err := b.readAll("k", 0)
				assert.NoError(t, err)
				assert.Equal(t, "oneTWOthree", string(output))
			})
		}
		f := b.fake("k")
		f.prints <- &apiv1.ExecEvent{Stdout: []byte("one")}
		f.prints <- &apiv1.ExecEvent{Stderr: []byte("two")}
		f.prints <- &apiv1.ExecEvent{Stdout: []byte("three")}
		close(f.prints)
		racers.Wait()
		for offset := range uint64(12) {
			output, err := b.readAll("k", offset)
			require.NoError(t, err)
			require.Equal(t, "oneTWOthree"[offset:], string(output))
		}
		_, err := b.readAll("k", 12)
		b.requireCode(apiv1.Error_bad_request, err)
		_, err = b.readAll("unknown", 1)
		b.requireCode(apiv1.Error_not_found, err)
		other := request("k")
		other.Stdin = []byte("other")
		b.requireCode(apiv1.Error_conflict, b.Exec(t.Context(), other, nil))
		require.EqualValues(t, 1, b.starts.Load())
	})
}

func TestARefusedKeyIsFreeAndAKilledOneIsNot(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		b.refusal = sandbox.Refused("too many")
		_, err := b.readAll("k", 0)
		b.requireCode(apiv1.Error_refused, err)
		b.refusal = nil
		close(b.launch("k").prints)

		require.NoError(t, b.Signal(t.Context(), &apiv1.SignalExecRequest{Key: "late", Signal: sandbox.SIGKILL}))
		require.NoError(t, b.Exec(t.Context(), request("late"), func(event *apiv1.ExecEvent) error {
			require.Equal(t, apiv1.Reason_killed, event.Exit.GetReason())
			return nil
		}))
		require.EqualValues(t, 1, b.starts.Load())
	})
}

func TestUnreadOutputWaitsAndHoldsUpNoOtherCommand(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		const pieces = 200
		taken := b.launch("unread").flood(pieces)
		synctest.Wait()
		require.InDelta(t, minKeptBytes/2/pieceBytes, taken.Load(), 2)

		b.fake("read").flood(pieces)
		for _, key := range []string{"read", "unread"} {
			output, err := b.readAll(key, 0)
			require.NoError(t, err)
			require.Len(t, output, pieces*pieceBytes)
			require.LessOrEqual(t, b.log.keptBytes, minKeptBytes)
		}
		_, err := b.readAll("read", 0)
		b.requireCode(apiv1.Error_expired, err)
		require.EqualValues(t, 2, b.starts.Load(), "a key outlives its output")
		require.Zero(t, b.log.unsentBytes)
	})
}

func TestATimeoutAfterALongWaitForAReaderCannotBeScored(t *testing.T) {
	for _, c := range []struct {
		reason   apiv1.Reason
		wait     time.Duration
		scorable bool
	}{
		{apiv1.Reason_timeout, sandbox.MaxFrozen / 2, true},
		{apiv1.Reason_timeout, 2 * sandbox.MaxFrozen, false},
		{apiv1.Reason_completed, sandbox.MaxFrozen / 2, true},
		{apiv1.Reason_completed, 2 * sandbox.MaxFrozen, false}, // it has failed, perhaps by its own timer
	} {
		run(t, func(t *testing.T, b *bench) {
			f := b.launch("k")
			f.reason = c.reason
			f.flood(2 * minKeptBytes / pieceBytes)
			time.Sleep(c.wait)
			require.Equal(t, c.wait > sandbox.MaxFrozen, b.Running()[0].ElapsedS == 0, c)
			var exit *apiv1.ExecEvent_Exit
			require.NoError(t, b.Exec(t.Context(), request("k"), func(event *apiv1.ExecEvent) error {
				exit = event.Exit
				return nil
			}))
			require.Equal(t, c.reason, exit.Reason)
			require.Equal(t, c.scorable, sandbox.Scorable(exit.Usage), c)
		})
	}
}

func TestAKilledCommandThatGoesOnPrintingStaysWithinTheLimit(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		const pieces = 200
		taken := b.launch("k").flood(pieces)
		require.NoError(t, b.Signal(t.Context(), &apiv1.SignalExecRequest{Key: "k", Signal: sandbox.SIGKILL}))
		synctest.Wait()
		require.EqualValues(t, pieces, taken.Load())
		require.LessOrEqual(t, b.log.keptBytes, minKeptBytes)
	})
}

// Each call breaks with up to a megabyte sent and not received, while other commands come and go.
func TestAReaderWhoseCallsBreakLosesNothing(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		const pieces = 250
		b.launch("k").flood(pieces)
		random := rand.New(rand.NewPCG(1, 2))
		var got []byte
		for call := 0; len(got) < pieces*pieceBytes; call++ {
			received, lost := random.IntN(16), random.IntN(16)
			err := b.Attach(t.Context(), &apiv1.AttachExecRequest{Key: "k", Offset: uint64(len(got))}, func(event *apiv1.ExecEvent) error {
				received--
				if received >= 0 {
					got = append(got, event.Stdout...)
				} else if received < -lost {
					return errBroken
				}
				return nil
			})
			require.True(t, err == nil || err == errBroken, err)
			b.launch(fmt.Sprint(call)).flood(1)
			synctest.Wait()
		}
		for i := range pieces {
			require.Equal(t, pieceBytes, bytes.Count(got[i*pieceBytes:][:pieceBytes], []byte{byte(i)}))
		}
	})
}

func TestTheEndOfASandboxFreesACommandThatWaitsAndLaterItsTable(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		b.launch("k").flood(40)
		synctest.Wait()
		require.Len(t, b.Running(), 1)
		id := sandbox.ID{Seq: 1}
		b.store.Retire(id, b.Table)
		synctest.Wait()
		require.Empty(t, b.Running())
		require.Same(t, b.Table, b.store.Ended(id))
		time.Sleep(keptAfterEnd + time.Second)
		require.Nil(t, b.store.Ended(id))

		for seq := range uint64(100) {
			b.store.Retire(sandbox.ID{Seq: seq}, b.Table)
			require.LessOrEqual(t, b.store.endedBytes, maxEndedBytes)
		}
		require.Nil(t, b.store.Ended(id))
	})
}

func TestStdinWithOffsetsIsWrittenOnce(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		f := b.launch("k")
		write := func(offset uint64, data string, last bool) (*apiv1.WriteStdinResponse, error) {
			return b.WriteStdin(t.Context(), &apiv1.WriteStdinRequest{Key: "k", Offset: &offset, Data: []byte(data), Close: last})
		}
		f.stdinRoom = 4
		resp, err := write(0, "abcdef", true)
		require.NoError(t, err)
		require.Equal(t, [2]uint64{4, 2}, [2]uint64{resp.Offset, uint64(resp.Unwritten)})
		_, err = write(5, "f", false)
		b.requireCode(apiv1.Error_bad_request, err)

		f.stdinRoom = 100
		for try := range 3 { // the last comes after the command's end
			resp, err = write(0, "abcdef", true)
			require.NoError(t, err)
			require.EqualValues(t, 6, resp.Offset)
			if try == 1 {
				close(f.prints)
				synctest.Wait()
			}
		}
		require.Equal(t, "abcdef", string(f.stdin))
		require.True(t, f.closed)
		_, err = write(6, "g", false)
		b.requireCode(apiv1.Error_conflict, err)
	})
}

func TestAKeyIsFreeAgainOnlyIfItsCommandNeverRan(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		for key, failure := range map[string]error{"never ran": sandbox.Refused("no room"), "may have run": sandbox.Unavailable("cut short")} {
			first := b.launch(key)
			first.failure = failure
			close(first.prints)
			synctest.Wait()
			first.failure = nil
			_, err := b.readAll(key, 0)
			require.Equal(t, key == "never ran", err == nil, "%s: %v", key, err)
		}
		require.EqualValues(t, 3, b.starts.Load())
	})
}

// A client that has had its first event asks again by Attach. A 404 would be final.
func TestARefusalThatComesAfterTheStartIsKeptForOtherCalls(t *testing.T) {
	run(t, func(t *testing.T, b *bench) {
		first := b.launch("key")
		first.failure = sandbox.Refused("no room")
		close(first.prints)
		synctest.Wait()
		b.requireCode(apiv1.Error_refused, b.Attach(t.Context(), &apiv1.AttachExecRequest{Key: "key"}, func(*apiv1.ExecEvent) error { return nil }))
		_, err := b.WriteStdin(t.Context(), &apiv1.WriteStdinRequest{Key: "key", Data: []byte("input")})
		b.requireCode(apiv1.Error_refused, err)

		require.NoError(t, b.Signal(t.Context(), &apiv1.SignalExecRequest{Key: "key", Signal: sandbox.SIGKILL}))
		_, err = b.readAll("key", 0)
		require.NoError(t, err)
		require.EqualValues(t, 1, b.starts.Load(), "a kill keeps it from starting")
	})
}

func TestATimeoutIsScoredOnlyIfTheLinkKeptUp(t *testing.T) {
	for bytesPerS, scorable := range map[time.Duration]bool{outputBytesPerS / 200: false, outputBytesPerS / 2: false, outputBytesPerS: true} {
		run(t, func(t *testing.T, b *bench) {
			f := b.launch("k")
			f.reason = apiv1.Reason_timeout
			f.flood(2 * outputBytesPerS / pieceBytes)
			var exit *apiv1.ExecEvent_Exit
			require.NoError(t, b.Exec(t.Context(), request("k"), func(event *apiv1.ExecEvent) error {
				time.Sleep(pieceBytes * time.Second / bytesPerS)
				exit = event.Exit
				return nil
			}))
			require.Equal(t, scorable, sandbox.Scorable(exit.Usage), int(bytesPerS))
		})
	}
}

func atOnce(start Starter) Queue {
	return func(context.Context, *apiv1.ExecRequest) (Starter, error) { return start, nil }
}
