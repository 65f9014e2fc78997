package round

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/protofuzz"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func FuzzBallot(f *testing.F) {
	protofuzz.Fuzz(f, 100, func(t *testing.T, source *protofuzz.Source) {
		claims := protofuzz.Fill(source, &nodev1.ClaimRequest{}).Claims
		ballot := NewBallot(protofuzz.Fill(source, &nodev1.Panel{}), claims)
		for source.More() {
			ballot.Count(protofuzz.Fill(source, &nodev1.ClaimResponse{}))
			for i := range claims {
				ballot.Winner(i)
				require.NotNil(t, ballot.proposal(i))
			}
		}
	})
}
