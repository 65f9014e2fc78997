package state

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestATableIsASortedListWhoseChunksStaySmallInAnyOrder(t *testing.T) {
	const n = 10 * chunkRecords
	random := rand.New(rand.NewPCG(1, 2))
	rising := slices.Sorted(slices.Values(random.Perm(n)))
	falling := slices.Clone(rising)
	slices.Reverse(falling)
	for _, order := range [][]int{rising, falling, random.Perm(n)} {
		inc := new(incarnation)
		for _, i := range order {
			require.EqualValues(t, 2*i, inc.records.insert(record{seq: uint64(2 * i)}).seq)
		}
		require.LessOrEqual(t, len(inc.records), 2*n/chunkRecords)
		for _, chunk := range inc.records {
			require.LessOrEqual(t, len(chunk), chunkRecords)
		}
		doomed := func(seq uint64) bool { return seq%6 == 0 || seq > 2000 && seq < 6000 }
		inc.records.deleteFunc(func(r record) bool { return doomed(r.seq) })

		var kept []uint64
		for seq := range uint64(2*n + 2) {
			require.EqualValues(t, len(kept), inc.records.between(0, seq))
			_, found := inc.search(seq)
			require.Equal(t, seq%2 == 0 && seq < 2*n && !doomed(seq), found)
			if found {
				kept = append(kept, seq)
			}
		}
		var rest []uint64
		for r := range inc.records.from(kept[700] - 1) {
			rest = append(rest, r.seq)
		}
		require.Equal(t, kept[700:], rest)
		require.EqualValues(t, len(rest), inc.records.between(kept[700], math.MaxUint64))
	}
}

func TestOneEntryDropsOnlySoManyRunsAndTheNextDropsTheRest(t *testing.T) {
	const sandboxes = maxDrops + 1000
	c := newCell()
	w := c.join("a")
	var changes []*nodev1.Change
	for seq := uint64(1); seq <= sandboxes; seq++ {
		changes = append(changes, &nodev1.Change{Seq: seq, Run: fmt.Sprint("job-", seq), State: apiv1.State_lost})
	}
	w.publish(changes...)
	c.head.FeedExpired = c.FeedHead() // as if their results were due too
	c.dropTail(c.FeedHead())
	for len(c.runs) == sandboxes {
		c.pass(time.Second)
	}
	require.Len(t, c.runs, sandboxes-maxDrops)
	require.Equal(t, apiv1.Error_expired, w.status(sandboxes).Error.GetCode(), "though its record has yet to be dropped")
	c.restore(t)
	c.pass(time.Second)
	require.Empty(t, c.runs)
	require.False(t, c.head.MoreToExpire)
}

func TestRecordsAndRunsAreEachDroppedInPartsWithoutWaitingForTheNextExpiry(t *testing.T) {
	const sandboxes = maxDrops + 1000
	c := newCell()
	w := c.join("a")
	var changes []*nodev1.Change
	for seq := uint64(1); seq <= sandboxes; seq++ {
		changes = append(changes, &nodev1.Change{Seq: seq, Run: fmt.Sprint("job-", seq), State: apiv1.State_lost})
	}
	w.publish(changes...)
	records := func() int { return int(c.incarnations[w.next.Incarnation].records.between(0, math.MaxUint64)) }
	runs := func() int { return len(c.runs) }
	for _, left := range []func() int{records, runs} {
		for left() == sandboxes {
			c.pass(time.Second)
		}
		require.Equal(t, sandboxes-maxDrops, left())
		c.apply(c.Chores(c.now, true, 0)...)
		require.Zero(t, left())
		c.head.FeedExpired = c.FeedHead() // until now the feed has kept the runs
		c.dropTail(c.FeedHead())
	}
}

func TestLabelsTakeLittleMoreThanTheirBytes(t *testing.T) {
	const sandboxes, mostBytesEach = 20_000, 300
	live := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	w := newCell().join("a")
	before := live()
	for seq := uint64(1); seq <= sandboxes; seq++ {
		started := change(seq, apiv1.State_running)
		value := fmt.Sprint("value-", seq)
		started.Labels = map[string]string{"task": value, "step": value, "sample": value, "model": value}
		w.publish(started)
	}
	require.Less(t, (live()-before)/sandboxes, int64(mostBytesEach))
	require.Equal(t, "value-7", decodeLabels(w.status(7).Labels)["step"])
}

func TestAReaderGetsLabelsEncoded(t *testing.T) {
	c := newCell()
	w, started := c.join("a"), change(2, apiv1.State_running)
	started.Labels = map[string]string{"a": "b"}
	w.publish(change(1, apiv1.State_running), started)

	id := &nodev1.ID{Incarnation: w.next.Incarnation, Seq: 2}
	status := c.Statuses(&nodev1.StatusRequest{Ids: []*nodev1.ID{id}}, c.now).Statuses[0]
	require.Empty(t, status.Sandbox.Labels)
	require.Equal(t, started.Labels, decodeLabels(status.Labels))

	walk := new(Walk)
	require.Empty(t, c.List(&nodev1.ListRequest{Run: "run"}, walk, c.now)[1].Labels)
	require.Equal(t, [][]byte{nil, status.Labels}, walk.Labels)
}
