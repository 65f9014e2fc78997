package admission

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// spreadPatience is how long a worker sends a snapshot's forks elsewhere. Other workers may be unable to fetch it.
// Creates that wait for them come back sooner than that, so after such a gap a later wave is spread too.
const spreadPatience = 8 * time.Second

// families count a worker's forks by their snapshot, so that schedulers can spread them.
type families map[string]*family

type family struct {
	forks int
	// These are of the latest wave of offers beyond its share.
	firstRefusedAt, lastOfferedAt time.Time
}

func (all families) refuse(now time.Time, spec *sandbox.Spec, mostSiblings uint32) bool {
	f := all[spec.Image]
	if f == nil || mostSiblings == 0 || f.forks < int(mostSiblings) {
		return false
	}
	if now.Sub(f.lastOfferedAt) > spreadPatience {
		f.firstRefusedAt = now
	}
	f.lastOfferedAt = now
	return now.Sub(f.firstRefusedAt) < spreadPatience
}

// add returns what remove must be given.
func (all families) add(spec *sandbox.Spec) (snapshot string) {
	if !sandbox.IsSnapshot(spec.Image) {
		return ""
	}
	if all[spec.Image] == nil {
		all[spec.Image] = &family{}
	}
	all[spec.Image].forks++
	return spec.Image
}

func (all families) remove(snapshot string) {
	if f := all[snapshot]; f != nil {
		if f.forks--; f.forks == 0 {
			delete(all, snapshot)
		}
	}
}
