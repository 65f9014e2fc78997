// Package round is how a claim is carried to its witnesses and decided. It does no I/O and reads no
// clock: all that goes through a World, which is the network in production and a loop of events in
// the simulation. Package claim describes the protocol.
package round

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A World does a Claimant's I/O. No method waits. Each calls its then function once, later, and passes nil if the call
// failed or took over timing.CreateWithin. This package is not safe for concurrent use, so a World runs its callbacks one
// at a time.
type World interface {
	Now() time.Time
	After(d time.Duration, then func()) (stop func())

	// Relay adds this process's own waits for a CPU to the response's QueuedUs.
	Relay(seat *nodev1.Seat, req *nodev1.RelayRequest, then func(*nodev1.RelayResponse))
	Vote(seat *nodev1.Seat, req *nodev1.ClaimRequest, then func(*nodev1.ClaimResponse))
	Decide(cell uint32, req *nodev1.DecideRequest, then func(*nodev1.DecideResponse))
}

// A Claimant finds the winners of keys. Workers claim with it, and schedulers look up.
type Claimant struct {
	// Map may be set, before the claimant is used, to give the newest map that its node has heard, or nil.
	Map func() *nodev1.ClusterMap

	world         World
	firstCells    int
	cells         []*cell
	relays, votes retry.Latency
	throttle      retry.Throttle
}

// A cell is a claimant's state for one cell.
type cell struct {
	*Claimant
	number     uint32
	panel      *nodev1.Panel
	refreshing bool          // the ledger is being asked for the panel
	hearsay    *nodev1.Panel // a witness's, which waits for that answer
	relay      int           // the seat to ask first
	relayAt    time.Time     // when that last changed
	scout      *request      // the request that hedged last; only one at a time may
	requests   int           // the number that are undecided
	soughtAt   time.Time     // when a request last asked for a panel that covers its key
	// votedAt is when a witness last voted on one of those requests, or else when the first of them began.
	votedAt time.Time
	queued  time.Duration // as its relay last reported
	// seatSilent is set when a round gives up waiting for a vote, and cleared when a round gets every vote in time.
	// While it is set, rounds ask the ledger without waiting. On slow links they would all ask it in the end.
	seatSilent bool
	// fullAt is when a round last got every vote, and resumedAt when one last did after a gap.
	fullAt, resumedAt time.Time
}

// NewClaimant returns a claimant that knows no panels yet, in a cluster that was founded with so many cells.
func NewClaimant(world World, firstCells int) *Claimant {
	return &Claimant{
		world: world, firstCells: firstCells, throttle: retry.Throttle{Reserve: retry.LoneReserve},
		Map: func() *nodev1.ClusterMap { return nil },
	}
}

// Knows reports whether the claimant has heard that there is such a cell.
func (c *Claimant) Knows(cell uint32) bool {
	return int(cell) < max(c.firstCells, len(c.Map().GetCells()))
}

func (c *Claimant) cellOf(number uint32) *cell {
	for len(c.cells) <= int(number) {
		c.cells = append(c.cells, &cell{Claimant: c, number: uint32(len(c.cells))})
	}
	return c.cells[number]
}

// Learn takes a panel from any node. If it is of another life, the ledger is asked which is the present one.
func (c *Claimant) Learn(panel *nodev1.Panel) {
	if panel == nil || !c.Knows(panel.Cell) {
		return
	}
	if known := c.cellOf(panel.Cell); known.panel != nil && known.panel.Life != panel.Life {
		known.refresh()
	} else {
		c.LearnFromLedger(panel)
	}
}

// LearnFromLedger takes a panel from its own cell's ledger.
func (c *Claimant) LearnFromLedger(panel *nodev1.Panel) {
	if !c.Knows(panel.GetCell()) || !Replaces(panel, c.Panel(panel.GetCell())) {
		return
	}
	// Claimants go back to the first seat, so that they meet again, unless that may still be silent and not yet replaced.
	known := c.cells[panel.Cell]
	if known.panel == nil || !known.sameSeats(panel) || c.world.Now().Sub(known.relayAt) > timing.Lease {
		known.relay = 0
	}
	known.panel = panel
}

// Panel returns the latest panel of a cell that the claimant has heard of, or nil.
func (c *Claimant) Panel(home uint32) *nodev1.Panel { return c.cellOf(home).panel }

// Stuck reports whether claims are waiting on a cell none of whose witnesses will vote.
func (c *Claimant) Stuck(home uint32) bool {
	cell := c.cellOf(home)
	return cell.requests > 0 && c.world.Now().Sub(cell.votedAt) > timing.CreateWithin
}

// Queued is how long the latest claim in a cell waited for a CPU.
func (c *Claimant) Queued(home uint32) time.Duration { return c.cells[home].queued }

// refresh asks the ledger for the present panel.
func (c *cell) refresh() {
	if !c.refreshing {
		c.refreshing = true
		before := c.panel
		c.world.Decide(c.number, &nodev1.DecideRequest{}, func(resp *nodev1.DecideResponse) {
			c.refreshing = false
			if resp.GetPanel() != nil {
				c.hearsay = nil
			}
			if resp.GetPanel() != nil && c.panel == before && Later(before, resp.Panel) {
				c.panel, c.relay = resp.Panel, 0 // the known panel is later than the ledger's, so it was forged
			}
			c.LearnFromLedger(resp.GetPanel())
		})
	}
}

// heard takes the newer panel, if any, that came with a witness's answer. A false one would stop every claim, so the ledger is
// asked first, unless only the term is new. The witness is believed if the ledger does not answer soon.
func (c *cell) heard(later *nodev1.Panel) {
	switch known := c.panel; {
	case later == nil || later.Cell != c.number || !Replaces(later, known):
	case later.Life == known.Life && later.Epoch == known.Epoch && later.Fast == known.Fast:
		inTerm := known.CloneVT()
		inTerm.Term = later.Term
		c.Learn(inTerm)
	case c.hearsay == nil:
		c.hearsay = later
		c.refresh()
		c.world.After(retry.MaxPatience/2, func() {
			if c.hearsay == later {
				c.hearsay = nil
				c.Learn(later)
			}
		})
	}
}
