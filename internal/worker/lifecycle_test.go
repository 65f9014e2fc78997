package worker

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/lease"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/spool"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// slowToClear is a runtime whose sandboxes are gone only when the test says so.
type slowToClear struct {
	runtime.Runtime
	gone chan func()
}

type slowEnclosure struct {
	runtime.Enclosure
	gone chan func()
}

func (r slowToClear) Enclose(deadline time.Time) (runtime.Enclosure, error) {
	e, err := r.Runtime.Enclose(deadline)
	return slowEnclosure{e, r.gone}, err
}

func (e slowEnclosure) Start(ctx context.Context, id sandbox.ID, spec *sandbox.Spec, done func(*apiv1.Result), gone func()) (runtime.Process, error) {
	return e.Enclosure.Start(ctx, id, spec, done, func() { e.gone <- gone })
}

func TestASandboxThatHasExitedKeepsItsRoomUntilItIsGone(t *testing.T) {
	gone := make(chan func(), 1)
	worker := startWorker(t, yesLedger{}, sandbox.Resources{Slots: 1, CPUMillis: 1000, MemoryMiB: 512}, func(cfg *Config) {
		open := cfg.OpenRuntime
		cfg.OpenRuntime = func(dir string) (runtime.Runtime, error) {
			r, err := open(dir)
			return slowToClear{r, gone}, err
		}
	})
	spec := &sandbox.Spec{Command: []string{"true"}}
	require.NoError(t, sandbox.Normalize(spec))
	id := sandbox.IDOf(place(t, worker, spec).Placements[0].Winner.Id).String()
	require.Eventually(t, func() bool { // the worker forgets it when it publishes the exit
		_, err := worker.Kill(t.Context(), &apiv1.SandboxRequest{Id: id})
		return apiv1.ErrorOf(err).GetCode() == apiv1.Error_conflict
	}, time.Minute, time.Millisecond)
	require.Zero(t, place(t, worker).Free.Slots)
	(<-gone)()
	require.EqualValues(t, 1, place(t, worker).Free.Slots)
}

func TestAWorkerOutwaitsTheProcessesOfItsLastRun(t *testing.T) {
	startWorker(t, yesLedger{}, sandbox.Resources{Slots: 1, CPUMillis: 1000, MemoryMiB: 512}, func(cfg *Config) {
		open, tries := cfg.OpenRuntime, 0
		cfg.OpenRuntime = func(dir string) (runtime.Runtime, error) {
			tries++
			if tries < 3 {
				return nil, runtime.ErrStillDying
			}
			return open(dir)
		}
	})
}

// slowToStart is a runtime that starts each sandbox only once it has been killed, and then lets it finish.
type slowToStart struct {
	runtime.Runtime
	runtime.Enclosure
	began chan struct{}
}

func (r slowToStart) Close() error { return nil }

func (r slowToStart) Enclose(deadline time.Time) (_ runtime.Enclosure, err error) {
	r.Enclosure, err = r.Runtime.Enclose(deadline)
	return r, err
}

func (r slowToStart) Start(ctx context.Context, id sandbox.ID, spec *sandbox.Spec, done func(*apiv1.Result), gone func()) (runtime.Process, error) {
	close(r.began)
	<-ctx.Done()
	time.Sleep(time.Millisecond)
	ended := make(chan struct{})
	defer func() { <-ended }()
	return r.Enclosure.Start(context.Background(), id, spec, done, func() { gone(); close(ended) })
}

// exitLedger passes on the exits that are published.
type exitLedger struct {
	yesLedger
	exits chan *nodev1.Change
}

func (l exitLedger) Publish(ctx context.Context, req *nodev1.PublishRequest) (*nodev1.PublishResponse, error) {
	for _, change := range req.Changes {
		if change.State == apiv1.State_exited && len(l.exits) == 0 {
			l.exits <- change.CloneVT()
		}
	}
	return l.yesLedger.Publish(ctx, req)
}

