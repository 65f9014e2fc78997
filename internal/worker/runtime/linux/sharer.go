package linux

import (
	"cmp"
	"context"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/container"
)

// A sharer is a runtime.Sharer.
type sharer struct {
	*container.Container
	process *process
}

// Sharer implements runtime.Forkable.
func (p *process) Sharer() runtime.Sharer { return sharer{p.container, p} }

func (sh sharer) ReadFilesAndEnd(ctx context.Context, read runtime.FilesReader) error {
	p := sh.process
	s, hasEnded := &p.suspension, false
	err := s.tryFreezing(ctx, freezeTries, func(ctx context.Context, _ int) error {
		return s.whileFrozen(ctx, func() error { return sh.ReadUpper(ctx, read) }, func() {
			if _, lost := p.vouch(); lost == nil && ctx.Err() == nil {
				p.Kill()
				<-p.live.Done() // which a loss brings about sooner than the deaths
				hasEnded = context.Cause(p.live) == runtime.ErrEnded
			}
		})
	})
	if hasEnded {
		return nil
	}
	return cmp.Or(err, ctx.Err())
}
