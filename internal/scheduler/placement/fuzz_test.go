package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/protofuzz"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func FuzzDigestsAndReplies(f *testing.F) {
	protofuzz.Fuzz(f, 100, func(t *testing.T, source *protofuzz.Source) {
		v := NewView(2, func(string) *grpc.ClientConn {
			conn := rpc.Network{}.Dial("invalid")
			require.NoError(t, conn.Close()) // so that nothing is ever dialled
			return conn
		})
		defer v.Close()
		specs := []*sandbox.Spec{{CpuMillis: 1, MemoryMib: 1}, small}
		for source.More() {
			cell := uint32(source.Below(2))
			v.Update(cell, protofuzz.Fill(source, &nodev1.Digest{}), source.Below(4) == 0)
			if offer := v.Search(cell).Next(specs); offer != nil {
				require.Contains(t, []int{1, 2}, offer.Specs)
				offer.Answered(protofuzz.Fill(source, &nodev1.PlaceResponse{}))
			}
			v.Describe(cell, true, nil)
			v.Owner(sandbox.ID{Cell: cell, Incarnation: 2})
			v.NeverFits(small)
		}
	})
}
