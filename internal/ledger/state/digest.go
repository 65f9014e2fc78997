package state

import (
	"maps"
	"slices"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Digest returns the cell's capacity, with every worker listed as joined.
func (s *State) Digest() *nodev1.Digest {
	d := &nodev1.Digest{Panel: s.head.Panel, Map: s.head.Map, Counts: s.head.Counts.CloneVT(), Backlog: s.head.Backlog, KeyTrouble: s.keyTrouble()}
	serving := s.serving()
	free := make([]*apiv1.Resources, len(serving))
	for i, inc := range serving {
		d.Joined = append(d.Joined, inc.Worker)
		if !s.quiet(inc) {
			free[i] = inc.Last.Free
		}
		if inc.Last.ShortOf != apiv1.Supply_supply_unspecified {
			if d.ShortOf == nil {
				d.ShortOf = map[uint32]apiv1.Supply{}
			}
			d.ShortOf[inc.number()] = inc.Last.ShortOf
		}
	}
	d.Slots = column(free, (*apiv1.Resources).GetSlots)
	d.CpuMillis = column(free, (*apiv1.Resources).GetCpuMillis)
	d.MemoryMib = column(free, (*apiv1.Resources).GetMemoryMib)
	d.Wanted, d.LingerMs = s.wanted(), s.lingerMs()
	d.SteadyMs, d.Entries, d.NextIncarnation = s.steadyMs(), s.head.Entries, s.head.NextIncarnation
	d.KeepsKillsFor = s.cellsOfKeptKills()
	d.Uses, d.Settled = s.uses(serving), s.settledMarks(serving)
	s.addHealth(d, serving)
	return d
}

// Joins answers a status request that has no IDs. A scheduler learns from it whether its view has every worker.
func (s *State) Joins() *nodev1.StatusResponse {
	return &nodev1.StatusResponse{Life: s.head.Panel.GetLife(), NextIncarnation: s.head.NextIncarnation}
}

// Absent returns the kinds of worker whose incarnations have ended and are still remembered. Without
// them a new scheduler would take a shape whose workers are all down for one that never fits.
func (s *State) Absent() (kinds []*nodev1.WorkerInfo) {
	seen, byCertificate := map[string]bool{}, map[string]int{}
	for _, number := range slices.Backward(s.Incarnations()) {
		if inc := s.incarnations[number]; (inc.Ended || inc.Retired) && inc.Worker.Capacity != nil {
			if inc.Certificate != "" && byCertificate[inc.Certificate] == maxAbsentKinds {
				continue
			}
			kind := new(sandbox.KindOf(inc.Worker)).Info()
			encoded, _ := kind.MarshalVT() // it cannot fail
			if !seen[string(encoded)] {
				kind.Certificate = inc.Certificate
				seen[string(encoded)], kinds = true, append(kinds, kind)
				byCertificate[inc.Certificate]++
			}
		}
	}
	return kinds
}

// wanted sums by class the large shapes that workers have been offered.
func (s *State) wanted() (wants []*nodev1.Digest_Want) {
	shapes, workers := map[int]sandbox.Resources{}, map[int]uint32{}
	for _, inc := range s.live {
		for _, offered := range inc.Last.Wanted {
			shape := sandbox.ResourcesOf(offered)
			class := shape.Class()
			shapes[class] = shapes[class].Max(shape)
			workers[class]++
		}
	}
	for _, class := range slices.Backward(slices.Sorted(maps.Keys(shapes))) {
		wants = append(wants, &nodev1.Digest_Want{Shape: shapes[class].Proto(), Workers: workers[class]})
	}
	return wants
}

// column divides by the greatest common divisor, which usually leaves one byte for each worker.
func column(free []*apiv1.Resources, amount func(*apiv1.Resources) int64) *nodev1.Digest_Column {
	var unit int64
	for _, r := range free {
		for n := max(0, amount(r)); n != 0; {
			unit, n = n, unit%n
		}
	}
	c := &nodev1.Digest_Column{Unit: max(unit, 1), Amounts: make([]uint32, len(free))}
	for i, r := range free {
		c.Amounts[i] = uint32(max(0, amount(r)) / c.Unit)
	}
	return c
}
