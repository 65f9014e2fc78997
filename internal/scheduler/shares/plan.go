// Package shares divides a fleet among tenants. It does no I/O and reads no clock.
//
// A few times a second, every scheduler makes the same plan (plan.go) from what workers have published and what all
// schedulers have been asked for. Each then takes the part of that plan which matches its part of the asking (gate.go).
// So a create waits for no other node, and shares, caps and reserves are all soft.
package shares

import (
	"math"
	"slices"
)

const (
	// A class wants what it holds, and what it would add in horizonS if it got all that it asks for.
	horizonS = 2
	// Room that is free, or that a class is short of, is handed out over several of a digest's lags, or it would be handed out twice.
	lagsToFill, leastFillS, mostFillS = 2.5, 1, 4
	// A class that is in balance wants up to this part of the fleet as well, for its ups and downs.
	slackPart = 0.01
	// A class is not paced while it is within its share, and would add no more than this part of the fleet.
	lightPart = 0.03
	// At most this part of the fleet is left free for such classes, and as much for one that asks for room and fails to take it.
	idlePart = 0.05
)

// A claim is what one class, which is one priority of one tenant, has and wants of one resource.
type claim struct {
	class                      *class
	held, freedPerS, askedPerS float64
	// size is that of the mean sandbox that it asks for.
	size float64

	want, target float64
	short, paced bool
	// If it is paced, it may take so much a second, and save up to burst.
	perS, burst float64
}

// A stake is one tenant's claims on one resource, with the highest priority first.
type stake struct {
	share, reserve float64
	cap            float64 // infinite if it has none
	most           float64 // what it could come to hold within all of its caps
	claims         []*claim
}

func sum[T any](items []T, of func(T) float64) (total float64) {
	for _, item := range items {
		total += of(item)
	}
	return total
}

func (s *stake) held() float64 { return sum(s.claims, func(c *claim) float64 { return c.held }) }

func (s *stake) unusedReserve() float64 { return max(0, s.reserve-s.held()) }

func (s *stake) asking() float64 {
	return sum(s.claims, func(c *claim) float64 { return math.Ceil(min(c.askedPerS, 1)) })
}

func (s *stake) sumPaced(of func(*claim) float64) float64 {
	return sum(slices.DeleteFunc(slices.Clone(s.claims), func(c *claim) bool { return !c.paced }), of)
}

// A bid is for between least and most of something.
type bid struct{ share, least, most float64 }

func (b bid) at(level float64) float64 { return max(b.least, min(b.most, b.share*level)) }

// fairLevel returns how much a share of 1 gets of a total, once the bids that need less have had theirs.
func fairLevel(total float64, bids []bid) float64 {
	low, high := 0.0, max(total, 0)
	for range 48 {
		if level := (low + high) / 2; sum(bids, func(b bid) float64 { return b.at(level) }) <= total {
			low = level
		} else {
			high = level
		}
	}
	return high
}

// A plan divides one resource.
type plan struct {
	free, fillS float64
	stakes      []*stake
	// paused is the part of free that paused sandboxes take back when they resume, which passes no gate.
	paused float64

	// reserved is the part of the reserves that is not in use.
	fleet, reserved float64
}

// make fills in the claims.
func (p *plan) make() {
	p.fleet, p.reserved = p.free+sum(p.stakes, (*stake).held), sum(p.stakes, (*stake).unusedReserve)
	if p.fleet == 0 { // no cell is being heard, and creates go on without the ledgers
		p.reserved = 0
	} else if sum(p.stakes, (*stake).asking) > 1 {
		p.setTargets()
		p.setPaces()
	}
}

// mayEnterAReserve reports whether a stake's creates could take another's reserve, now or once paused sandboxes resume.
func (p *plan) mayEnterAReserve(s *stake) bool {
	return p.reserved > s.unusedReserve() || p.paused > 0 && sum(p.stakes, func(s *stake) float64 { return s.reserve }) > s.reserve
}

// margin is a part of the fleet, or more of a small one, where chance counts for more.
func (p *plan) margin(part, size float64) float64 {
	return max(part*p.fleet, 1.5*math.Sqrt(p.fleet*size))
}

