// Package dispatch takes a scheduler's creates to workers. It does no I/O and reads no clock but its World's.
//
// create.go has a create's states, lane.go, window.go, line.go and load.go are the overload control, and offer.go talks to workers.
// When things slow down, the work for each create must not grow: whatever is done beyond one offer,
// because of slowness, takes a token from one throttle. Look-ups need none, since those that wait in a lane share a call.
package dispatch

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/placement"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A World does a Placer's I/O. No method waits, and each calls back later: never from within a call
// to the Placer, and never two at once.
type World interface {
	Now() time.Time
	// After calls back unless it is stopped first.
	After(d time.Duration, then func()) (stop func())
	// Offer calls back with each response up to the last. If the call fails or is cancelled first, it
	// calls back with none, and sent says whether the worker may have got the offer.
	// It adds this process's own waits for a CPU to a response's QueuedUs.
	Offer(home uint32, offer *placement.Offer, replied func(resp *nodev1.PlaceResponse, sent bool)) (cancel func())
	// LookUp calls back at most once for each key. A winner with no ID means that it is not bound.
	LookUp(home uint32, keys []*nodev1.Binding, found func(i int, winner *nodev1.Binding))
}

// A state is where a create stands. From any state, GiveUp answers it.
//
//	queued      its lane's window is full, or it waits for others to share an offer
//	offered     a worker has it, or two if the first is silent
//	backingOff  no worker can have it now, but one may in a moment
//	lookingUp   it has no worker, and the witnesses are asked whether its key has a sandbox already
//	answered    Winner or Error is set
type state int

const (
	queued state = iota
	offered
	backingOff
	lookingUp
	answered
)

// A Create is one request on its way to a worker.
type Create struct {
	Spec *sandbox.Spec
	Key  sandbox.Key
	// FirstAttempt says that the key has no sandbox, so it can be refused with no look-up.
	FirstAttempt bool
	// Blocked, if set, keeps the create from being offered. It is the answer, unless the key already has a sandbox.
	Blocked *apiv1.Error
	// Light says that its tenant asks for a small part of all that is coming, so it does not wait behind the others.
	Light bool
	// Done is called once, with Winner or Error set. The create is not changed after that.
	Done func()

	Winner   *nodev1.Binding
	Fresh    bool // the winner was minted for this create
	Error    *apiv1.Error
	Attempts uint32
	// FitsNone says that Error, if it is final, rests on the view's having every kind of worker.
	FitsNone bool

	state  state
	lane   *lane
	cameAt time.Time
	offers []*offer // the offers of it that are still undecided
	spared bool     // it is offered even if its lane is stuck
	// cameAlone says that its call had no other create. For hurried, see hurry.go.
	cameAlone, hurried bool
	// unknown says that an offer ended with no answer, so that worker may still start the sandbox.
	unknown bool
	// refusal is why no worker accepted it. behind is the backlog that the refusing workers reported.
	refusal string
	behind  nodev1.PlaceResponse_Behind
	// waitedForHost says that it has been in a line because a host was busy.
	waitedForHost bool
	// fetching is the refusal of a worker that will soon have its image, if there is one.
	fetching *apiv1.Error
}

// A Placer is not safe for concurrent use.
type Placer struct {
	world    World
	view     *placement.View
	homes    *nodev1.ClusterMap
	lanes    []*lane
	moving   []*Create // oldest first; their keys are between cells
	load     load
	workers  retry.Latency // the time to a worker's first response to an offer
	throttle retry.Throttle
	// sparedBytes is about what the calls hold that have spared creates.
	sparedBytes rate
}

// New returns a placer for so many cells.
func New(world World, view *placement.View, cells int) *Placer {
	p := &Placer{world: world, view: view, throttle: retry.Throttle{Reserve: retry.SharedReserve}}
	p.homes = topology.FirstHomes(cells)
	p.addLanes(cells)
	return p
}

// addLanes gives the placer one for each of so many cells.
func (p *Placer) addLanes(cells int) {
	for home := len(p.lanes); home < cells; home++ {
		p.lanes = append(p.lanes, &lane{Placer: p, home: uint32(home), lines: map[sandbox.Need]*line{}})
	}
}

// Place queues the creates of one call. Each is answered when it is decided. The caller must GiveUp on any that take too long, because a
// worker or the witnesses may stay silent.
func (p *Placer) Place(creates []*Create) {
	now := p.world.Now()
	for _, c := range creates {
		c.cameAt, c.cameAlone = now, len(creates) == 1
	}
	p.place(creates)
}

func (p *Placer) place(creates []*Create) {
	now, arrivals := p.world.Now(), 0
	var doubtful []*Create
	for _, c := range creates {
		if p.homes.IsMoving(c.Key[:]) {
			p.awaitMove(c)
			continue
		}
		c.lane = p.lanes[c.Key.Home(p.homes)]
		if c.lane.out == 0 {
			c.lane.decidedAt = now
		}
		if c.Light && !c.lane.stuck() {
			c.lane.offer(p.view.Search(c.lane.home), []*Create{c})
			continue
		}
		c.lane.queue = append(c.lane.queue, c)
		if !c.lane.stuck() { // or they would pass for a surge
			arrivals++
			c.lane.arrived.add(now, time.Second, 1)
		} else if c.lane.mayBeOnlySlow() && c.Spec.Image == "" { // an image's workers may be another cell's
			doubtful = append(doubtful, c)
		}
	}
	if len(doubtful) > 0 {
		p.spare(now, doubtful, creates)
	}
	if arrivals > 0 {
		p.load.arrive(now, arrivals)
	}
	p.advance()
}

