package state

import (
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// uses sums what the workers say that the map's tenants hold.
func (s *State) uses(serving []*incarnation) []*nodev1.Use {
	tenants, all := map[string]bool{}, sandbox.Uses{}
	for _, tenant := range s.head.Map.GetTenancy().GetTenants() {
		tenants[tenant.Name] = true
	}
	for _, inc := range serving {
		for _, use := range inc.Last.Uses {
			if tenants[use.GetTenant()] {
				all.Add(use)
			}
		}
	}
	return all.List()
}

// settledMarks says which of each worker's sandboxes are counted in uses. Only a cluster with tenants needs that.
func (s *State) settledMarks(serving []*incarnation) (marks []uint32) {
	if len(s.head.Map.GetTenancy().GetTenants()) == 0 {
		return nil
	}
	for _, inc := range serving {
		marks = append(marks, uint32(inc.Last.Settled%sandbox.SettledModulus))
	}
	return marks
}