func TestASandboxThatIsKilledAsItStartsNeverReadsCompleted(t *testing.T) {
	began, ledger := make(chan struct{}), exitLedger{exits: make(chan *nodev1.Change, 8)}
	worker := startWorker(t, ledger, sandbox.Resources{Slots: 1, CPUMillis: 1000, MemoryMiB: 512}, func(cfg *Config) {
		open := cfg.OpenRuntime
		cfg.OpenRuntime = func(dir string) (runtime.Runtime, error) {
			r, err := open(dir)
			return slowToStart{Runtime: r, began: began}, err
		}
	})
	spec := &sandbox.Spec{Command: []string{"true"}}
	require.NoError(t, sandbox.Normalize(spec))
	id := sandbox.IDOf(place(t, worker, spec).Placements[0].Winner.Id).String()
	<-began
	_, err := worker.Kill(t.Context(), &apiv1.SandboxRequest{Id: id})
	require.NoError(t, err)
	exit := <-ledger.exits
	require.Equal(t, apiv1.Reason_killed, exit.Reason)
	require.EqualValues(t, runtime.KilledExitCode, exit.ExitCode)
}

// failingHost is a runtime that cannot start the command "doomed", finds none called "absent", and loses any other that is killed.
type failingHost struct {
	runtime.Runtime
	runtime.Enclosure
}

func (r failingHost) Close() error { return nil }

func (r failingHost) Enclose(deadline time.Time) (_ runtime.Enclosure, err error) {
	r.Enclosure, err = r.Runtime.Enclose(deadline)
	return r, err
}

func (r failingHost) Start(ctx context.Context, id sandbox.ID, spec *sandbox.Spec, done func(*apiv1.Result), gone func()) (runtime.Process, error) {
	if spec.Command[0] == "doomed" {
		return nil, errors.New("fork: resource temporarily unavailable")
	}
	if spec.Command[0] == "absent" {
		return nil, runtime.ErrProgramsFault
	}
	return r.Enclosure.Start(ctx, id, spec, func(*apiv1.Result) { done(nil) }, gone)
}

// placeOnFailingHost returns a worker, and the ID of a sandbox that it has accepted.
func placeOnFailingHost(t *testing.T, command ...string) (nodev1.WorkerClient, string) {
	worker := startWorker(t, yesLedger{}, sandbox.Resources{Slots: 2, CPUMillis: 2000, MemoryMiB: 1024}, func(cfg *Config) {
		open := cfg.OpenRuntime
		cfg.OpenRuntime = func(dir string) (runtime.Runtime, error) {
			r, err := open(dir)
			return failingHost{Runtime: r}, err
		}
	})
	spec := &sandbox.Spec{Command: command}
	require.NoError(t, sandbox.Normalize(spec))
	return worker, sandbox.IDOf(place(t, worker, spec).Placements[0].Winner.Id).String()
}

func TestOnlyAStartThatTheProgramFailsHasAResult(t *testing.T) {
	for command, want := range map[string]apiv1.Error_Code{"doomed": apiv1.Error_lost, "absent": apiv1.Error_conflict} {
		began := time.Now()
		worker, id := placeOnFailingHost(t, command)
		_, err := worker.Inspect(t.Context(), &apiv1.SandboxRequest{Id: id})
		require.Equal(t, want, apiv1.ErrorOf(err).GetCode(), "%v", err)
		if free := place(t, worker).Free.Slots; time.Since(began) < restAfterFailedStart {
			require.Equal(t, command == "doomed", free == 0, "only a failure of the host closes the worker")
		}
		require.Eventually(t, func() bool { return place(t, worker).Free.Slots == 2 }, time.Minute, 10*time.Millisecond)
	}
}

func TestEveryCallSaysThatASandboxWasLost(t *testing.T) {
	worker, id := placeOnFailingHost(t, "sleep", "1000")
	box := &apiv1.SandboxRequest{Id: id}
	_, err := worker.Inspect(t.Context(), box) // which makes its table of commands
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, err = worker.Kill(t.Context(), box)
		return err != nil
	}, time.Minute, time.Millisecond)
	require.Equal(t, apiv1.Error_lost, apiv1.ErrorOf(err).GetCode(), "%v", err)
	events, err := worker.Exec(t.Context(), &apiv1.ExecRequest{Id: id, Key: "k", Command: []string{"true"}})
	require.NoError(t, err)
	_, err = events.Recv()
	require.Equal(t, apiv1.Error_lost, apiv1.ErrorOf(err).GetCode(), "%v", err)
}

