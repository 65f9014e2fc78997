package topology

import (
	"slices"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// rangesPerMove is about 3% of the keys. Their creates wait while they move.
const rangesPerMove = MinRanges / 32

// ShareOf returns the ranges whose keys a cell decides under a map.
func ShareOf(m *nodev1.ClusterMap, firstCells int, cell uint32) *nodev1.KeyShare {
	return shareWhere(m, firstCells, func(r uint32) bool { return m.Homes[r] == cell && !m.Move.Has(r) })
}

// MovingShare returns the ranges whose keys no cell decides under a map.
func MovingShare(m *nodev1.ClusterMap, firstCells int) *nodev1.KeyShare {
	return shareWhere(m, firstCells, m.Move.Has)
}

func shareWhere(m *nodev1.ClusterMap, firstCells int, has func(r uint32) bool) *nodev1.KeyShare {
	share := &nodev1.KeyShare{MapVersion: m.Version, Ranges: uint32(len(m.Homes)), FirstCells: uint32(firstCells)}
	for rank := range share.Ranges + 1 {
		if in := rank < share.Ranges && has(share.RangeAt(rank)); in != (len(share.Bounds)%2 == 1) {
			share.Bounds = append(share.Bounds, rank)
		}
	}
	return share
}

// RangeCounts returns how many ranges each cell is home to.
func RangeCounts(m *nodev1.ClusterMap) []int {
	counts := make([]int, max(len(m.Cells), int(slices.Max(m.Homes))+1))
	for _, home := range m.Homes {
		counts[home]++
	}
	return counts
}

// NextMove returns a step towards equal shares for the cells that are not draining. It returns nil if they have those, or a move is under way.
func NextMove(m *nodev1.ClusterMap, firstCells int) *nodev1.ClusterMap_Move {
	if m.GetFeatureLevel() < ReshapedLevel || m.Move != nil {
		return nil
	}
	counts := RangeCounts(m)
	var serving, draining []int
	for number, cell := range m.Cells {
		if !cell.Draining {
			serving = append(serving, number)
		} else if counts[number] > 0 {
			draining = append(draining, number)
		}
	}
	byCount := func(a, b int) int { return counts[a] - counts[b] }
	from, to := slices.MaxFunc(serving, byCount), slices.MinFunc(serving, byCount)
	fair := len(m.Homes) / len(serving)
	spare := min(counts[from]-fair, (counts[from]-counts[to])/2)
	if len(draining) > 0 {
		from, spare = draining[0], counts[draining[0]]
	}
	size := min(rangesPerMove, spare, fair+1-counts[to])
	if size <= 0 {
		return nil
	}
	move, share := &nodev1.ClusterMap_Move{From: uint32(from), To: uint32(to)}, ShareOf(m, firstCells, uint32(from))
	for rank := share.Ranges - 1; len(move.Ranges) < size; rank-- { // from one end, so that both shares keep few intervals
		if r := share.RangeAt(rank); m.Homes[r] == move.From {
			move.Ranges = append(move.Ranges, r)
		}
	}
	slices.Sort(move.Ranges)
	return move
}

// Begin puts a move in a map that is being made, and returns it.
func Begin(next *nodev1.ClusterMap, move *nodev1.ClusterMap_Move) *nodev1.ClusterMap {
	next.Move, move.Version = move, next.Version
	for _, r := range move.Ranges {
		next.Homes[r] = move.To
	}
	return next
}

// IsSettled reports whether no keys are left to move.
func IsSettled(m *nodev1.ClusterMap, firstCells int) bool {
	return m.GetMove() == nil && NextMove(m, firstCells) == nil
}

// IsDrained reports whether a draining cell has handed over its last keys.
func IsDrained(m *nodev1.ClusterMap, cell uint32) bool {
	return int(cell) < len(m.GetCells()) && m.Cells[cell].Draining && !slices.Contains(m.Homes, cell) && (m.Move == nil || m.Move.From != cell)
}
