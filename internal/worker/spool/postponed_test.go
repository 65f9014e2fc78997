package spool

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/wal/waltest"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Each step records a result, ships a batch of which some are postponed, ends a file, or loses power.
func TestPostponedResultsOutlastTrimsAndPowerLossesInAnyOrder(t *testing.T) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			random, disk := rand.New(rand.NewPCG(seed, 0)), waltest.NewDisk(seed)
			sh := &shipper{Shipping: Shipping{Unreadable: func(uint32, *nodev1.Change) { t.Errorf("seed %d: unreadable", seed) }}}
			unstored, storedSinceStart := map[uint64]bool{}, map[uint64]bool{}
			start := func() {
				sh.spool = open(t, disk)
				sh.env = sh.spool.env
				clear(storedSinceStart)
			}
			shipBatch := func(postponedShare float64) {
				b, err := sh.spool.readBatch(make([]byte, min(sh.spool.Bytes(), 1+random.Int64N(4000))), 1+random.IntN(4000))
				require.NoError(t, err)
				var left []uint32
				for i, shipped := range b.shipments {
					seq := shipped.Exit.Seq
					require.False(t, storedSinceStart[seq], "seed %d: sent again", seed)
					if random.Float64() < postponedShare {
						left = append(left, uint32(i))
						continue
					}
					storedSinceStart[seq] = true
					delete(unstored, seq)
				}
				sh.acknowledged(b, left)
			}
			start()
			for seq := range uint64(200) {
				switch n := random.IntN(40); {
				case n < 16:
					<-record(sh.spool, seq, random.IntN(1000))
					unstored[seq] = true
				case n < 30:
					shipBatch(0.6)
				case n < 36:
					sh.tidyUp()
				case n < 39:
					disk.SetFailing(true)
					shipBatch(0.3) // which cannot trim
					disk.SetFailing(false)
				default:
					disk = disk.PowerLoss()
					start()
				}
			}
			for tries := 0; sh.spool.Bytes() > 0; tries++ {
				require.Less(t, tries, 1000, "seed %d", seed)
				shipBatch(0)
			}
			require.Empty(t, unstored, "seed %d", seed)
			sh.tidyUp()
			names, _ := disk.List(dir)
			require.Empty(t, names, "seed %d", seed)
		})
	}
}
