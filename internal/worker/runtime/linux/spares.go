package linux

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Making a slot's cgroups, its view of a root and a network namespace takes locks of the whole host, and ten times as
// long as using old ones. So all are pooled, and some are made ahead.

// What an init is for, as in helper/src/init.c.
const (
	forSandbox = iota
	forNetwork
	forSpare
	forView
)

// By default a worker of the usual size has all of its slots before it joins: on a host with thousands
// they cannot be made as fast as a run is launched. Network namespaces cost no more there than anywhere.
const defaultSpareSlots, defaultSpareNetworks = 128, 16

// restockDelay keeps the making of spares out of the burst that has drawn on them.
const restockDelay = 200 * time.Millisecond

// DefaultSpareWait is the longest that a new worker makes spares before it joins.
const DefaultSpareWait = 5 * time.Second

func (e *enclosure) noteDrawn() { env.Wake(e.drawn) }

// stockUp makes the first spares, in an enclosure of their own, since that may outlast a lease.
// A worker that is returning has results to ship, and only checks that it can start a sandbox.
func (r *linuxRuntime) stockUp(patience time.Duration) error {
	r.releaseSuperblocks = func() {}
	if !r.returning {
		r.releaseSuperblocks = sync.OnceFunc(r.holdSuperblocks())
	} else if err := r.announceMove(); err != nil {
		return err
	}
	r.undo = append(r.undo, func() error {
		r.releaseSuperblocks()
		return nil
	})
	e, err := r.enclose(time.Now().Add(time.Hour))
	if err != nil {
		return err
	}
	e.isForSpares = true
	err = e.trySandbox()
	if err == nil && !r.returning {
		// The kernel's locks decide how long this takes, so a worker joins with what it has by then, and makes the rest in its turn.
		ctx, cancel := context.WithTimeout(e.broken, patience)
		defer cancel()
		e.restock(ctx)
		e.makeViews(ctx)
		for ctx.Err() == nil && e.addSpareInit() {
			r.stocked = e
		}
		r.returning = ctx.Err() != nil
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
	e.slots.forget()
	return nil
}

// keepSpares runs until the spawner dies.
func (e *enclosure) keepSpares() {
	e.catchUp()
	for {
		e.restock(e.broken)
		select {
		case <-e.drawn:
			e.releaseSuperblocks()
		case <-e.broken.Done():
			return
		}
		if !ctxtime.Sleep(e.broken, restockDelay) {
			return
		}
	}
}

func (e *enclosure) restock(ctx context.Context) {
	for e.slots.lacksSpares(e.spareSlots) && e.inSpareTime(ctx, e.slots.addSpare) {
	}
	for !e.lean && e.networks.count() < min(e.spareNetworks, e.slots.withoutInit()) && e.inSpareTime(ctx, e.addNetwork) {
	}
}

// inSpareTime makes one spare, and reports whether it has. The kernel serves its locks in order, so a start would wait behind every
// worker that is making spares, at each of its steps. So only a few do at once, and they give way to starts that are late.
func (e *enclosure) inSpareTime(ctx context.Context, add func() bool) bool {
	if e.host.Lagging(time.Now()) {
		ctxtime.Sleep(ctx, restockDelay)
	}
	if ctx.Err() != nil || e.fenced() {
		return false
	}
	defer e.stockGate.leave(e.stockGate.enterAmong(sparePasses, imagePassTime))
	return add()
}

func (e *enclosure) addNetwork() bool {
	network := e.makeNetwork()
	e.networks.give(network, nil)
	return network != nil
}

func (e *enclosure) makeNetwork() *os.File {
	q := newRequest()
	q.number(forNetwork)
	q.file(nil)
	return e.askInit(q).file
}

// askInit has an init make a spare. If that fails, the answer has no file, and a start will say why.
func (e *enclosure) askInit(q *request) frame {
	init, err := e.spawner.branch(orderBranch, 0)
	if err != nil {
		return frame{}
	}
	defer init.Close()
	answer, err := init.call(q)
	e.forks.excuse(err)
	return answer
}

// makeViews makes a view for each of --spare-slots. The named roots, if any, share them equally, each in the slots that are taken first.
// It lets one host launch 3,000 a second and not 2,000. It is off by default, since thousands of idle views make any worker that
// stops hold up its neighbours' starts. Set that flag on a host that launches thousands at once. See journal/cost-of-right-answers.md.
func (e *enclosure) makeViews(ctx context.Context) {
	if e.roots[""].view == nil || e.lean || e.keepsInits(e.roots[""]) { // a spare init makes its own
		return
	}
	roots := maps.Clone(e.roots)
	if len(roots) > 1 { // an operator who names roots means to use them
		delete(roots, "")
	}
	for number := range min(e.views.ahead/len(roots), e.slots.freeCount()) {
		if ctx.Err() != nil {
			return
		}
		for _, root := range roots {
			key, q := viewKey{root, e.slots.cgroups.child(number).slotName()}, newRequest()
			q.number(forView)
			q.number(int64(root.number))
			q.text(key.slot)
			q.view(keptView{})
			answer := e.askInit(q)
			if answer.file == nil {
				return
			}
			e.views.keep(key, keptView{namespace: answer.file, madeNs: answer.value})
		}
	}
}
