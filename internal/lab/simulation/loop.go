package simulation

import (
	"errors"
	"iter"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/simulation/timeline"
)

// A loop runs events in order of time. Tasks are coroutines, so only one thing ever runs at once.
type loop struct {
	now      time.Duration
	timeline timeline.Timeline
	running  *task
	tasks    map[*task]struct{}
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
}

func (w *world) addMachine(name string, main func(*process)) *machine {
	m := &machine{
		world: w, name: name, address: name, main: main,
		zero: time.Unix(w.random.Int64N(1e9), 0), speed: 1 + maxDrift*(2*w.random.Float64()-1),
	}
	w.machines, w.network.addresses[name] = append(w.machines, m), m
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
		m.process = p
		p.spawn(func() { m.main(p) })
	}
}

func (m *machine) awake() bool { return m.process != nil && m.now >= m.pausedUntil }

// A process is one run of a machine's program.
type process struct {
	*machine
	// serves is what calls to it reach, once it is listening.
	serves any
}

func (p *process) alive() bool { return p.machine.process == p }

// after runs a function unless the process dies first. A pause holds it up, and what was held up
// then runs in any order.
func (p *process) after(d time.Duration, run func()) {
	p.schedule(d, func() {
		switch {
		case !p.alive():
		case !p.awake():
			p.after(p.pausedUntil-p.now+p.between(0, time.Millisecond), run)
		default:
			run()
		}
	})
}

// A task is a thread of a process. It runs until it waits.
type task struct {
	process *process
	next    func() (struct{}, bool)
	yield   func(struct{}) bool
	stop    func()
}

var errStopped = errors.New("the simulation is over")

func (p *process) spawn(run func()) {
	t := &task{process: p}
	t.next, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if r := recover(); r != nil && r != errStopped {
				panic(r)
			}
		}()
		t.yield = yield
		run()
	})
	if p.tasks == nil {
		p.tasks = map[*task]struct{}{}
	}
	p.tasks[t] = struct{}{}
	t.wake(0)
}

func (t *task) wake(after time.Duration) {
	p := t.process
	p.after(after, func() {
		p.running = t
		if _, more := t.next(); !more {
			delete(p.tasks, t)
		}
	})
}

// await waits until done, which it looks at whenever the task is woken, and reports false if the
// time ran out first.
func (l *loop) await(timeout time.Duration, done func() bool) bool {
	t, deadline := l.running, l.now+timeout
	if done() {
		return true
	}
	for t.wake(timeout); !done() && l.now < deadline; {
		if !t.yield(struct{}{}) {
			panic(errStopped)
		}
	}
	return done()
}

func (l *loop) sleep(d time.Duration) { l.await(d, func() bool { return false }) }

func (l *loop) stopTasks() {
	for t := range l.tasks {
		t.stop()
	}
}

// A mutex is a lock that a task may hold while it waits.
type mutex struct{ held bool }

func (l *loop) holding(m *mutex, run func() error) error {
	for pause := time.Millisecond; m.held; pause = min(2*pause, 100*time.Millisecond) {
		l.sleep(pause)
	}
	m.held = true
	defer func() { m.held = false }()
	return run()
}
