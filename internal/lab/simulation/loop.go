package simulation

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/lab/simulation/timeline"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/topology"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
)

// A loop runs events in order of time. Tasks are coroutines, so only one thing ever runs at once.
type loop struct {
	now         time.Duration
	timeline    timeline.Timeline
	running     *task
	tasks, idle []*task
}

func (l *loop) schedule(after time.Duration, run func()) { l.timeline.Add(l.now+after, run) }

func (l *loop) runUntil(end time.Duration, stop func() bool) { l.timeline.Run(&l.now, end, stop) }

// maxDrift is how much faster or slower than true time a machine's clock may run.
const maxDrift = 0.02

// A machine has a clock of its own, and runs one process at a time.
type machine struct {
	*world
	name, address string
	zero          time.Time
	speed         float64
	pausedUntil   time.Duration
	process       *process // nil while it is down
	main          func(*process)
	disk          *waltest.Disk
}

func (w *world) addMachine(name string, main func(*process)) *machine {
	m := &machine{
		world: w, name: name, address: name + ":1", main: main, disk: waltest.NewDisk(w.random.Uint64()),
		zero: time.Unix(w.random.Int64N(1e9), 0), speed: 1 + maxDrift*(2*w.random.Float64()-1),
	}
	w.machines, w.network.addresses[m.address] = append(w.machines, m), m
	return m
}

func (m *machine) clock() time.Time { return m.zero.Add(time.Duration(float64(m.now) * m.speed)) }

// trueTime is the inverse of clock.
func (m *machine) trueTime(t time.Time) time.Duration {
	return time.Duration(float64(t.Sub(m.zero)) / m.speed)
}

func (m *machine) start() {
	if m.process == nil {
		p := &process{machine: m}
		p.node = rpc.Network{Simulator: p}
		p.env, p.ledgers = p.node.Env(), ledgerclient.NewDirectory(p.node, topology.NewNewest(m.ledgerAddresses, m.addedCells))
		m.process = p
		p.Go(func() { m.main(p) })
	}
}

func (m *machine) awake() bool { return m.process != nil && m.now >= m.pausedUntil }

// A process is one run of a machine's program. It is the rpc.Simulator of the production code in it.
type process struct {
	*machine
	node    rpc.Network
	env     env.Env
	ledgers *ledgerclient.Directory
	// serves is what calls to it reach, once it is listening.
	serves  any
	waiting []*task
	stirred bool // something has happened that a waiting task may be waiting for
}

func (p *process) alive() bool { return p.machine.process == p }

// after runs a function unless the process dies first, and then every task that can go on. A pause holds
// it up, and what was held up then runs in any order.
func (p *process) after(d time.Duration, run func()) {
	p.afterQuietly(d, func() {
		run()
		p.stirred = true
	})
}

// afterQuietly is after for frequent events that seldom let a task go on. When one does, it must set stirred.
func (p *process) afterQuietly(d time.Duration, run func()) {
	p.schedule(d, func() {
		switch {
		case !p.alive():
		case !p.awake():
			p.afterQuietly(p.pausedUntil-p.now+p.between(0, time.Millisecond), run)
		default:
			run()
			p.runReady()
		}
	})
}

func (p *process) runReady() {
	for p.stirred {
		p.stirred = false
		for i := 0; i < len(p.waiting) && p.alive(); {
			t := p.waiting[i]
			if !t.ready() {
				i++
				continue
			}
			p.waiting = slices.Delete(p.waiting, i, i+1)
			p.resume(t)
			p.stirred = true
		}
	}
}

func (p *process) Now() time.Time { return p.clock() }

func (p *process) Uint64() uint64 { return p.random.Uint64() }

// trueDuration is never less than d on the machine's clock.
func (m *machine) trueDuration(d time.Duration) time.Duration {
	return time.Duration(float64(max(d, 0))/m.speed) + 2*time.Nanosecond
}

func (p *process) After(d time.Duration, f func()) (stop func() bool) {
	p.afterQuietly(p.trueDuration(d), func() {
		if due := f; due != nil {
			f, p.stirred = nil, true
			due()
		}
	})
	return func() bool {
		pending := f != nil
		f = nil
		return pending
	}
}

func (p *process) Go(f func()) {
	p.afterQuietly(0, func() {
		t := p.idleTask()
		t.run, p.stirred = f, true
		p.resume(t)
	})
}

func (p *process) Await(ready func() bool) {
	if !ready() {
		t := p.running
		t.ready, p.waiting = ready, append(p.waiting, t)
		t.suspend()
	}
}

// await is Await for at most so much true time, and reports false if that ran out first.
func (p *process) await(timeout time.Duration, done func() bool) bool {
	deadline := p.now + timeout
	p.after(max(timeout, 0), func() {})
	p.Await(func() bool { return done() || p.now >= deadline })
	return done()
}

func (p *process) sleep(d time.Duration) { p.await(d, func() bool { return false }) }

// forever is the context of what ends only with its process.
var forever = context.Background()

// A task is a goroutine of a process. It runs until it waits, and is used again once it has returned.
type task struct {
	run   func()
	ready func() bool
	next  func() (struct{}, bool)
	yield func(struct{}) bool
	stop  func()
}

var errStopped = errors.New("the simulation is over")

func (l *loop) idleTask() *task {
	if n := len(l.idle); n > 0 {
		t := l.idle[n-1]
		l.idle = l.idle[:n-1]
		return t
	}
	t := new(task)
	t.next, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if r := recover(); r != nil && r != errStopped {
				panic(fmt.Sprintf("%v\n%s", r, debug.Stack()))
			}
		}()
		t.yield = yield
		for {
			t.run()
			l.idle = append(l.idle, t)
			t.suspend()
		}
	})
	l.tasks = append(l.tasks, t)
	return t
}

func (l *loop) resume(t *task) {
	l.running = t
	t.next()
	l.running = nil
}

func (t *task) suspend() {
	if !t.yield(struct{}{}) {
		panic(errStopped)
	}
}

func (l *loop) stopTasks() {
	for _, t := range l.tasks {
		l.running = t // what it has deferred may wait
		t.stop()
	}
}
