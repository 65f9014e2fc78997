package admission

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestAWorkerRefusesForksBeyondItsShareOnlyForATime(t *testing.T) {
	w := newWorker(new(Starts))
	w.UseImage, w.Supplies.DiskMiB = func(int) error { return nil }, 1<<20
	var held []*Ticket
	admit := func(parent uint64, count int, most uint32) int {
		spec := &sandbox.Spec{CpuMillis: 1, MemoryMib: 1, Image: sandbox.NoticeSnapshotName(sandbox.ID{Incarnation: 1, Seq: parent})}
		tickets, _ := w.Admit(w.Conditions, &nodev1.PlaceRequest{Specs: slices.Repeat([]*sandbox.Spec{spec}, count), MostSiblings: most}, false)
		tickets = slices.DeleteFunc(tickets, func(t *Ticket) bool { return t == nil })
		held = append(held, tickets...)
		return len(tickets)
	}
	require.Equal(t, 3, admit(1, 8, 3))
	require.Equal(t, 3, admit(2, 8, 3))
	require.Equal(t, 1, admit(1, 8, 4))
	require.Equal(t, 2, admit(1, 2, 0))
	for _, f := range w.families {
		f.firstRefusedAt = boot.Add(-spreadPatience)
	}
	require.Equal(t, 2, admit(1, 2, 3))
	for _, f := range w.families {
		f.lastOfferedAt = boot.Add(-2 * spreadPatience)
	}
	require.Zero(t, admit(1, 2, 3), "a later wave")
	for _, ticket := range held {
		w.Release(ticket)
	}
	require.Empty(t, w.families)
}