func place(t *testing.T, worker nodev1.WorkerClient, specs ...*sandbox.Spec) *nodev1.PlaceResponse {
	resp, err := offer(t, worker, &nodev1.PlaceRequest{Specs: specs})
	require.NoError(t, err)
	return resp
}

// changeLedger passes on the first change that is published.
type changeLedger struct {
	yesLedger
	first chan *nodev1.Change
}

func (l changeLedger) Publish(ctx context.Context, req *nodev1.PublishRequest) (*nodev1.PublishResponse, error) {
	if len(req.Changes) > 0 {
		select {
		case l.first <- req.Changes[0].CloneVT():
		default:
		}
	}
	return l.yesLedger.Publish(ctx, req)
}

func TestASandboxWhoseStartIsSlowIsPublishedMeanwhile(t *testing.T) {
	ledger := changeLedger{first: make(chan *nodev1.Change, 1)}
	worker := startWorker(t, ledger, sandbox.Resources{Slots: 1, CPUMillis: 1000, MemoryMiB: 512}, func(cfg *Config) {
		open := cfg.OpenRuntime
		cfg.OpenRuntime = func(dir string) (runtime.Runtime, error) {
			r, err := open(dir)
			return slowToStart{Runtime: r, began: make(chan struct{})}, err
		}
	})
	spec := &sandbox.Spec{Command: []string{"true"}}
	require.NoError(t, sandbox.Normalize(spec))
	id := sandbox.IDOf(place(t, worker, spec).Placements[0].Winner.Id).String()
	defer worker.Kill(t.Context(), &apiv1.SandboxRequest{Id: id})
	select {
	case change := <-ledger.first:
		require.Equal(t, apiv1.State_accepted, change.State)
		require.Equal(t, sandbox.KeyOf(spec), sandbox.KeyFrom(change.Key))
	case <-time.After(time.Minute):
		t.Fatal("nothing was published")
	}
}

func TestASandboxThatNeverRanIsPublishedWhileItsResultWaitsForTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := waltest.NewDisk(1)
		results, err := spool.Open(disk, "/spool")
		require.NoError(t, err)
		defer results.Close()
		disk.SetFreeBytes(0)
		w, inc := &worker{desk: admission.New(admission.Config{}), spool: results}, &incarnation{lease: lease.New("a", &nodev1.JoinResponse{})}
		w.finish(inc, &box{id: sandbox.ID{Seq: inc.lease.Mint()}, run: "run", ticket: &admission.Ticket{}}, killedBeforeStart())
		time.Sleep(timing.StatusLag)
		changes := inc.lease.Next(time.Now()).Changes
		require.Len(t, changes, 1)
		require.Equal(t, apiv1.State_accepted, changes[0].State)
	})
}

// timeless is a process that can only be inspected.
type timeless struct{ runtime.Process }

func (timeless) Lifetime() (startedUs, deadlineUs int64) { return 0, 0 }
func (timeless) Network() *apiv1.Network                 { return nil }

// E2B's list has no flag for a stale sandbox, and takes the worker's word that it is live.
func TestASandboxWhoseResultWaitsForTheDiskIsNotLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := waltest.NewDisk(1)
		results, err := spool.Open(disk, "/spool")
		require.NoError(t, err)
		defer results.Close()
		disk.SetFreeBytes(0)
		b := &box{id: sandbox.ID{Incarnation: 1, Seq: 1}, ticket: &admission.Ticket{}, process: timeless{}}
		w := &worker{desk: admission.New(admission.Config{}), spool: results, current: &incarnation{number: 1, boxes: map[uint64]*box{1: b}}}
		req := &apiv1.SandboxRequest{Id: b.id.String()}
		_, err = w.Inspect(t.Context(), req)
		require.NoError(t, err)
		w.finish(w.current, b, &apiv1.Result{Reason: apiv1.Reason_completed})
		_, err = w.Inspect(t.Context(), req)
		require.Equal(t, apiv1.Error_conflict, apiv1.ErrorOf(err).GetCode())
	})
}
