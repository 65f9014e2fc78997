package witness

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/claim/round"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

var now = time.Unix(1000, 0)

func open(t *testing.T, disk *waltest.Disk, boot uint64) *Witness {
	w, err := Open(disk, "/witness", fmt.Sprint("w", boot%10), boot)
	require.NoError(t, err)
	return w
}

func panelOf(epoch uint32, base *nodev1.Panel, witnesses ...*Witness) *nodev1.Panel {
	panel := &nodev1.Panel{Epoch: epoch, Base: max(base.GetEpoch(), 1), Sources: base.GetSeats()}
	for _, w := range witnesses {
		panel.Seats = append(panel.Seats, &nodev1.Seat{Name: w.name, Boot: w.boot})
	}
	return panel
}

func fast(panel *nodev1.Panel) *nodev1.Panel {
	return &nodev1.Panel{Life: panel.Life, Epoch: panel.Epoch, Base: panel.Epoch, Seats: panel.Seats, Fast: true}
}

func merge(panel *nodev1.Panel, sources ...*Witness) *Merge {
	m := NewMerge(panel)
	for _, source := range sources {
		source.Hear(panel, now)
		var header *nodev1.CopyChunk
		for chunk := range source.Copy(m.Request()) {
			m.Add(chunk.Bindings)
			if header == nil {
				header = chunk
			}
		}
		m.Finish(header)
	}
	return m
}

func settle(t *testing.T, w *Witness, panel *nodev1.Panel, logged []*nodev1.Binding, sources ...*Witness) {
	w.Hear(panel, now)
	if !w.Has(panel) {
		m := merge(panel, sources...)
		require.True(t, m.Complete())
		w.Install(m)
	}
	require.NoError(t, w.Settle(panel.Epoch, logged))
}

// seatThree returns a new cell's witnesses, their disks and their fast panel.
func seatThree(t *testing.T) (ws []*Witness, disks []*waltest.Disk, panel *nodev1.Panel) {
	for boot := range uint64(3) {
		disks = append(disks, waltest.NewDisk(boot))
		ws = append(ws, open(t, disks[boot], boot))
	}
	panel = panelOf(2, nil, ws...)
	for _, w := range ws {
		settle(t, w, panel, nil)
	}
	return ws, disks, fast(panel)
}

func candidate(seq uint64) *nodev1.Binding {
	if seq == 0 {
		return &nodev1.Binding{Key: []byte("key")}
	}
	return &nodev1.Binding{Key: []byte("key"), Id: &nodev1.ID{Incarnation: 1, Seq: seq}}
}

// vote claims the key for a candidate, or looks it up if seq is zero.
func vote(t *testing.T, panel *nodev1.Panel, seq uint64, voters ...*Witness) *round.Ballot {
	ballot := round.NewBallot(panel, []*nodev1.Binding{candidate(seq)})
	for _, w := range voters {
		ballot.Count(w.Claim(ballot.Request(&nodev1.Seat{Boot: w.boot}), now))
		require.NoError(t, w.Sync())
	}
	return ballot
}

func proposal(b *round.Ballot) *nodev1.Binding { return b.Propose([]int{0}).Candidates[0] }

func TestOnlyAUnanimousPanelDecidesAlone(t *testing.T) {
	ws, _, panel := seatThree(t)
	require.Nil(t, vote(t, panel, 0, ws...).Winner(0).Id, "the key is free")
	require.Nil(t, vote(t, panel, 1, ws[0], ws[1]).Winner(0), "a majority is not enough")

	split := vote(t, panel, 2, ws...)
	require.Nil(t, split.Winner(0))
	require.EqualValues(t, 2, proposal(split).Id.Seq)
	require.EqualValues(t, 1, proposal(vote(t, panel, 3, ws[0])).Id.Seq, "only what a witness holds may be logged")
}

func TestCopyingSealsTheOldEpoch(t *testing.T) {
	ws, _, old := seatThree(t)
	newcomer := open(t, waltest.NewDisk(3), 3)
	next := panelOf(3, old, ws[0], ws[1], newcomer)
	newcomer.Hear(next, now)
	require.False(t, vote(t, next, 1, newcomer).CanPropose(), "it has not caught up")
	settle(t, newcomer, next, nil, ws[2])
	require.Nil(t, vote(t, old, 1, ws...).Winner(0))
}

func TestAWitnessOfAnotherCellNeitherGivesItsMapNorIsSealed(t *testing.T) {
	ws, _, own := seatThree(t)
	foreign := NewMerge(&nodev1.Panel{Life: 7, Epoch: 9, Base: 1})
	require.Empty(t, slices.Collect(ws[0].Copy(foreign.Request())))
	require.NotNil(t, vote(t, own, 1, ws...).Winner(0))
}

func TestOnlyItsLedgerCanSealAWitness(t *testing.T) {
	ws, _, own := seatThree(t)
	forged := panelOf(1<<31, own, ws...)
	vote(t, forged, 1, ws[0])
	require.Empty(t, slices.Collect(ws[1].Copy(NewMerge(forged).Request())), "a fast winner could still be missing from it")
	require.NotNil(t, vote(t, own, 1, ws...).Winner(0))
}

func TestAMapIsNoMapInAnotherLife(t *testing.T) {
	ws, disks, old := seatThree(t)
	require.NotNil(t, vote(t, old, 1, ws...).Winner(0))
	disks[1].PowerLoss()
	ws[1] = open(t, disks[1], 11)
	next := panelOf(1, nil, ws...)
	next.Life = 7
	for _, w := range ws {
		w.Hear(next, now)
		require.False(t, w.Has(next) || w.Needed(next))
		require.False(t, merge(next, w).Useful(slices.Collect(w.Copy(NewMerge(next).Request()))[0]))
		settle(t, w, next, nil)
	}
	require.False(t, vote(t, old, 1, ws[0]).CanPropose(), "nor does a claim of the last life seal it, though its epoch is higher")
	require.EqualValues(t, 2, vote(t, fast(next), 2, ws...).Winner(0).Id.Seq)
}

func TestALoggedWinnerOutlivesTheOnlyWitnessThatHeldIt(t *testing.T) {
	ws, _, old := seatThree(t)
	vote(t, old, 1, ws[0], ws[1])
	vote(t, old, 2, ws[2])
	next := panelOf(3, old, ws[0], ws[1])
	for _, w := range ws[:2] {
		settle(t, w, next, []*nodev1.Binding{candidate(2)})
	}
	require.EqualValues(t, 2, vote(t, fast(next), 3, ws[:2]...).Winner(0).Id.Seq)
}

func TestAfterAPowerLossItTakesEveryDiskUntilOneHasSettled(t *testing.T) {
	ws, disks, old := seatThree(t)
	require.NotNil(t, vote(t, old, 1, ws...).Winner(0))
	for i, disk := range disks {
		disk.PowerLoss()
		ws[i] = open(t, disk, uint64(10+i))
	}
	blank := open(t, waltest.NewDisk(9), 19)
	next := panelOf(3, old, ws...)
	require.False(t, merge(next, ws[0], ws[0], blank).Complete())
	require.False(t, merge(next, ws[0], ws[1]).Complete())
	settle(t, ws[0], next, nil, ws...)
	ws[0] = open(t, disks[0].PowerLoss(), 20)
	next = panelOf(4, old, ws...)
	for _, w := range ws {
		settle(t, w, next, nil, ws[0], ws[1])
	}
	require.EqualValues(t, 1, vote(t, fast(next), 2, ws...).Winner(0).Id.Seq)
}
