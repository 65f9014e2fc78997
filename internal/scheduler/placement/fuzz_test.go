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
		v := newView(2)
		defer v.Close()
		specs := []*sandbox.Spec{{CpuMillis: 1, MemoryMib: 1}, small}
		for source.More() {
			cell := uint32(source.Below(2))
			v.Update(now, cell, protofuzz.Fill(source, &nodev1.Digest{}), source.Below(4) == 0)
			if offer := v.Search(cell).next(now, specs); offer != nil {
				require.Contains(t, []int{1, 2}, len(offer.Specs))
				offer.Answered(now, protofuzz.Fill(source, &nodev1.PlaceResponse{}))
			}
			v.Describe(now, cell, true, nil)
			v.Owner(sandbox.ID{Cell: cell, Incarnation: 2})
			v.CannotRefuse(now, small)
		}
	})
}
