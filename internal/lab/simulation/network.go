package simulation

import "time"

// maxDelay is the longest that a message can be on its way.
const maxDelay = 15 * time.Second

type network struct {
	addresses map[string]*machine
	cutUntil  map[[2]*machine]time.Duration // from one machine to another
	// Until noisyUntil, this share of messages is lost, as many are sent twice, and as many are late.
	noise      float64
	noisyUntil time.Duration
}

func newNetwork() network {
	return network{addresses: map[string]*machine{}, cutUntil: map[[2]*machine]time.Duration{}}
}

func (w *world) cut(from, to *machine) bool { return w.now < w.network.cutUntil[[2]*machine{from, to}] }

func (w *world) unlucky() bool { return w.now < w.network.noisyUntil && w.chance(w.network.noise) }

// send delivers a message once, as a rule. One that meets a short cut may be held up, as by TCP.
func (p *process) send(to *process, deliver func()) {
	if to == nil || p.unlucky() {
		return
	}
	held := max(0, p.network.cutUntil[[2]*machine{p.machine, to.machine}]-p.now)
	if held > 0 && (held > maxDelay || p.chance(0.7)) {
		return
	}
	for again := true; again; again = p.unlucky() {
		delay := held + p.between(100*time.Microsecond, 3*time.Millisecond)
		if p.unlucky() {
			delay = max(delay, p.upTo(maxDelay))
		}
		to.after(delay, deliver)
	}
}

// ask runs serve on the S at an address, and gives the first reply to answered. Then it wakes the
// task that asked. A nil reply is an error.
func ask[S, Reply any](p *process, address string, serve func(S) *Reply, answered func(*Reply)) {
	caller, first, to := p.running, true, p.network.addresses[address].process
	p.send(to, func() {
		to.spawn(func() {
			var reply *Reply
			if server, ok := to.serves.(S); ok {
				reply = serve(server)
			}
			to.send(p, func() {
				if first {
					first = false
					answered(reply)
					caller.wake(0)
				}
			})
		})
	})
}

// call is ask, and waits for the reply.
func call[S, Reply any](p *process, address string, timeout time.Duration, serve func(S) *Reply) (reply *Reply) {
	done := false
	ask(p, address, serve, func(r *Reply) { reply, done = r, true })
	p.await(timeout, func() bool { return done })
	return reply
}

// callLedger asks one replica after another, without giving up on those it has asked.
func callLedger[Reply any](p *process, cell uint32, timeout time.Duration, serve func(*replica) *Reply) (reply *Reply) {
	const patience = 300 * time.Millisecond
	machines := p.cells[cell].machines
	for i, deadline := p.random.IntN(len(machines)), p.now+timeout; reply == nil && p.now < deadline; i++ {
		ask(p, machines[i%len(machines)].address, serve, func(r *Reply) {
			if reply == nil {
				reply = r
			}
		})
		p.await(min(patience, deadline-p.now), func() bool { return reply != nil })
	}
	return reply
}
