package feed

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestPartitionsCoverEveryCellExactlyOnce(t *testing.T) {
	for cells := uint32(1); cells <= 9; cells++ {
		for partitions := uint32(1); partitions <= 30; partitions++ {
			byCell := make([][]shard, cells)
			for partition := range partitions {
				shards := shardsOf(partition, partitions, cells)
				require.NotEmpty(t, shards)
				for _, l := range shards {
					byCell[l.cell] = append(byCell[l.cell], l)
				}
			}
			for cell, shards := range byCell {
				require.NotEmpty(t, shards)
				for part, l := range shards {
					require.Equal(t, shard{cell: uint32(cell), part: uint32(part), parts: uint32(len(shards))}, l)
				}
			}
		}
	}
}

func TestCursorWorksOnlyWhereItWasGiven(t *testing.T) {
	const cells = 4
	good := &apiv1.ReadFeedRequest{Run: "run", Partition: 1, Partitions: 2}
	c, err := parseCursor(good, cells, 0)
	require.NoError(t, err)
	c.shards[0].position, c.shards[1].position = 1<<64-1, 300
	good.Cursor = c.String()
	require.Equal(t, good.Cursor, url.QueryEscape(good.Cursor))
	parsed, err := parseCursor(good, cells, 0)
	require.NoError(t, err)
	require.Equal(t, c, parsed)

	for i, spoil := range []func(*apiv1.ReadFeedRequest){
		func(r *apiv1.ReadFeedRequest) { r.Run = "other" },
		func(r *apiv1.ReadFeedRequest) { r.Partition = 0 },
		func(r *apiv1.ReadFeedRequest) { r.Partitions = 3 },
		func(r *apiv1.ReadFeedRequest) { r.Partition, r.Cursor = 2, "" },
		func(r *apiv1.ReadFeedRequest) { r.Cursor = r.Cursor[:len(r.Cursor)-1] },
		func(r *apiv1.ReadFeedRequest) { r.Cursor += "AA" },
		func(r *apiv1.ReadFeedRequest) { r.Cursor = "-" + r.Cursor[1:] },
	} {
		bad := good.CloneVT()
		spoil(bad)
		_, err := parseCursor(bad, cells, 0)
		require.Equal(t, apiv1.Error_bad_request, apiv1.ErrorOf(err).GetCode(), i)
	}
}

func FuzzParseCursor(f *testing.F) {
	first, _ := parseCursor(&apiv1.ReadFeedRequest{}, 3, 0)
	f.Add(first.String(), uint32(0), uint32(0), uint8(2))
	f.Add("________________", uint32(7), uint32(9), uint8(0))
	f.Fuzz(func(t *testing.T, text string, partition, partitions uint32, cells uint8) {
		c, err := parseCursor(&apiv1.ReadFeedRequest{Cursor: text, Partition: partition, Partitions: partitions}, 1+int(cells), 0)
		if err != nil {
			require.Equal(t, apiv1.Error_bad_request, apiv1.ErrorOf(err).Code)
			return
		}
		require.NotEmpty(t, c.shards)
		require.Contains(t, []string{"", c.String()}, text)
	})
}

func TestACursorKeepsItsPlaceWhenCellsAreAdded(t *testing.T) {
	req := &apiv1.ReadFeedRequest{Run: "r", Partition: 1, Partitions: 3}
	var had []shard
	for added := range 3 {
		c, err := parseCursor(req, 2, added)
		require.NoError(t, err)
		if added > 0 {
			require.Equal(t, append(had, shard{cell: uint32(1 + added), part: 1, parts: 3, unreadSinceMs: 1}), c.shards)
		}
		last := &c.shards[len(c.shards)-1]
		last.origin, last.position, last.unreadSinceMs = 7, 100, 0
		had, req.Cursor = c.shards, c.String()
	}
	_, err := parseCursor(req, 2, 1)
	require.True(t, apiv1.ErrorOf(err).Retryable, "a scheduler that is behind must not call it a bad one")
}
