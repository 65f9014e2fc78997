package linux

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/rootfs"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/supplies"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// What an init is for, as in helper/src/init.c.
const (
	forSandbox = iota
	forNetwork
	forSpare
	forView
	forAbandonedScratch
	forGuest
)

// By default a worker of the usual size has all of its slots before it joins: on a host with thousands
// they cannot be made as fast as a run is launched. Network namespaces cost no more there than anywhere.
const defaultSpareSlots, defaultSpareNetworks = 128, 16

// DefaultSpareWait is the longest that a new worker makes spares before it joins.
const DefaultSpareWait = 5 * time.Second

// stockUp makes the first spares, in an enclosure of their own, since that may outlast a lease.
// A worker that is returning has results to ship, and waits only for the cgroups that it can take over at once.
func (r *linuxRuntime) stockUp(patience time.Duration) error {
	if r.returning {
		if err := r.move.Announce(r.hostDir, r.dock); err != nil {
			return err
		}
	} else if !r.lean { // whose sandboxes have none
		r.HoldSuperblocks(&r.placeholders, r.slots.Kept.ViewsAhead > 0)
	}
	r.undo = append(r.undo, func() error {
		r.placeholders.ReleaseAll()
		r.move.Close()
		return nil
	})
	e, err := r.enclose(time.Now().Add(time.Hour))
	if err != nil {
		return err
	}
	e.isForSpares = true
	err = e.trySandbox()
	if err == nil && !r.returning {
		// The kernel's locks decide how long this takes, so a worker joins with what it has by then, and offers no room until it has the rest.
		ctx, cancel := context.WithTimeout(e.Broken, patience)
		defer cancel()
		e.stocker.Fill(ctx)
		if e.slots.WithoutInit() < e.slots.FreeCount() {
			r.stocked = e
		}
	} else if err == nil && !r.move.IsGoingOn() {
		ctx, cancel := context.WithTimeout(e.Broken, min(patience, hostdir.RestockDelay))
		defer cancel()
		e.stocker.RefillSlots(ctx)
	}
	if r.stocked == nil {
		return errors.Join(err, e.Close())
	}
	e.isForSpares = false
	r.undo = append(r.undo, func() error {
		if r.stocked == nil {
			return nil
		}
		return r.stocked.Close()
	})
	return nil
}

// takeStocked gives a worker's first lease the enclosure that has its spare inits. It returns nil if there is none.
func (r *linuxRuntime) takeStocked(deadline time.Time) *enclosure {
	e := r.stocked
	r.stocked = nil
	if e != nil && e.Extend(deadline) != nil {
		_ = e.Close() // it has had no sandbox
		return nil
	}
	return e
}

// trySandbox starts one with no program, so that a worker which could start none, or set no limits, does not join.
func (e *enclosure) trySandbox() error {
	spec := &sandbox.Spec{Idle: true}
	if err := sandbox.Normalize(spec); err != nil {
		return err
	}
	gone := make(chan struct{})
	started, err := e.Start(context.Background(), sandbox.ID{}, spec, func(*apiv1.Result) {}, func() { close(gone) })
	if err != nil {
		return fmt.Errorf("start a sandbox: %w", err)
	}
	started.Kill()
	<-gone
	e.slots.Forget()
	return nil
}

// newStocker decides what the enclosure is to have ready.
func (e *enclosure) newStocker() *pool.Stocker {
	s := &pool.Stocker{
		Pool: e.slots, Fence: e.Fence, Maker: e, Wanted: e.spares, Lean: e.lean,
		Host: &e.host, Gate: e.stockGate, HostLacksMemory: &e.HostLacksMemory, Drawn: make(chan struct{}, 1),
	}
	for _, name := range slices.Sorted(maps.Keys(e.roots)) {
		if name != "" || len(e.roots) == 1 { // an operator who names roots means to use them
			s.Roots = append(s.Roots, e.roots[name])
		}
	}
	switch ahead, keepsInits := e.slots.Kept.ViewsAhead, e.keepsInits(e.roots[""]); {
	case keepsInits && e.lean:
		s.Wanted.Inits = s.Wanted.Slots
	case keepsInits:
		s.Wanted.Inits = ahead
	case e.roots[""].View != nil && !e.lean:
		s.Wanted.Views = ahead
	}
	if e.lean {
		s.Wanted.Networks = 0
	}
	return s
}

// keepStocked runs until the spawner dies.
func (e *enclosure) keepStocked() {
	e.Users.Go(func() { e.stocker.FollowForecast(e.Containers.Forecast, &e.Containers.Scratch) })
	e.Users.Go(func() {
		for ctxtime.Beat(e.Broken, pool.SweepEvery) {
			hostdir.SweepIfAsked(e.hostDir, &e.host, e.stockGate)
			e.stocker.Sweep()
		}
	})
	e.move.Finish(e.Broken)
	e.stocker.KeepFilled(e.placeholders.ReleaseAll)
}

// MakeView implements pool.Maker.
func (e *enclosure) MakeView(b *pool.Slot, root *rootfs.Root) pool.View {
	e.placeholders.Release(supplies.SuperblocksOfView)
	q := wire.NewRequest()
	q.Number(forView)
	q.Number(int64(root.Number))
	q.Text(b.Cgroups.SlotName())
	writeView(q, pool.View{})
	answer := e.askInit(q)
	return pool.View{Namespace: answer.File, MadeNs: answer.Value}
}

// MakeNetwork implements pool.Maker.
func (e *enclosure) MakeNetwork() *os.File {
	q := wire.NewRequest()
	q.Number(forNetwork)
	q.File(nil)
	return e.askInit(q).File
}

// askInit has an init make a spare. If that fails, the answer has no file, and a start will say why.
func (e *enclosure) askInit(q *wire.Request) wire.Frame {
	init, err := e.Spawner.Branch(wire.OrderBranch, 0)
	if err != nil {
		return wire.Frame{}
	}
	defer init.Close()
	answer, err := init.Call(q)
	e.forks.Excuse(err)
	return answer
}

// Ready waits for the first spare slots too. A host that is still making thousands could not start a launch in time.
func (r *linuxRuntime) Ready() bool { return !r.move.IsGoingOn() && r.slots.HasMade(r.spares.Slots) }
