package admission

// A paused sandbox gives back its CPU, and keeps the rest of its room. One that waits to resume counts as using its CPU
// already, even beyond the capacity. So it comes before every create, and no stream of small ones can starve it.

// Pause gives back a ticket's CPU, or ends its wait for that.
func (d *Desk) Pause(t *Ticket) {
	d.stopAwaitingCPU(t)
	d.used.CPUMillis -= t.shape.CPUMillis
	t.use.addPaused(t.shape.CPUMillis)
	t.pausedCPU, t.shape.CPUMillis = t.pausedCPU+t.shape.CPUMillis, 0
}

// Resume reports whether a ticket has its CPU again. If not it waits, and Resume must be called again when room has been freed.
func (d *Desk) Resume(t *Ticket) bool {
	if t.pausedCPU > 0 {
		d.used.CPUMillis, d.awaitedCPU = d.used.CPUMillis+t.pausedCPU, d.awaitedCPU+t.pausedCPU
		t.shape.CPUMillis, t.pausedCPU, t.awaitsCPU = t.pausedCPU, 0, true
	}
	if d.used.CPUMillis-d.awaitedCPU+t.shape.CPUMillis <= d.cfg.Capacity.CPUMillis {
		d.stopAwaitingCPU(t)
	}
	return !t.awaitsCPU
}

// AnyAwaitsCPU reports whether some ticket is waiting to resume.
func (d *Desk) AnyAwaitsCPU() bool { return d.awaitedCPU > 0 }

func (d *Desk) stopAwaitingCPU(t *Ticket) {
	if t.awaitsCPU {
		t.use.addPaused(-t.shape.CPUMillis)
		d.awaitedCPU, t.awaitsCPU = d.awaitedCPU-t.shape.CPUMillis, false
	}
}
