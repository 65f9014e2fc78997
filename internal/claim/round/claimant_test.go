package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestOnlyTheLedgerSaysWhichLifeIsThePresentOne(t *testing.T) {
	s := newScript()
	c, old := NewClaimant(s, 1), &nodev1.Panel{Life: 7, Epoch: 90}
	c.LearnFromLedger(old)
	c.Learn(s.panel)
	require.Same(t, old, c.Panel(0))
	s.run(time.Second)
	require.Same(t, s.panel, c.Panel(0), "though its epoch is lower")
	c.Learn(old)
	s.run(time.Second)
	require.Same(t, s.panel, c.Panel(0))

	c.Learn(&nodev1.Panel{Epoch: 1 << 30})
	c.cells[0].refresh()
	s.run(time.Second)
	require.Same(t, s.panel, c.Panel(0), "a forged panel is forgotten")
}

// A witness may lie about the panel, and so stall its cell. It must not crash those who ask it.
func TestAForgedPanelWithFewerSeatsCrashesNobody(t *testing.T) {
	s := newScript()
	s.paused[0] = true
	c := s.worker()
	s.claim(c, "hedged")
	s.run(relayPatience + hop)
	c.Learn(&nodev1.Panel{Epoch: s.panel.Epoch, Base: s.panel.Base, Fast: true, Term: 1, Seats: s.panel.Seats[:1]})
	require.NotPanics(t, func() {
		s.run(time.Second) // the second seat answers
		s.claim(c, "next")
	})
}

func TestAWitnessIsBelievedAboutANewPanelOnlyIfTheLedgerIsSilent(t *testing.T) {
	s := newScript()
	c, forged := s.worker(), &nodev1.Panel{Epoch: 1000, Base: 1000, Fast: true}
	c.cells[0].heard(forged)
	require.Same(t, s.panel, c.Panel(0))
	s.run(time.Minute)
	require.Same(t, s.panel, c.Panel(0))

	c.cells[0].heard(&nodev1.Panel{Epoch: s.panel.Epoch, Fast: true, Term: 1})
	require.EqualValues(t, 1, c.Panel(0).Term)
	require.Len(t, c.Panel(0).Seats, 3, "a term changes no seats")

	s.ledgerFrozen = true
	c.cells[0].heard(forged)
	s.run(time.Second)
	require.Same(t, forged, c.Panel(0))
}
