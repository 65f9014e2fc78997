package placement

import (
	"fmt"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// arcName names what a spec's workers should have: its image, or else its template of Python.
func arcName(spec *sandbox.Spec) string {
	if spec.Image != "" || len(spec.Preload) == 0 {
		return spec.Image
	}
	return fmt.Sprintln(sandbox.TenantOf(spec.Run), spec.Root, spec.Preload)
}

// offerNearTemplate keeps the jobs of a template on few workers, since each of those must make it. Any worker can run
// them, so the search goes on as usual if this returns nil.
func (s *Search) offerNearTemplate(now time.Time, specs []*sandbox.Spec) *Offer {
	if len(specs[0].Preload) == 0 || s.HomeOnly || len(s.failed) > 0 {
		return nil
	}
	offer, _ := s.offerOnArc(now, specs, false)
	return offer
}
