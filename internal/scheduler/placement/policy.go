package placement

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// A Policy switches between ways of placing, so that they can be compared. It is a flag's value.
type Policy struct {
	Choose string // emptiest or weighted, unless BestOf is set
	BestOf int
	Offers string // single, whole (all the room in view), or empty for the room that is sure
	NoKeep bool   // keep no room for large shapes
}

func (p *Policy) Type() string   { return "policy" }
func (p *Policy) String() string { return "" }

// Set parses a name such as best-of-4+single.
func (p *Policy) Set(name string) error {
	for word := range strings.SplitSeq(name, "+") {
		switch word {
		case "emptiest", "weighted":
			p.Choose = word
		case "random":
			p.BestOf = 1
		case "single", "whole":
			p.Offers = word
		case "nokeep":
			p.NoKeep = true
		default:
			if _, err := fmt.Sscanf(word, "best-of-%d", &p.BestOf); err != nil || p.BestOf < 1 {
				return fmt.Errorf("there is no policy %q", word)
			}
		}
	}
	return nil
}

func (p Policy) limit(d *doubt, room sandbox.Resources) sandbox.Resources {
	switch p.Offers {
	case "single":
		return sandbox.Resources{}
	case "whole":
		return room
	}
	return d.sure(room)
}

func (p Policy) draw(workers []*worker, holds func(*worker) int64) (best *worker) {
	if p.Choose == "emptiest" {
		return emptiest(workers, holds)
	}
	if p.BestOf == 0 {
		return draw(workers, holds)
	}
	var most int64
	for w, room := range sample(p.BestOf, workers, holds) {
		if room > most {
			best, most = w, room
		}
	}
	return best
}

// emptiest picks among the emptiest sixtieth, as 500 is of 30,000.
func emptiest(workers []*worker, holds func(*worker) int64) *worker {
	var ranked []hole
	for _, w := range workers {
		if n := holds(w); n > 0 {
			ranked = append(ranked, hole{w, float64(n)})
		}
	}
	if len(ranked) == 0 {
		return nil
	}
	slices.SortFunc(ranked, func(a, b hole) int { return cmp.Or(cmp.Compare(b.shapes, a.shapes), a.worker.index-b.worker.index) })
	return ranked[rand.N(min(len(ranked), max(1, len(workers)/60)))].worker
}
