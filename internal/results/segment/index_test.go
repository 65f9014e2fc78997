package segment

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestASegmentGivesItsIntactResultsWhateverIsDamaged(t *testing.T) {
	req := &nodev1.ShipRequest{Worker: "worker"}
	for seq := range uint64(3) {
		result := &apiv1.Result{Id: sandbox.ID{Incarnation: 7, Seq: seq}.String(), Run: "run", Key: "key", ExitCode: 3}
		exit := &nodev1.Change{Seq: seq, Run: "run", SpecHash: 9, State: apiv1.State_exited, ExitCode: 3}
		req.Shipments = append(req.Shipments, &nodev1.Shipment{Incarnation: 7, Exit: exit, Result: Encode(result)})
	}
	data, packed := Pack([]*nodev1.ShipRequest{req})
	require.True(t, proto.Equal(&nodev1.CommitRequest{Entries: packed}, &nodev1.CommitRequest{Entries: Index(data)}))

	intact := func(data []byte) (seqs []uint64) {
		for _, e := range Index(data) {
			want := packed[e.Exit.Seq]
			require.Equal(t, []uint32{7, want.Offset, want.Length, 3}, []uint32{e.Incarnation, e.Offset, e.Length, uint32(e.Exit.ExitCode)})
			if !e.Damaged {
				seqs = append(seqs, e.Exit.Seq)
			}
		}
		return seqs
	}
	for at := range data {
		flipped := slices.Clone(data)
		flipped[at] ^= 1
		var unharmed, whole []uint64
		for _, e := range packed {
			if at < int(e.Offset) || at >= int(e.Offset+e.Length) {
				unharmed = append(unharmed, e.Exit.Seq)
			}
			if at >= int(e.Offset+e.Length) {
				whole = append(whole, e.Exit.Seq)
			}
		}
		require.Equal(t, unharmed, intact(flipped), "byte %d is flipped", at)
		require.Equal(t, whole, intact(data[:at]), "it is cut at %d", at)
	}
}

func TestEachLifesRecentSegmentsAreCommittedAgainFirst(t *testing.T) {
	day := (24 * time.Hour).Milliseconds()
	var order [][2]int64
	for _, commit := range slices.Concat(Recommits([]*nodev1.Segment{{Folder: 1, BornMs: day}, {Folder: 2, BornMs: 5}, {Folder: 1}, {Folder: 1, BornMs: day - 7}}, time.Hour.Milliseconds())) {
		order = append(order, [2]int64{int64(commit.Segment.Folder), commit.AgeMs})
	}
	require.Equal(t, [][2]int64{{1, 7}, {1, 0}, {2, 0}, {1, day}}, order)
}

func TestNotesOutliveDamageToEitherHalf(t *testing.T) {
	data := PackNotes(&nodev1.Notes{Incarnations: []*nodev1.Notes_Incarnation{{Worker: "w"}}})
	for i := range data {
		damaged := slices.Clone(data)
		damaged[i]++
		require.Equal(t, "w", ReadNotes(damaged).Incarnations[0].Worker)
	}
	require.Nil(t, ReadNotes(data[:headerBytes]))
}

func TestAnOutageDoesNotMakeTheSegmentsBeforeItOld(t *testing.T) {
	const second, hour = 1000, 3600_000
	for _, cameBack := range []bool{false, true} {
		segments := []*nodev1.Segment{{BornMs: hour - 602*second}, {BornMs: hour - 500*second}, {BornMs: 2 * hour}}
		for bornMs := int64(0); bornMs <= hour; bornMs += second {
			segments = append(segments, &nodev1.Segment{BornMs: bornMs, Notes: true})
		}
		if cameBack {
			segments = append(segments, &nodev1.Segment{BornMs: 2*hour + second, Notes: true})
		}
		_, recent, rest := Recommits(segments, 600*second)
		require.Equal(t, []int{2, 1}, []int{len(recent), len(rest)})
	}
}
