package admission

// A paused sandbox gives back its CPU, and keeps the rest of its room. One that waits to resume counts as using its CPU
// already, even beyond the capacity. So it comes before every create, and no stream of small ones can starve it.

// Pause gives back a ticket's CPU, or ends its wait for that.
func (d *Desk) Pause(t *Ticket) {
	d.setAwaitsCPU(t, false)
	d.setRaise(t, t.raise.millis, lowered)
	d.used.CPUMillis, d.promised.CPUMillis = d.used.CPUMillis-t.shape.CPUMillis, d.promised.CPUMillis-t.needs.CPUMillis
	t.use.addPaused(t.shape.CPUMillis)
	t.pausedCPU, t.shape.CPUMillis = t.pausedCPU+t.shape.CPUMillis, 0
	t.pausedHostCPU, t.needs.CPUMillis = t.pausedHostCPU+t.needs.CPUMillis, 0
	d.cfg.Host.promise(d.promised)
}

// Resume reports whether a ticket has its CPU again. If not it waits, and Resume must be called again when room has been freed,
// here or by another worker of the host.
func (d *Desk) Resume(c Conditions, t *Ticket) bool {
	hasFloor := d.resumeFloor(c, t)
	if !hasFloor || !t.raise.isWanted {
		return hasFloor
	}
	d.Raise(t, true)
	return !t.AwaitsRaise() || d.raises.queue[0] == t && d.tryToGrant(c, t)
}

func (d *Desk) resumeFloor(c Conditions, t *Ticket) bool {
	if t.pausedCPU > 0 {
		t.use.addPaused(-t.pausedCPU)
		d.used.CPUMillis, d.promised.CPUMillis = d.used.CPUMillis+t.pausedCPU, d.promised.CPUMillis+t.pausedHostCPU
		t.shape.CPUMillis, t.needs.CPUMillis, t.pausedCPU, t.pausedHostCPU = t.pausedCPU, t.pausedHostCPU, 0, 0
		d.cfg.Host.promise(d.promised)
	} else if !t.awaitsCPU {
		return true
	}
	d.setAwaitsCPU(t, false) // before the look, so of two workers that want the same room at least one sees the other
	d.setAwaitsCPU(t, d.lacksCPU(c))
	return !t.awaitsCPU
}

// AnyAwaitsCPU reports whether some ticket is waiting to resume, or to be raised.
func (d *Desk) AnyAwaitsCPU() bool { return d.awaitedCPU > 0 || len(d.raises.queue) > 0 }

func (d *Desk) setAwaitsCPU(t *Ticket, awaits bool) {
	if awaits == t.awaitsCPU {
		return
	}
	change := t.shape.CPUMillis
	if !awaits {
		change = -change
	}
	t.use.addPaused(change)
	d.awaitedCPU, t.awaitsCPU = d.awaitedCPU+change, awaits
	d.cfg.Host.awaitCPU(d.awaitedCPU)
}
