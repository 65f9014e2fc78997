package witness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// holder returns the sequence number that a witness holds for the key, or zero.
func holder(w *Witness, panel *nodev1.Panel) uint64 {
	req := &nodev1.ClaimRequest{Life: panel.Life, Epoch: panel.Epoch, Base: panel.Base, Boot: w.boot, Claims: []*nodev1.Binding{candidate(0)}}
	return w.Claim(req, now).Held[0].Id.GetSeq()
}

func TestAMapIsKeptUntilANewLifesWitnessesHaveSettled(t *testing.T) {
	ws, _, panel := seatThree(t)
	vote(t, panel, 5, ws...)
	heir := open(t, waltest.NewDisk(9), 9)
	first := panelOf(2, nil, heir)
	first.Life, first.Rebuild = 8, true
	ws[0].Hear(first, now)
	require.NoError(t, ws[0].Retire(first))
	require.True(t, ws[0].Needed(first))

	m := NewMerge(first)
	for chunk := range ws[0].Copy(&nodev1.CopyRequest{Life: first.Life, Epoch: first.Epoch}) {
		m.Add(chunk.Bindings)
	}
	heir.Hear(first, now)
	heir.Install(m)
	require.EqualValues(t, 5, holder(heir, first))

	require.NoError(t, ws[0].Retire(fast(first)))
	require.Empty(t, ws[0].held)
}

func TestAPublishedSandboxWinsOverWhatOldDisksHold(t *testing.T) {
	for _, published := range [][]uint64{{7}, {5, 7}, {7, 5}} {
		ws, disks, panel := seatThree(t)
		vote(t, panel, 5, ws...)
		a, b := open(t, disks[0].PowerLoss(), 10), open(t, disks[1].PowerLoss(), 11)
		next := panelOf(3, panel, a, b)
		m := merge(next, a, b, open(t, waltest.NewDisk(1), 22))
		require.True(t, m.Complete() && m.FromDisks())
		for _, seq := range published {
			m.AddPublished([]*nodev1.Binding{candidate(seq)})
		}
		a.Install(m)
		if len(published) == 1 {
			require.EqualValues(t, 7, holder(a, next))
		} else {
			require.EqualValues(t, 5, holder(a, next), "of two that are published, the map tells which is the key's now")
		}
	}
}

func TestACellsNewLifeHasItsSandboxesAuditedAgain(t *testing.T) {
	ws, _, panel := seatThree(t)
	vote(t, panel, 5, ws...)
	w := ws[0]
	w.Audited(w.Due(now)(), []nodev1.AuditResponse_Fate{nodev1.AuditResponse_KEPT}, deafAfter, now)
	w.AuditAgain(1)
	require.Nil(t, w.Due(now)())
	w.AuditAgain(0)
	require.Len(t, w.Due(now)().Bindings, 1)
}

func TestASandboxThatARepairBroughtBackWinsOnlyIfSomeMapHoldsIt(t *testing.T) {
	for want, copies := range map[uint64][]uint64{5: {5, 5}, 7: {5, 7}} {
		m := NewMerge(panelOf(2, nil))
		for _, seq := range copies {
			m.Add([]*nodev1.Binding{candidate(seq)})
		}
		back := candidate(7)
		back.MayHaveExpired = true
		m.AddPublished([]*nodev1.Binding{back})
		require.Equal(t, want, m.merged()[sandbox.KeyFrom(back.Key)].id.Seq)
	}
}

func TestTwoDisksThatMayBeOldAreNotEnough(t *testing.T) {
	ws, disks, panel := seatThree(t)
	a, b := open(t, disks[0].PowerLoss(), 10), open(t, disks[1].PowerLoss(), 11)
	vote(t, panel, 5, ws...)
	c := open(t, disks[2].PowerLoss(), 12)
	next := panelOf(3, panel, a, b, c)
	require.False(t, merge(next, a, b).Complete(), "they may have been copied after their last publish")
	require.False(t, merge(next, a, b, c).WorthWaiting())

	for i, w := range ws {
		durable, _ := w.Written()
		next.Sources[i].Written = int64(durable)
	}
	require.False(t, merge(next, a, b).Complete())
	require.False(t, merge(next, a, c).Complete())
	empty := merge(next, a, b, open(t, waltest.NewDisk(1), 22))
	require.True(t, empty.Complete() && empty.WorthWaiting(), "only the workers can know the key")

	m := merge(next, a, b, c)
	require.True(t, m.Complete() && !m.WorthWaiting())
	a.Install(m)
	require.EqualValues(t, 5, holder(a, next))
}

func TestALoneWitnessOnAnOldDiskWaitsForWhatIsPublished(t *testing.T) {
	disk := waltest.NewDisk(1)
	w := open(t, disk, 1)
	panel := panelOf(2, nil, w)
	settle(t, w, panel, nil)
	old := open(t, disk.PowerLoss(), 11)
	vote(t, fast(panel), 5, w)
	durable, _ := w.Written()
	next := panelOf(3, panel, old)
	next.Sources[0].Written = int64(durable)

	m := merge(next, old)
	require.True(t, m.Complete() && m.FromDisks() && m.WorthWaiting())
	m.AddPublished([]*nodev1.Binding{candidate(5)})
	old.Install(m)
	require.EqualValues(t, 5, holder(old, next))
	require.False(t, merge(next, open(t, disk.PowerLoss(), 21)).WorthWaiting(), "its own disk")
}
