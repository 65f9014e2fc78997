package feed

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestACopyOfAnIndexThatHangsDoesNotHideTheOther(t *testing.T) {
	r, cells := newCells(t, 1)
	var builder feedindex.Builder
	builder.Add(&nodev1.FeedEntry{Position: 1, Run: "run"})
	data, file := builder.Pack(0, 1)
	file.Copies = []*nodev1.Segment{{Nonce: 1, Index: true}, {Nonce: 2, Index: true}}
	cells[0].segments[1], cells[0].segments[2] = data, data
	var reads atomic.Int32
	firstHangs := func(ctx context.Context) {
		if reads.Add(1) == 1 {
			<-ctx.Done()
		}
	}
	cells[0].beforeRead.Store(&firstHangs)

	entries, err := r.filed(t.Context(), 0, feedindex.Find(file, feedindex.Fingerprint("run"), 0), "run")
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
