package linux

import "context"

// Halt implements runtime.Haltable.
func (p *process) Halt(ctx context.Context) error {
	p.suspension.haltedUntil.Store(&p.live)
	return p.Pause(ctx)
}

// Lose implements runtime.Haltable.
func (p *process) Lose(why error) { p.lose(why) }
