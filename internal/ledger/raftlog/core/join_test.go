package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

func TestChoose(t *testing.T) {
	t.Parallel()
	type pulses = []*ledgerv1.Pulse
	var (
		best     = position{7, 10}
		ahead    = &ledgerv1.Pulse{Term: 7, Last: best.proto()}
		longer   = &ledgerv1.Pulse{Term: 6, Last: position{6, 90}.proto()}
		campaign = &ledgerv1.Pulse{Term: 9, Last: position{7, 8}.proto()}
		unused   = &ledgerv1.Pulse{Term: 5}
		empty    = &ledgerv1.Pulse{Blank: true, OpenedS: 42}
		damaged  = &ledgerv1.Pulse{Blank: true, Damaged: true}
		accepts  = &ledgerv1.Pulse{Term: 7, Last: best.proto(), AcceptedLoss: "disks-0000000000000000-7-10"}
		founded  = &ledgerv1.Pulse{Term: 7, Last: best.proto(), Founding: 3, Bound: true}
		mistaken = &ledgerv1.Pulse{Term: 7, Last: best.proto(), AcceptedLoss: "disks-0000000000000000-7-9"}
	)
	for name, c := range map[string]struct {
		all  pulses  // as replica 0 sees them
		want *source // nil: it must wait
	}{
		"a later term beats a longer log":               {pulses{longer, ahead, longer}, &source{replica: 1, atLeast: best, term: 7}},
		"its own log when none is better":               {pulses{ahead, ahead, longer}, &source{replica: 0, atLeast: best, term: 7}},
		"no vote in a term that has begun":              {pulses{ahead, campaign, longer}, &source{replica: 0, atLeast: best, term: 9}},
		"a leader's proof, whatever the logs say":       {pulses{ahead, longer, {Leads: true}}, nil},
		"one empty disk":                                {pulses{empty, longer, ahead}, &source{replica: 2, atLeast: best, term: 7}},
		"a new group":                                   {pulses{empty, empty, empty}, &source{term: 42 << clockShift}},
		"a new group that one has started":              {pulses{empty, unused, empty}, &source{term: 5}},
		"a damaged disk is not a new group":             {pulses{empty, empty, damaged}, nil},
		"one disk gone, and one never got the founding": {pulses{empty, founded, unused}, &source{1, best, 7, 3}},
		"one disk gone, and one of a later start":       {pulses{empty, founded, {Term: 1 << clockShift}}, nil},
		"two disks gone":                                {pulses{ahead, empty, damaged}, nil},
		"two disks gone, and accepted":                  {pulses{empty, accepts, empty}, &source{replica: 1, atLeast: best, term: 42<<clockShift + 1<<lossesShift}},
		"two disks gone, and another loss accepted":     {pulses{empty, mistaken, empty}, nil},
	} {
		got, err := choose(c.all, 0)
		if c.want == nil {
			require.Error(t, err, name)
		} else {
			require.NoError(t, err, name)
			require.Equal(t, *c.want, got, name)
		}
	}
}

func TestANewGroupHasOneGenerationWhateverItsClocksSay(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		w := newWorld(seed, 3)
		// The other two can elect a leader before this one has started Raft.
		w.machines[2].clockAhead, w.machines[2].diskLatency = time.Minute, time.Second
		generations := map[uint64]bool{}
		for w.now < 10*time.Second && w.failure == "" {
			w.run(tick / 5)
			for _, m := range w.machines {
				if m.process != nil && m.process.Generation() != 0 {
					generations[m.process.Generation()] = true
				}
			}
		}
		require.Empty(t, w.failure)
		require.Len(t, generations, 1, "seed %d", seed)
	}
}
