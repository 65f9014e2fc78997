package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/protofuzz"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func FuzzDigestsAndReplies(f *testing.F) {
	protofuzz.Fuzz(f, 100, func(t *testing.T, source *protofuzz.Source) {
		v := NewView(2, dialNothing)
		defer v.Close()
		specs := []*sandbox.Spec{{CpuMillis: 1, MemoryMib: 1}, small}
		for source.More() {
			cell := uint32(source.Below(2))
			v.Update(cell, protofuzz.Fill(source, &nodev1.Digest{}), source.Below(4) == 0)
			if offer := v.Search(cell).next(specs); offer != nil {
				require.Contains(t, []int{1, 2}, len(offer.Specs))
				offer.Answered(protofuzz.Fill(source, &nodev1.PlaceResponse{}))
			}
			v.Describe(cell, true, nil)
			v.Owner(sandbox.ID{Cell: cell, Incarnation: 2})
			v.NeverFits(small)
		}
	})
}
