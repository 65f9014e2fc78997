package scheduler

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/console"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestStatusSaysDrainedOnlyOfAVacatedCell(t *testing.T) {
	for _, test := range []struct {
		retiring bool
		digest   *nodev1.Digest
		shown    string
	}{
		{true, &nodev1.Digest{Vacated: true}, "1 +drained"},
		{true, &nodev1.Digest{MissingWorkers: []string{"a", "b"}}, "(?s)1 +workers missing.*start them again: a, b"},
		{true, &nodev1.Digest{}, "1 +no workers"},
		{false, &nodev1.Digest{Vacated: true}, "1 +no workers"},
	} {
		ledgers := topology.Ledgers{{"127.0.0.1:1"}, {"127.0.0.1:2"}}
		s := New(Config{Ledgers: ledgers})
		t.Cleanup(s.ledgers().Close)
		m := ledgers.FirstMap([]string{nodev1.NewCellID(1, 1), nodev1.NewCellID(2, 2)})
		if test.retiring {
			m.FeatureLevel, m.Cells[1].Draining = topology.ReshapedLevel, true
			clear(m.Homes)
		}
		require.NoError(t, s.hearMap(m))
		s.view.Update(time.Now().Add(time.Hour), 1, test.digest, true) // so that it stays recent

		fleet, err := s.GetFleet(t.Context(), &apiv1.GetFleetRequest{})
		require.NoError(t, err)
		var out strings.Builder
		console.Console{Out: &out}.Cells(fleet.Cells)
		require.Regexp(t, test.shown, out.String())
	}
}
