package state

import (
	"fmt"
	"slices"
	"strings"

	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// maxReplicas is more than any ledger has.
const maxReplicas = 64

// zoneChore returns nil if the log has this replica's zone.
func (s *State) zoneChore() *ledgerv1.Command {
	logged := ""
	if s.cfg.Replica < len(s.head.ReplicaZones) {
		logged = s.head.ReplicaZones[s.cfg.Replica]
	}
	if logged == s.cfg.Zone {
		return nil
	}
	return &ledgerv1.Command{ReplicaZone: &ledgerv1.ReplicaZone{Replica: uint32(s.cfg.Replica), Zone: s.cfg.Zone}}
}

func (s *State) noteZone(z *ledgerv1.ReplicaZone) {
	if z.Replica >= maxReplicas {
		return
	}
	for len(s.head.ReplicaZones) <= int(z.Replica) {
		s.head.ReplicaZones = append(s.head.ReplicaZones, "")
	}
	s.head.ReplicaZones[z.Replica] = z.Zone
}

// ZoneRisk says what the loss of one zone would stop, if anything.
func (s *State) ZoneRisk(collectorZones []string) string {
	var seatZones, risks []string
	for _, seat := range s.head.Panel.Seats {
		if inc := s.occupant(seat); inc != nil {
			seatZones = append(seatZones, inc.Worker.Zone)
		}
	}
	check := func(what string, zones []string, fatal int) {
		for _, zone := range slices.Compact(slices.Sorted(slices.Values(zones))) {
			elsewhere := slices.DeleteFunc(slices.Clone(zones), func(other string) bool { return other == zone })
			if zone != "" && len(zones)-len(elsewhere) >= fatal {
				risks = append(risks, fmt.Sprintf("zone %s has %s", zone, what))
			}
		}
	}
	check("a majority of its ledger", s.head.ReplicaZones, s.cfg.Replicas-s.cfg.Replicas/2)
	check("all its witnesses", seatZones, len(seatZones))
	check("all its collectors", collectorZones, len(collectorZones))
	return strings.Join(risks, "; ")
}
