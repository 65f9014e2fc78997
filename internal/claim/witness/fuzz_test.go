package witness

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/protofuzz"
	"github.com/swarmbox/swarmbox/internal/wal"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func FuzzWitnessLog(f *testing.F) {
	record, err := (&nodev1.CopyChunk{Bindings: []*nodev1.Binding{candidate(1)}, Stamp: 2}).MarshalVT()
	require.NoError(f, err)
	f.Add(record, record[:5])
	f.Fuzz(func(t *testing.T, first, second []byte) {
		disk := waltest.NewDisk(0)
		log, err := wal.Open(disk, "/witness", nil)
		require.NoError(t, err)
		log.Append(first)
		log.Append(second)
		require.NoError(t, log.Close())

		chunks := slices.Collect(open(t, disk, 1).Copy(&nodev1.CopyRequest{}))
		require.False(t, chunks[0].Live)
		if new(nodev1.CopyChunk).UnmarshalVT(first) != nil || new(nodev1.CopyChunk).UnmarshalVT(second) != nil {
			require.Zero(t, chunks[0].Stamp, "a map with a hole in it is no map")
		}
	})
}

// Whatever its peers send, a witness answers every claim or none, and its log can be read back.
func FuzzWitness(f *testing.F) {
	protofuzz.Fuzz(f, 100, func(t *testing.T, source *protofuzz.Source) {
		disk, at := waltest.NewDisk(0), now
		w := open(t, disk, 1)
		settle(t, w, panelOf(1, nil, w), nil)
		for source.More() {
			panel := protofuzz.Fill(source, &nodev1.Panel{})
			bindings := protofuzz.Fill(source, &nodev1.CopyChunk{}).Bindings
			merge := NewMerge(panel)
			merge.Add(bindings)
			switch source.Below(10) {
			case 0:
				w.Hear(panel, at)
			case 1:
				w.Install(merge)
			case 2:
				w.AnswerFrom(merge, at)
			case 3:
				_ = w.Settle(panel.Epoch, bindings) // most are overtaken
			case 4:
				require.NoError(t, w.Retire(panel))
			case 5:
				for range w.Copy(protofuzz.Fill(source, &nodev1.CopyRequest{})) {
				}
			case 6:
				at = at.Add(time.Second)
				if audit := w.Due(at)(); audit != nil {
					w.Audited(audit, slices.Repeat([]nodev1.AuditResponse_Fate{nodev1.AuditResponse_Fate(source.Below(5))}, len(audit.Bindings)), 0, at)
				}
				w.Sweep(panel, func(*nodev1.DecideRequest) *nodev1.DecideResponse {
					return protofuzz.Fill(source, &nodev1.DecideResponse{})
				})
			default:
				resp := w.Claim(&nodev1.ClaimRequest{Epoch: panel.Epoch, Base: panel.Base, Term: panel.Term, Boot: 1, Claims: bindings}, at)
				require.True(t, resp.Standing == nodev1.ClaimResponse_ABSTAINS || len(resp.Held) == len(bindings))
			}
		}
		require.NoError(t, w.Close())
		require.False(t, open(t, disk.PowerLoss(), 2).log.Damaged())
	})
}
