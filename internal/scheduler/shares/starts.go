package shares

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A fleet that has room may still refuse creates: its hosts can start no more, or lack disk. No digest says how many it could take.
// So while it refuses, the gates let through a little more than it is starting, and divide that by the shares.

const (
	// The fleet is short of starts if it refuses this many for each that it starts.
	shortAt = 0.02
	// The gates then let through overAdmit times what it starts, so that they are never what limits it.
	overAdmit = 1.08
	// A tenant may have growth times what it is starting, and floorPerS more. So one whose creates all fail takes little from the others.
	growth, floorPerS = 2, 50
	startsBurstS      = 0.25
)

// The indexes of a class's tallies: creates that room allowed, those that started, and those that the fleet refused.
const allowed, begun, failed = 0, 1, 2

// divideStarts sets each class's bucket of starts.
func (g *Gate) divideStarts(now time.Time, tenants []*nodev1.Tenancy_Tenant) {
	var all amounts
	askers, flow := 0, floorPerS/2.0
	bids := make([]bid, len(tenants))
	for i, t := range tenants {
		bids[i].share = float64(t.Share)
		for priority := range g.accounts[t.Name].classes {
			if c := &g.accounts[t.Name].classes[priority]; c.isAsking() {
				all.add(c.talliesPerS, 1)
				bids[i].most, askers = bids[i].most+c.wantedStarts(), askers+1
				if c.mostlyFails() {
					flow += floorPerS
				}
			}
		}
	}
	short := askers > 1 && all[failed] > shortAt*all[begun]+1 && now.Sub(g.heardAt) < askedFor
	level := fairLevel(overAdmit*all[begun]+flow, bids)
	for _, t := range tenants {
		left := level * float64(t.Share)
		for priority := range slices.Backward(g.accounts[t.Name].classes[:]) {
			c := &g.accounts[t.Name].classes[priority]
			b, wanted := &c.starts, c.talliesPerS[allowed]
			if b.paced = short && c.isAsking() && wanted > left; b.paced {
				b.perS = left * min(1, c.ownTalliesPerS[allowed]/wanted)
				b.burst = b.perS * startsBurstS
				b.tokens = min(max(b.tokens, -1), b.burst)
				b.refusal = g.refusal(c.askedPerS(0), "the workers can start no more, and tenant %s has had its share of the starts, at this priority", sandbox.NameOfTenant(t.Name))
			}
			left = max(0, left-c.wantedStarts())
		}
	}
}

func (c *class) isAsking() bool { return c.askedPerS(0) > 0 }

func (c *class) wantedStarts() float64 {
	return min(c.talliesPerS[allowed], growth*c.talliesPerS[begun]+floorPerS)
}

func (c *class) mostlyFails() bool { return c.talliesPerS[failed] > c.talliesPerS[begun] }
