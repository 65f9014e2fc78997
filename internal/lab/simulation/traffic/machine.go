package traffic

import (
	"cmp"
	"math/rand/v2"
	"time"
)

// Every message costs CPU at both ends, and packets. A machine's CPU is a queue, and so is its network
// card, which drops what does not fit. TCP sends that again, so a card that is too busy gets busier.
const (
	packetsPerMessage = 2 // with its acknowledgement
	cardBuffer        = 20 * time.Millisecond
	firstResend       = 200 * time.Millisecond
)

// A queue does one piece of work at a time, as fast as all its servers together.
type queue struct {
	*world
	servers             int
	freeAt, pausedUntil time.Duration
}

func (w *world) newQueue(servers int) *queue {
	return &queue{world: w, servers: servers, freeAt: w.now, pausedUntil: w.now}
}

// book returns how soon some more work will be done.
func (q *queue) book(work time.Duration) time.Duration {
	q.freeAt = max(q.freeAt, q.now, q.pausedUntil) + q.about(work)/time.Duration(q.servers)
	return q.freeAt - q.now
}

type machine struct {
	*world
	cpu, card   *queue
	pausedUntil time.Duration // its processes are, and not its kernel
	// What it sends before lateUntil is late by lateBy.
	lateBy, lateUntil time.Duration
}

func (w *world) newMachines(n int) (machines []*machine) {
	for range n {
		m := &machine{world: w, cpu: w.newQueue(cmp.Or(w.Cores, 8)), card: w.newQueue(1), pausedUntil: w.now}
		if w.OneMachine && len(w.hosts) > 0 {
			m.cpu = w.hosts[0].cpu
		}
		if w.Hiccups > 0 {
			m.hiccupLater()
		}
		if w.machines++; w.Noisy {
			m.stopAtRandom(rand.New(rand.NewPCG(w.seed, w.machines)))
		}
		machines = append(machines, m)
	}
	return machines
}

func (m *machine) hiccupLater() {
	m.after(m.about(m.Hiccups), func() {
		m.pausedUntil = max(m.pausedUntil, m.now+m.about(hiccup))
		m.hiccupLater()
	})
}

// starve stops the machine's CPUs for three quarters of the time.
func (m *machine) starve(until time.Duration) {
	const slice = 40 * time.Millisecond
	if m.now < until {
		m.cpu.pausedUntil = m.now + m.about(slice)
		m.after(m.cpu.pausedUntil-m.now+slice/3, func() { m.starve(until) })
	}
}

// carry returns how long a message waits in the card, or false if it is dropped.
func (m *machine) carry() (time.Duration, bool) {
	if m.PacketsPerS == 0 {
		return 0, true
	}
	if m.card.freeAt-m.now > cardBuffer {
		return 0, false
	}
	return m.card.book(time.Duration(packetsPerMessage / m.PacketsPerS * float64(time.Second))), true
}

// A process is one node.
type process struct {
	*world
	machine     *machine
	pausedUntil time.Duration
	links       map[*process]*link
	// sendWait is how long its latest message waited to be sent. readWait is how long the one that it is handling waited to be read.
	sendWait, readWait time.Duration
}

// A link is a connection. Messages wait in it until it has been dialled.
type link struct {
	up      bool
	waiting []func()
}

func (m *machine) newProcess() *process {
	return &process{world: m.world, machine: m, pausedUntil: m.now, links: map[*process]*link{}}
}

// awake runs a step as soon as the process is not paused.
func (p *process) awake(step func()) {
	if until := max(p.pausedUntil, p.machine.pausedUntil); until > p.now {
		p.timeline.Add(until, func() { p.awake(step) })
	} else {
		step()
	}
}

// work runs a step once the process has had so much CPU.
func (p *process) work(cpu time.Duration, then func()) {
	p.awake(func() { p.after(p.machine.cpu.book(cpu), func() { p.awake(then) }) })
}

// After is a timer of the process's own.
func (p *process) After(d time.Duration, then func()) (stop func()) {
	p.after(d, func() {
		p.awake(func() {
			if then != nil {
				then()
			}
		})
	})
	return func() { then = nil }
}

// send carries a message about so many creates.
func (p *process) send(to *process, items int, then func()) {
	cpu := messageCPU + time.Duration(items)*itemCPU
	p.timedWork(cpu, &p.sendWait, func() {
		p.transmit(to.machine, firstResend, func() { to.timedWork(cpu, &to.readWait, then) })
	})
}

func (p *process) timedWork(cpu time.Duration, took *time.Duration, then func()) {
	began := p.now
	p.work(cpu, func() {
		*took = p.now - began
		then()
	})
}

func micros(d time.Duration) uint32 { return uint32(d.Microseconds()) }

func (p *process) transmit(to *machine, resendAfter time.Duration, arrived func()) {
	resend := func() { p.after(resendAfter, func() { p.transmit(to, 2*resendAfter, arrived) }) }
	wait, sent := p.machine.carry()
	if !sent {
		resend()
		return
	}
	if p.now < p.machine.lateUntil {
		wait += p.machine.lateBy
	}
	if p.Noisy {
		wait += p.about(wakeTime)
	}
	p.after(wait+oneWay, func() {
		if wait, received := to.carry(); !received {
			resend()
		} else if wait > 0 {
			p.after(wait, arrived)
		} else {
			arrived()
		}
	})
}

// tell is send for a message of the create path, which is counted.
func (p *process) tell(to *process, items int, then func()) {
	p.countMessage()
	p.send(to, items, then)
}

// dial takes two round trips: TCP's, and the greeting.
func (p *process) dial(to *process) *link {
	if p.links[to] == nil {
		l := &link{}
		p.links[to] = l
		roundTrip := func(then func()) { p.tell(to, 0, func() { to.tell(p, 0, then) }) }
		roundTrip(func() {
			roundTrip(func() {
				l.up = true
				for _, send := range l.waiting {
					send()
				}
				l.waiting = nil
			})
		})
	}
	return p.links[to]
}

// request is tell on a connection that may have to be dialled.
func (p *process) request(to *process, items int, then func()) {
	if l := p.dial(to); l.up {
		p.tell(to, items, then)
	} else {
		l.waiting = append(l.waiting, func() { p.tell(to, items, then) })
	}
}

// call gives then the reply, or nil if there is none in time.
func call[Resp any](from, to *process, items int, timeout time.Duration, then func(*Resp), serve func(reply func(*Resp))) {
	over := false
	end := func(resp *Resp) {
		if !over {
			over = true
			then(resp)
		}
	}
	from.After(timeout, func() { end(nil) })
	from.request(to, items, func() {
		if !over {
			serve(func(resp *Resp) { to.tell(from, items, func() { end(resp) }) })
		}
	})
}
