// Package admission is a worker's account of its room and its starts: what to accept, and what becomes
// of it. It does no I/O and reads no clock.
//
// A spec is admitted with a ticket, which holds its room. The ticket's key is then decided, and if it
// has won, the sandbox is started. However it ends, the ticket is released.
package admission

import (
	"cmp"
	"errors"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/worker/lease"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// stuckAfter is how long one of a worker's own starts may wait before it refuses even as a last resort.
const stuckAfter = time.Second

// Config is what does not change in a worker's life.
type Config struct {
	Cell uint32
	sandbox.Kind
	// SpoolBytes bounds unshipped results, together with the most that live sandboxes could return.
	SpoolBytes int64
	// SpooledBy, if set, returns a tenant's part of the unshipped results, and whether the cluster has tenants.
	SpooledBy func(tenant string) (bytes int64, hasTenants bool)
	// ScratchMiB, if not 0, bounds the sum of their scratch disks in place of Supplies.DiskMiB.
	ScratchMiB int64
	// Needs returns the most that a sandbox can draw. If it is nil, that is nothing.
	Needs func(*sandbox.Spec) Supplies
	Host  Host
	// Generations may be nil.
	Generations Generations
}

// Conditions are how the rest of the worker stands at one moment.
type Conditions struct {
	Now            time.Time
	Lease          *lease.Lease // nil between incarnations
	Incarnation    uint32
	Draining       bool
	RuntimeUnready bool
	DiskFailing    bool
	StartsFailing  bool
	SpoolBytes     int64
	RemovedTenants map[string]bool
	Supplies       Supplies // for all its sandboxes together
	// ExitWait is how long the oldest exit has waited for its turn to be recorded.
	ExitWait time.Duration
	// HostStalled says that the runtime did not respond within Patience.
	HostStalled bool
	// OfferWait is how long the offer which is being admitted has been on this host.
	OfferWait time.Duration
	// OfferAge is the longest that the offer which is being admitted can have been on its way.
	OfferAge time.Duration
	// UseImage is the last check of the spec at an index, if that has an image. It succeeds if the image is ready.
	UseImage func(index int) error
}

// A Desk admits sandboxes to one worker. It is not safe for concurrent use.
type Desk struct {
	cfg         Config
	used        sandbox.Resources
	undecided   sandbox.Resources // a part of used
	awaitedCPU  int64             // likewise; see pause.go
	raises      raises
	resultBytes int64
	promised    Supplies
	borrowedMiB int64     // a part of promised; see loans.go
	starting    []*Ticket // in the order that they won; the first has yet to start
	wanted      wanted
	lacked      lack
	uses        map[sandbox.Class]*use
	usesAt      time.Time
	families    families
}

// A Ticket holds one sandbox's room until its result is recorded, so those that are starting or
// dying count against capacity.
type Ticket struct {
	ID    sandbox.ID
	WonAt time.Time // zero while its key is undecided
	// Void says that it holds no room, and that its sandbox is to end as killed without being started.
	Void bool

	lease         *lease.Lease
	decideBy      time.Time
	shape         sandbox.Resources
	pausedCPU     int64 // what it has given back of its shape
	pausedHostCPU int64 // and of its needs
	awaitsCPU     bool
	raise         raise
	class         sandbox.Class
	use           *use   // nil unless it has won
	snapshot      string // empty unless it is a fork
	resultBytes   int64
	needs         Supplies
	admittedAt    time.Time
	waitsSince    time.Time // as its host counts it; zero unless it is starting
}

// New returns the desk of an empty worker.
func New(cfg Config) *Desk {
	return &Desk{cfg: cfg, wanted: wanted{}, uses: map[sandbox.Class]*use{}, families: families{}}
}

// Admit checks and reserves in one step. Each spec gets a ticket, or else nil and a refusal in the
// response. claimsStuck says that no witness of the specs' home cell is answering.
func (d *Desk) Admit(c Conditions, req *nodev1.PlaceRequest, claimsStuck bool) ([]*Ticket, *nodev1.PlaceResponse) {
	tickets := make([]*Ticket, len(req.Specs))
	resp := &nodev1.PlaceResponse{Placements: make([]*nodev1.Placement, len(req.Specs)), HostWaitUs: uint32(c.OfferWait.Microseconds())}
	closed, others := d.ClosedBecause(c), d.undecided
	d.cfg.Host.noteOffer(c.Now, c.OfferWait)
	starts, late := d.cfg.Host.Allows(c.Now, req.Overdue)
	switch waited := d.longestWait(c.Now); {
	case closed != "":
	case claimsStuck: // more would only tie up more room
		closed, resp.Behind = "its claims are stuck", nodev1.PlaceResponse_CLAIMS
	case req.Void:
	case c.ExitWait > lateAfter: // even as a last resort, since every start will be one more exit
		closed, resp.Behind = "its exits are late", nodev1.PlaceResponse_STARTS
	case c.HostStalled:
		closed, resp.Behind = "its host is stalled", nodev1.PlaceResponse_STARTS
	case late || waited > lateAfter:
		resp.Behind = nodev1.PlaceResponse_STARTS
		if !req.LastResort || waited > stuckAfter && !(req.Overdue && waited < 2*stuckAfter && d.cfg.Host.isBrisk(d.cfg.Host.count(c.Now))) {
			closed = "its starts are late"
		}
	}

	for i, spec := range req.Specs {
		shape, shortage := sandbox.Shape(spec), ""
		kept := d.raises.roomFor(sandbox.RaiseMillis(spec))
		if closed == "" && !req.Void {
			shortage = d.shortage(c, d.needs(spec).withCPU(kept))
		}
		if !req.Void {
			d.wanted.note(shape, d.cfg.Capacity, c.Now)
		}
		refusal, lacks := closed, d.cfg.Lacks(sandbox.NeedOf(spec))
		var fetching *apiv1.Error
		switch free := d.roomFor(shape).Minus(sandbox.Resources{CPUMillis: kept}); {
		case closed != "":
		case req.Void:
			tickets[i] = newTicket(c, d.cfg.Cell)
			tickets[i].Void = true
		case c.RemovedTenants[sandbox.TenantOf(spec.Run)]:
			refusal = "the tenant has been removed"
		case lacks != "":
			refusal = lacks
		case !free.Fits(shape):
			refusal = "it is full"
			if free.Plus(others).Fits(shape) {
				resp.Behind = cmp.Or(resp.Behind, nodev1.PlaceResponse_DECISIONS)
			}
		case c.SpoolBytes+d.resultBytes+int64(spec.MaxResultBytes) > d.cfg.SpoolBytes || d.crowdsSpool(c, spec):
			refusal = spoolIsFull
		case shortage != "":
			refusal = shortage
		case d.crowdsScratch(shape, d.needs(spec).DiskMiB):
			refusal = scratchIsFull
		case d.families.refuse(c.Now, spec, req.MostSiblings):
			refusal = sandbox.TooManySiblings
		case starts <= 0:
			refusal, resp.Behind = "its host has too many starts waiting", nodev1.PlaceResponse_STARTS
		default:
			if err := c.useImage(i, spec); err != nil {
				refusal, fetching = ImageRefusal+err.Error(), onItsWay(err)
				break
			}
			tickets[i], starts = d.reserve(c, spec), starts-shape.Slots
		}
		if supplyOf[refusal] != apiv1.Supply_supply_unspecified {
			d.lacked = lack{c.Now.Add(shortageShownFor), d.needs(spec), int64(spec.MaxResultBytes)}
		}
		resp.Placements[i] = &nodev1.Placement{Refusal: refusal, FetchingImage: fetching}
	}
	d.cfg.Host.promise(d.promised)
	d.room()
	return tickets, resp
}

// Patience is how long an offer may wait for the runtime to respond, which it must before the offer is admitted.
func Patience(req *nodev1.PlaceRequest) time.Duration {
	if req.LastResort {
		return stuckAfter
	}
	return lateAfter
}

// ImageRefusal begins each refusal for want of an image.
const ImageRefusal = "it lacks the image: "

func onItsWay(err error) *apiv1.Error {
	if e, ok := errors.AsType[*apiv1.Error](err); ok && e.Image != nil {
		return e
	}
	return nil
}

func (c Conditions) useImage(index int, spec *sandbox.Spec) error {
	if spec.Image == "" {
		return nil
	}
	return c.UseImage(index)
}

// ClosedBecause says why the worker accepts nothing at all, if it does not.
func (d *Desk) ClosedBecause(c Conditions) string {
	switch {
	case c.Lease == nil || !c.Lease.Accepting(c.Now):
		return "it has no lease"
	case !c.Lease.KnowsPauses():
		return "its cell has been repaired, and has yet to learn which runs are paused"
	case c.Lease.Backlogged():
		return "its ledger is far behind with its news"
	case c.Draining:
		return "it is draining"
	case c.RuntimeUnready:
		return "its host is still making its slots, or clearing up after a restart"
	case c.StartsFailing:
		return "its host has just failed a start"
	case c.Supplies.Exhausted != "":
		return c.Supplies.Exhausted
	case c.DiskFailing:
		return diskFails
	case c.SpoolBytes+d.resultBytes >= d.cfg.SpoolBytes:
		return spoolIsFull
	}
	return ""
}

func (d *Desk) longestWait(now time.Time) time.Duration {
	if len(d.starting) == 0 {
		return 0
	}
	return now.Sub(d.starting[0].WonAt)
}

func (d *Desk) reserve(c Conditions, spec *sandbox.Spec) *Ticket {
	shape, resultBytes, needs := sandbox.Shape(spec), int64(spec.MaxResultBytes), d.needs(spec)
	d.promised = d.promised.plus(needs)
	d.used, d.undecided, d.resultBytes = d.used.Plus(shape), d.undecided.Plus(shape), d.resultBytes+resultBytes
	t := newTicket(c, d.cfg.Cell)
	t.shape, t.resultBytes, t.needs, t.class, t.admittedAt = shape, resultBytes, needs, sandbox.ClassOf(spec), c.Now
	t.snapshot = d.families.add(spec)
	d.setRaise(t, sandbox.RaiseMillis(spec), lowered)
	d.cfg.Host.awaitDecision(c.Now, shape.Slots)
	return t
}

func newTicket(c Conditions, cell uint32) *Ticket {
	id := sandbox.ID{Cell: cell, Incarnation: c.Incarnation, Seq: c.Lease.Mint()}
	return &Ticket{ID: id, lease: c.Lease, decideBy: c.Now.Add(timing.DecideWithin - c.OfferAge)}
}

// Decide takes the winner of a ticket's key. If the answer is fresh the sandbox must be started, unless it is void, and
// this is the only way to a start. Otherwise the ticket must be released. A nil winner
// says that the worker has given up waiting.
func (d *Desk) Decide(c Conditions, t *Ticket, winner *nodev1.Binding) *nodev1.Placement {
	won := sandbox.IDOf(winner.GetId()) == t.ID
	switch {
	case winner == nil || !c.Now.Before(t.decideBy):
		// By now the key may have run elsewhere, expired and become free, so even a win must not start it.
		t.lease.Abandon(t.ID.Seq)
		return &nodev1.Placement{}
	case (winner.Expired || winner.Doubtful) && !won:
		t.lease.Abandon(t.ID.Seq) // a witness may hold it, and it can still win once the key is free
	case !won:
		t.lease.Void(t.ID.Seq)
	case c.Lease != t.lease || !c.Now.Before(t.lease.Deadline()):
		return &nodev1.Placement{} // it is fenced, and will read lost
	case t.Void:
		t.WonAt = c.Now
	default:
		t.WonAt, t.waitsSince = c.Now, c.Now
		d.undecided, d.starting = d.undecided.Minus(t.shape), append(d.starting, t)
		d.cfg.Host.awaitDecision(t.admittedAt, -t.shape.Slots)
		d.cfg.Host.Wait(c.Now, t.shape.Slots)
		d.hold(t)
	}
	return &nodev1.Placement{Fresh: won, Winner: &nodev1.Binding{Id: winner.Id, SpecHash: winner.SpecHash, Worker: winner.Worker, Expired: winner.Expired, Doubtful: winner.Doubtful}}
}

// Started is for a sandbox that now runs, or never will.
func (d *Desk) Started(now time.Time, t *Ticket, runs bool) {
	if runs && now.Sub(t.WonAt) < tick {
		d.cfg.Host.notePrompt(now)
	}
	d.cfg.Host.Wait(t.waitsSince, -t.shape.Slots)
	d.cfg.Host.done(now, now.Sub(t.WonAt))
	t.waitsSince = time.Time{}
	for len(d.starting) > 0 && d.starting[0].waitsSince.IsZero() {
		d.starting[0], d.starting = nil, d.starting[1:]
	}
}

// Release gives a ticket's room back.
func (d *Desk) Release(t *Ticket) {
	d.setAwaitsCPU(t, false)
	t.use.release(t)
	d.families.remove(t.snapshot)
	d.setRaise(t, 0, lowered)
	d.used, d.resultBytes = d.used.Minus(t.shape), d.resultBytes-t.resultBytes
	d.promised = d.promised.minus(t.needs)
	d.cfg.Host.promise(d.promised)
	d.room()
	if t.WonAt.IsZero() && !t.Void {
		d.cfg.Host.awaitDecision(t.admittedAt, -t.shape.Slots)
		d.undecided = d.undecided.Minus(t.shape)
	}
}

// Used is the room of all tickets.
func (d *Desk) Used() sandbox.Resources { return d.used }

// HasRoomFor reports whether so many more sandboxes of a ticket's shape would fit.
func (d *Desk) HasRoomFor(n int64, t *Ticket) bool {
	return d.room().Fits(sandbox.Resources{Slots: n, CPUMillis: n * t.shape.CPUMillis, MemoryMiB: n * t.shape.MemoryMiB})
}

// Reply completes a response, once its keys are decided.
func (d *Desk) Reply(c Conditions, resp *nodev1.PlaceResponse) {
	resp.Free, resp.Last = d.free(c, resp.Behind == nodev1.PlaceResponse_DECISIONS).Proto(), true
}

// Report fills in a publish. Room that is held for undecided keys counts as free, since schedulers use a digest for far
// longer than a decision takes.
func (d *Desk) Report(c Conditions, req *nodev1.PublishRequest) {
	req.Free, req.Wanted, req.ShortOf = d.free(c, true).Proto(), d.wanted.recent(c.Now), d.shortOf(c)
	d.cfg.Host.promise(d.promised) // in place of what the row's last worker left
	d.cfg.Host.awaitCPU(d.awaitedCPU)
	d.cfg.Host.renewPromises(c.Now)
	// A host forgets old starts in case their worker has died. This one has not, so count its stuck starts again.
	for _, t := range d.starting {
		if since := c.Now.Add(-stuckAfter); !t.waitsSince.IsZero() && t.waitsSince.Before(since) {
			d.cfg.Host.Wait(t.waitsSince, -t.shape.Slots)
			d.cfg.Host.Wait(since, t.shape.Slots)
			t.waitsSince = since
		}
	}
}

func (d *Desk) free(c Conditions, withUndecided bool) sandbox.Resources {
	free := d.room().Max(sandbox.Resources{})
	free.Slots = d.usableOf(c, free.Slots)
	switch {
	case d.ClosedBecause(c) != "":
		return sandbox.Resources{}
	case withUndecided:
		return free.Plus(d.undecided)
	default:
		return free
	}
}
