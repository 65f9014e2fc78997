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
