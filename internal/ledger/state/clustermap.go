package state

import (
	"github.com/swarmbox/swarmbox/internal/topology"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Map is nil until the cluster's map has been logged. It is replaced, and never changed.
func (s *State) Map() *nodev1.ClusterMap { return s.head.Map }

// AwaitsMap reports whether the cell is new, and the others may have yet to be founded. It takes no worker meanwhile, so
// a cell that is in use shows that every cell has been founded once.
func (s *State) AwaitsMap() bool { return s.head.AwaitsMap }

// IsIn reports whether a map lists this cell.
func (s *State) IsIn(m *nodev1.ClusterMap) bool {
	return s.cfg.Cell < len(m.GetCells()) && m.Cells[s.cfg.Cell].GetId() == s.CellID()
}

func (s *State) setMap(m *nodev1.ClusterMap) {
	last := s.head.Map
	if s.IsIn(m) && len(m.Homes) > 0 && (last == nil || m.Id == last.Id && m.Version > last.Version) {
		s.head.Map, s.head.AwaitsMap = m, false
		s.followShare()
	}
}

func (s *State) changeMap(c *ledgerv1.Command) {
	if topology.Follows(c.ChangeMap, s.head.Map) {
		next := c.ChangeMap.CloneVT()
		next.Version, next.ChangedInLife = max(next.Version, c.MapVersion), s.Life()
		s.setMap(next)
	}
}

// MayHaveLostMaps reports whether a repair may have taken versions of the map from this cell that others still have.
func (s *State) MayHaveLostMaps() bool {
	return s.FollowsALoss() && s.head.Map.GetChangedInLife() != s.Life()
}

// owesMap reports whether the notes lack the map, or will soon. Any ledger can make the first again.
func (s *State) owesMap() bool {
	version := s.head.Map.GetVersion()
	return version > 1 && (version != s.head.NotedMapVersion || s.age(s.head.MapNotedMs) > s.ResultRetention()/renewalsPerRetention)
}

// homes places keys, whether or not there is a map yet.
func (s *State) homes() *nodev1.ClusterMap {
	if s.head.Map != nil {
		return s.head.Map
	}
	return topology.FirstHomes(s.cfg.Cells)
}