// UsualResponse is about how long a worker takes to respond to an offer.
func (p *Placer) UsualResponse() time.Duration { return p.workers.Usual() }

// GiveUp answers those of the creates that have no answer.
func (p *Placer) GiveUp(creates []*Create) {
	for _, c := range creates {
		if c.state != answered {
			c.giveUp()
		}
	}
	p.advance()
}

func (c *Create) giveUp() {
	c.answer(nil, sandbox.Unavailable("the workers or the key's witnesses did not answer in time, and it may yet start; retry with the same key"))
}

func (p *Placer) advance() {
	for _, l := range p.lanes {
		if len(l.queue) > 0 {
			l.advance()
		}
	}
}

// enter makes every change of state.
func (c *Create) enter(next state) {
	switch {
	case c.state == answered || next == queued:
		panic("dispatch: a create went backwards")
	case c.state == queued && next != answered:
		c.lane.out++
	case c.state != queued && next == answered:
		c.lane.out--
	}
	if c.state == offered {
		c.lane.offered--
	}
	if next == offered {
		c.lane.offered++
	}
	c.state = next
}

func (c *Create) answer(winner *nodev1.Binding, err *apiv1.Error) {
	c.enter(answered)
	c.Winner, c.Error = winner, err
	for _, o := range c.offers {
		o.open[slices.Index(o.open, c)] = nil
		o.cancelIfUnwanted()
	}
	c.Done()
}

// found handles the key's winner, or nil if it has none. A live winner is the answer. Any other outcome is final only if
// no worker can still start the sandbox, since even an expired key can be free a moment later.
func (c *Create) found(winner *nodev1.Binding) {
	switch {
	case winner.GetId() != nil && !winner.Expired:
		c.answer(winner, nil)
	case len(c.offers) > 0:
		c.enter(offered)
	case c.unknown:
		c.answer(nil, sandbox.Unavailable("a worker did not answer, and may yet start it; retry with the same key"))
	case winner.GetExpired():
		c.answer(winner, nil)
	case c.Blocked != nil:
		c.answer(nil, c.Blocked.CloneVT())
	case c.refusal == "" && (c.Attempts > 1 || c.behind == nodev1.PlaceResponse_STARTS):
		// Several workers failed it, or one did and there was no token to try another. None said that it was full.
		c.answer(nil, sandbox.Unavailable("this scheduler could not reach the workers; retry with the same key, through another"))
	default:
		c.answer(nil, c.lane.comeBack(sandbox.Refused("%s", cmp.Or(c.refusal, "no worker has room"))))
	}
}

// refuse handles creates that will get no worker. A retry must find its sandbox however full the fleet is, so each key is
// first looked up, unless the create is a first attempt.
func (l *lane) refuse(creates []*Create) {
	for _, c := range creates {
		if c.state == answered || c.state == lookingUp {
			continue
		}
		c.Blocked = cmp.Or(c.Blocked, c.fetching)
		if c.Blocked == nil {
			c.Blocked = l.view.CannotRefuse(l.world.Now(), c.Spec)
			c.FitsNone = c.Blocked != nil
		}
		switch {
		case c.behind == nodev1.PlaceResponse_CLAIMS:
			c.answer(nil, l.comeBack(sandbox.Unavailable("the key's witnesses are out of reach; retry with the same key")))
		case c.FirstAttempt:
			c.found(nil)
		default:
			c.enter(lookingUp)
			l.toLookUp = append(l.toLookUp, c)
		}
	}
	l.lookUp()
}

// lookUp asks the witnesses about all the waiting keys in one call. Keys that arrive during that call share the next.
func (l *lane) lookUp() {
	if l.looking || len(l.toLookUp) == 0 {
		return
	}
	asking, left := l.toLookUp, len(l.toLookUp)
	l.toLookUp, l.looking = nil, true
	keys := make([]*nodev1.Binding, len(asking))
	for i, c := range asking {
		keys[i] = &nodev1.Binding{Key: c.Key[:]}
	}
	next := sync.OnceFunc(func() {
		l.looking = false
		l.lookUp()
	})
	l.world.After(retry.MinPatience, next) // one key that waits for a frozen ledger must not hold up the rest
	l.world.LookUp(l.home, keys, func(i int, winner *nodev1.Binding) {
		if winner.GetId() == nil {
			l.decidedAt = l.world.Now()
		} else {
			l.noteFound(l.world.Now())
		}
		if c := asking[i]; c.state == lookingUp {
			c.found(winner)
		}
		left--
		if left == 0 {
			next()
		}
		l.advance()
	})
}
