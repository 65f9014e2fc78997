// Package simulated stands in for sandboxes with timers, so that the control plane can be tested
// at full size on a few machines. Nothing is executed: programs.go imitates a few commands.
// A live sandbox costs one timer and no goroutine.
package simulated

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/lab/payload"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// New returns a simulated runtime that claims to have the named roots. Of their directories it
// uses only the payload's, to report to its observer. Sandboxes that are killed die one after
// another, each in killTime.
func New(roots map[string]string, killTime time.Duration) runtime.Runtime {
	return simulator{roots, killTime, new(runtime.ExitQueue)}
}

// cores is how large a host each worker seems to have.
const cores = 16

type simulator struct {
	roots    map[string]string
	killTime time.Duration
	exits    *runtime.ExitQueue
}

func (simulator) Name() string { return "simulated" }

// Host is the worker's alone, since its starts share nothing.
func (simulator) Host() admission.Host {
	return admission.Host{Starts: new(admission.Starts), Cores: cores, Boot: time.Now()}
}

func (s simulator) ExitWait() time.Duration { return s.exits.LongestWait() }

func (simulator) Ready() bool { return true }

func (simulator) SpareMemoryBytes() int64 { return math.MaxInt64 }

func (simulator) BorrowFrom(runtime.Lender) {}

func (simulator) Supplies() admission.Supplies { return admission.Supplies{} }

func (simulator) DiskMiB() int64 { return 0 }

func (simulator) ShareDisk(*diskspace.Account)              {}
func (simulator) ReserveDisk(*sandbox.Spec) (func(), error) { return func() {}, nil }

func (simulator) Needs(*sandbox.Spec) admission.Supplies { return admission.Supplies{} }

func (s simulator) Roots() []string { return slices.Sorted(maps.Keys(s.roots)) }
func (simulator) Close() error      { return nil }

func (s simulator) Enclose(deadline time.Time) (runtime.Enclosure, error) {
	e := &enclosure{killTime: s.killTime, exits: s.exits, deadline: deadline, live: map[*process]struct{}{}}
	if dir, ok := s.roots[payload.Root]; ok {
		var err error
		e.stage, err = payload.OpenStage(dir)
		if err != nil {
			return nil, err
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.timer = time.AfterFunc(time.Until(deadline), e.fence)
	return e, nil
}

type enclosure struct {
	undone   sync.WaitGroup // calls of done that are still owed
	stage    *payload.Stage
	killTime time.Duration
	exits    *runtime.ExitQueue

	mu        sync.Mutex
	lastDeath time.Time // when all that have been killed will be dead
	deadline  time.Time
	timer     *time.Timer
	closed    bool
	live      map[*process]struct{}
}

// fenced goes by the clock and not by the timer, which runs late in a worker that was stopped.
// The caller holds mu.
func (e *enclosure) fenced() bool { return e.closed || !time.Now().Before(e.deadline) }

func (e *enclosure) Responds(context.Context, time.Duration) bool { return true }

func (e *enclosure) Connected() bool { return false }

func (e *enclosure) Extend(deadline time.Time) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.fenced() {
		return runtime.ErrFenced
	}
	e.deadline = deadline
	e.timer.Reset(time.Until(deadline))
	return nil
}

func (e *enclosure) Start(ctx context.Context, id sandbox.ID, spec *sandbox.Spec, done func(*apiv1.Result), gone func()) (runtime.Process, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	p := newProcess(e, id, spec, done, gone)
	plan, err := p.plan(spec.Command, spec.Stdin)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", runtime.ErrProgramsFault, err)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.fenced() {
		return nil, runtime.ErrFenced
	}
	e.live[p] = struct{}{}
	e.undone.Add(1)
	p.begin(plan)
	return p, nil
}

// fence ends every sandbox, unless the deadline has moved since the timer fired.
func (e *enclosure) fence() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.fenced() {
		for p := range e.live {
			p.timer.Reset(0)
		}
	}
}

func (e *enclosure) Close() error {
	e.mu.Lock()
	e.closed = true
	e.timer.Stop()
	e.mu.Unlock()
	e.fence()
	e.undone.Wait()
	return e.stage.Close()
}
