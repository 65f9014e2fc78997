package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestEachExitCountsOnceHoweverUnevenlyItIsPublished(t *testing.T) {
	w := newWorker(new(Starts))
	tickets := w.take(0, 3, false)
	w.Pause(tickets[0])
	w.Release(tickets[0])
	var exits float64
	for i, now := 0, boot; i < 60; i++ {
		use, shownFor := w.Uses(now)[0], time.Second>>(i%4)
		require.Equal(t, sandbox.Resources{Slots: 2, CPUMillis: 2, MemoryMiB: 2}, sandbox.ResourcesOf(use.Held))
		exits, now = exits+float64(use.FreedPerKs.Slots)/1000*shownFor.Seconds(), now.Add(shownFor)
	}
	require.InEpsilon(t, 1, exits, 0.03)
}

func TestOneTenantsResultsLeaveSomeOfTheSpoolToTheOthers(t *testing.T) {
	w := newWorker(new(Starts))
	w.cfg.SpoolBytes, w.SpoolBytes = 800, 700
	w.cfg.SpooledBy = func(tenant string) (int64, bool) { return map[string]int64{"flood": 700}[tenant], true }
	for run, refusal := range map[string]string{"flood~r": spoolIsFull, "quiet~r": ""} {
		_, resp := w.Admit(w.Conditions, &nodev1.PlaceRequest{Specs: []*sandbox.Spec{{Run: run, CpuMillis: 1, MemoryMib: 1, MaxResultBytes: 10}}}, false)
		require.Equal(t, refusal, resp.Placements[0].Refusal)
	}
}

func TestPausedCPUIsPublishedUntilItsSandboxResumesOrEnds(t *testing.T) {
	w := newWorker(new(Starts))
	tickets := w.take(0, 3, false)
	for _, ticket := range append(tickets, tickets[0]) {
		w.Pause(ticket)
	}
	require.EqualValues(t, 3, w.Uses(boot)[0].PausedCpuMillis)
	require.True(t, w.Resume(w.Conditions, tickets[0]))
	w.Release(tickets[1])
	require.EqualValues(t, 1, w.Uses(boot)[0].PausedCpuMillis)
}