// setTargets says what each claim should come to hold, and which need to be paced for that.
func (p *plan) setTargets() {
	fleet, stakes := p.fleet, p.stakes
	bids := make([]bid, len(stakes))
	for i, s := range stakes {
		for _, c := range s.claims {
			growth := max(0, c.askedPerS-c.freedPerS)*horizonS + slackPart*min(fleet, s.most)
			c.want = c.held + max(c.size, min(c.askedPerS*horizonS, growth))
		}
		bids[i] = bid{s.share, s.reserve, min(s.most, sum(s.claims, func(c *claim) float64 { return c.want }))}
		if s.asking() == 0 { // no refusal could make it hold less
			bids[i].least = max(s.reserve, s.held())
		}
	}
	level := fairLevel(fleet, bids)
	full := sum(bids, func(b bid) float64 { return max(b.least, b.most) }) > fleet
	for i, s := range stakes {
		left := bids[i].at(level)
		for _, c := range s.claims {
			c.target = min(c.want, left)
			left -= c.target
			const rounding = 1e-6
			short, light := c.want > c.target+rounding, c.want-c.held <= p.margin(lightPart, c.size)+rounding
			c.short = short
			c.paced = c.askedPerS > 0 && s.unusedReserve() == 0 && (full && (short || !light) || short && s.asking() > 1)
		}
	}
}

// pace is the rate at which something would come to hold its target. Above that it is the rate that would sustain the target,
// so that room changes hands as it comes free, and nobody stops altogether.
func (p *plan) pace(held, target, freedPerS float64) float64 {
	if held > target {
		return freedPerS * target / held
	}
	return freedPerS + (target-held)/p.fillS
}

// headroom is what is left free for the claims that are not paced.
func (p *plan) headroom() float64 {
	var wanted, largest, variance float64
	for _, s := range p.stakes {
		for _, c := range s.claims {
			if c.paced {
				variance += c.freedPerS * p.fillS * c.size // as exits come at random
			} else if s.unusedReserve() == 0 {
				wanted, largest = wanted+c.want-c.held, max(largest, c.size)
			}
		}
	}
	if wanted == 0 {
		return 0
	}
	return min(wanted+3*math.Sqrt(variance), p.margin(idlePart, largest))
}

// setPaces divides the room that comes free among the paced claims.
func (p *plan) setPaces() {
	fleet, free, stakes, kept := p.fleet, p.free-p.reserved, p.stakes, p.headroom()
	spare := free - kept
	freed := func(c *claim) float64 { return c.freedPerS }
	freedPerS := sum(stakes, func(s *stake) float64 { return s.sumPaced(freed) })
	// idle is the room that a tenant may take beyond its target, since those whose it is have left it.
	idle := func(s *stake) float64 {
		size := s.sumPaced(func(c *claim) float64 { return c.size })
		return max(0, min(spare, s.most-s.held())-max(idlePart*min(fleet, s.most), 2*size))
	}
	bids, limits := make([]bid, len(stakes)), make([]float64, len(stakes))
	for i, s := range stakes {
		held, target := s.sumPaced(func(c *claim) float64 { return c.held }), s.sumPaced(func(c *claim) float64 { return c.target })
		limits[i] = p.pace(held, target, s.sumPaced(freed)) + idle(s)/p.fillS
		bids[i] = bid{share: s.share, most: min(limits[i], s.sumPaced(func(c *claim) float64 { return c.askedPerS }))}
	}
	flow := max(0, freedPerS+spare/p.fillS)
	level := fairLevel(flow, bids)
	for i, s := range stakes {
		left := min(limits[i], s.share*level, flow)
		for _, c := range s.claims {
			// Where sandboxes end seldom, no rate is fine enough to keep the last of the headroom.
			takesTheLast := free-c.size < kept/2 && freedPerS*PlanEvery.Seconds() < kept
			if c.paced && !takesTheLast {
				c.perS = min(left, p.pace(c.held, c.target, c.freedPerS)+idle(s)/p.fillS)
				c.burst = max(c.perS*burstS, min(c.target-c.held, spare))
				// One that asks for less than its due needs no bucket, which would refuse some of its ups and downs.
				c.paced = c.short || c.askedPerS > c.perS
				left -= min(c.perS, c.askedPerS)
			}
		}
	}
}
