package admission

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// freedOver is about how long room that has come free counts towards its class's rate.
const freedOver = 1500 * time.Millisecond

// A use is what one class holds of this worker, and how fast it gives that back.
type use struct {
	held        sandbox.Resources
	resultBytes int64
	pausedCPU   int64 // of those that are paused or waiting to resume, and of raises that are not granted
	// freed is since the last report.
	freed, freedPerKs sandbox.Resources
}

func (d *Desk) hold(t *Ticket) {
	if d.uses[t.class] == nil {
		d.uses[t.class] = &use{}
	}
	t.use = d.uses[t.class]
	t.use.held, t.use.resultBytes = t.use.held.Plus(t.fullShape()), t.use.resultBytes+t.resultBytes
	t.use.addPaused(t.raise.millis)
}

// release takes a nil use, of a ticket that never started.
func (u *use) release(t *Ticket) {
	if u != nil {
		u.pausedCPU -= t.pausedCPU
		shape := t.fullShape()
		u.held, u.freed, u.resultBytes = u.held.Minus(shape), u.freed.Plus(shape), u.resultBytes-t.resultBytes
	}
}

func (u *use) addPaused(cpuMillis int64) {
	if u != nil {
		u.pausedCPU += cpuMillis
	}
}

// Uses is for a publish. A rate falls by as much as it has counted for since the last, so that each exit counts once in all,
// however unevenly publishes come.
func (d *Desk) Uses(now time.Time) []*nodev1.Use {
	kept := max(0, freedOver-now.Sub(d.usesAt)).Milliseconds()
	d.usesAt = now
	rate := func(oldPerKs, freed int64) int64 { return (oldPerKs*kept + freed*1e6) / freedOver.Milliseconds() }
	all := sandbox.Uses{}
	for class, u := range d.uses {
		old := u.freedPerKs
		u.freedPerKs = sandbox.Resources{Slots: rate(old.Slots, u.freed.Slots), CPUMillis: rate(old.CPUMillis, u.freed.CPUMillis), MemoryMiB: rate(old.MemoryMiB, u.freed.MemoryMiB)}
		u.freed = sandbox.Resources{}
		if u.held.Slots+u.freedPerKs.Slots == 0 {
			delete(d.uses, class)
		} else {
			all[class] = &nodev1.Use{Tenant: class.Tenant, Priority: class.Priority, Held: u.held.Proto(), FreedPerKs: u.freedPerKs.Proto(), PausedCpuMillis: u.pausedCPU}
		}
	}
	return all.List()
}

// crowdsSpool keeps the last eighth of the spool from a tenant that has over a quarter, in results and promises of them.
func (d *Desk) crowdsSpool(c Conditions, spec *sandbox.Spec) bool {
	eighth := d.cfg.SpoolBytes / 8
	if d.cfg.SpooledBy == nil || c.SpoolBytes+d.resultBytes+int64(spec.MaxResultBytes) <= 7*eighth {
		return false
	}
	tenant := sandbox.TenantOf(spec.Run)
	own, hasTenants := d.cfg.SpooledBy(tenant)
	for class, u := range d.uses {
		if class.Tenant == tenant {
			own += u.resultBytes
		}
	}
	return hasTenants && own > 2*eighth
}
