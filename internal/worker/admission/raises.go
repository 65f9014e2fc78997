package admission

import (
	"maps"
	"slices"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// A sandbox always holds its floor of CPU, which is in its ticket's shape. A raise is the rest of its full request. A raise that
// waits counts as used already, as a resume does, so it comes before every create. See journal/packing.md.

// raises are those of all of a desk's tickets. With largest for the largest of any ticket, granted or not:
//
//	counted = max(largest, granted + waiting) is a part of the desk's used CPU, and of its promise to its host.
//	awaited = counted − max(largest, granted) is a part of its awaitedCPU.
//
// So room is kept for the largest raise, and once no other is granted the first in the queue always is.
type raises struct {
	sizes            map[int64]int // how many tickets have each
	granted, waiting int64
	queue            []*Ticket
	counted, awaited int64
	drawOnHost       bool // as the needs of its sandboxes do
}

// A raise is one ticket's.
type raise struct {
	millis   int64
	stage    raiseStage
	isWanted bool // even while it is paused
	// passes is how many more may go ahead of it in the queue.
	passes int
}

// maxPasses keeps programs that wake again and again from starving the commands that have yet to start.
const maxPasses = 4

type raiseStage uint8

const (
	lowered raiseStage = iota
	queued
	raised
)

func (r *raises) largest() (millis int64) {
	for size := range maps.Keys(r.sizes) {
		millis = max(millis, size)
	}
	return millis
}

// roomFor is what one more sandbox with this raise would add to the room that is kept.
func (r *raises) roomFor(millis int64) int64 { return max(millis-r.counted, 0) }

// withCPU adds to the needs of a sandbox, unless those leave CPU out.
func (s Supplies) withCPU(millis int64) Supplies {
	if s.CPUMillis > 0 {
		s.CPUMillis += millis
	}
	return s
}

// CPURequest returns what is reserved for a ticket, or would be once it resumed, and its full request.
func (t *Ticket) CPURequest() (now, full int64) {
	floor := t.shape.CPUMillis + t.pausedCPU
	if t.raise.stage == raised {
		return floor + t.raise.millis, floor + t.raise.millis
	}
	return floor, floor + t.raise.millis
}

// AwaitsRaise reports whether a ticket is in the queue.
func (t *Ticket) AwaitsRaise() bool { return t.raise.stage == queued }

// Raise puts a ticket in the queue, unless it has its full request or is paused. GrantRaises must follow.
// One whose program is already running goes ahead of others, since that program's own timers do not wait.
func (d *Desk) Raise(t *Ticket, isRunning bool) {
	t.raise.isWanted = true
	if t.raise.stage != lowered || t.raise.millis == 0 || t.pausedCPU > 0 || t.awaitsCPU {
		return
	}
	at := len(d.raises.queue)
	for ; isRunning && at > 0 && d.raises.queue[at-1].raise.passes > 0; at-- {
		d.raises.queue[at-1].raise.passes--
	}
	if t.raise.passes = maxPasses; isRunning {
		t.raise.passes = 0
	}
	d.enqueue(t, at)
}

func (d *Desk) enqueue(t *Ticket, at int) {
	d.raises.queue = slices.Insert(d.raises.queue, at, t)
	d.setRaise(t, t.raise.millis, queued)
}

// Lower leaves a ticket its floor.
func (d *Desk) Lower(t *Ticket) {
	t.raise.isWanted = false
	d.setRaise(t, t.raise.millis, lowered)
	d.room()
}

// GrantRaises returns the tickets that it has raised, in turn. It must be called again when room has been freed, here or by
// another worker of the host.
func (d *Desk) GrantRaises(c Conditions) (granted []*Ticket) {
	for len(d.raises.queue) > 0 {
		t := d.raises.queue[0]
		if !d.tryToGrant(c, t) {
			break
		}
		granted = append(granted, t)
	}
	return granted
}

// tryToGrant takes the first of the queue.
func (d *Desk) tryToGrant(c Conditions, t *Ticket) bool {
	before := d.cpuInUse()
	d.setRaise(t, t.raise.millis, raised) // before the look, so of two workers that want the same room at least one sees the other
	if d.cpuInUse() > before && d.lacksCPU(c) {
		d.enqueue(t, 0)
	}
	return t.raise.stage == raised
}

// SetFloor takes less than the full request, of a ticket that is not paused. A higher floor is refused as a create would be.
func (d *Desk) SetFloor(c Conditions, t *Ticket, millis int64) bool {
	before, inUse := t.shape.CPUMillis, d.cpuInUse()
	jumpsQueue := millis > before && t.raise.stage != raised && len(d.raises.queue) > 0
	if !jumpsQueue {
		d.moveFloor(t, millis-before)
	}
	if d.cpuInUse() > inUse && d.lacksCPU(c) {
		d.moveFloor(t, before-millis)
	}
	return t.shape.CPUMillis == millis
}

func (d *Desk) moveFloor(t *Ticket, by int64) {
	t.shape.CPUMillis, d.used.CPUMillis = t.shape.CPUMillis+by, d.used.CPUMillis+by
	if t.needs.CPUMillis > 0 {
		t.needs.CPUMillis, d.promised.CPUMillis = t.needs.CPUMillis+by, d.promised.CPUMillis+by
	}
	d.setRaise(t, t.raise.millis-by, t.raise.stage)
}

func (d *Desk) cpuInUse() int64 { return d.used.CPUMillis - d.awaitedCPU }

// lacksCPU reports whether more is in use than the worker or its host has.
func (d *Desk) lacksCPU(c Conditions) bool {
	onHost := d.promised.CPUMillis - d.awaitedCPU + d.cfg.Host.cpuInUseByOthers(c.Now)
	return d.cpuInUse() > d.cpuCapacity() || onHost > c.Supplies.CPUMillis
}

// setRaise is the only way to change a ticket's raise. The caller adds a ticket to the queue, and this takes it out.
func (d *Desk) setRaise(t *Ticket, millis int64, stage raiseStage) {
	r := &d.raises
	if t.raise.millis == 0 && millis == 0 {
		return
	}
	if t.raise.stage == queued && stage != queued {
		r.queue = slices.DeleteFunc(r.queue, func(other *Ticket) bool { return other == t })
	}
	r.count(t, -1)
	t.raise.millis, t.raise.stage = millis, stage
	r.count(t, 1)

	largest := r.largest()
	counted := max(largest, r.granted+r.waiting)
	awaited := counted - max(largest, r.granted)
	if r.drawOnHost = r.drawOnHost || t.needs.CPUMillis > 0; r.drawOnHost {
		d.promised.CPUMillis += counted - r.counted
	}
	d.used.CPUMillis, d.awaitedCPU = d.used.CPUMillis+counted-r.counted, d.awaitedCPU+awaited-r.awaited
	r.counted, r.awaited = counted, awaited
	d.cfg.Host.promise(d.promised)
	d.cfg.Host.awaitCPU(d.awaitedCPU)
}

// count adds a ticket's raise to the sums, or with -1 takes it out.
func (r *raises) count(t *Ticket, sign int64) {
	millis := t.raise.millis
	if millis == 0 {
		return
	}
	if r.sizes == nil {
		r.sizes = map[int64]int{}
	}
	if r.sizes[millis] += int(sign); r.sizes[millis] == 0 {
		delete(r.sizes, millis)
	}
	switch t.raise.stage {
	case raised:
		r.granted += sign * millis
		return
	case queued:
		r.waiting += sign * millis
	}
	t.use.addPaused(sign * millis)
}

// fullShape is what a ticket counts for against its tenant, so that neither a raise nor a resume can take that past its cap.
func (t *Ticket) fullShape() sandbox.Resources {
	return t.shape.Plus(sandbox.Resources{CPUMillis: t.pausedCPU + t.raise.millis})
}
