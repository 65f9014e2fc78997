package collector

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// The cache serves readers that keep up: a quarter of a minute of a full-size cell's results.
	maxCachedBytes    = 128 << 20
	maxCachedSegments = 1024
	maxExtentBytes    = 2 * sandbox.MaxResultBytes
)

// Read returns an extent from memory if this collector wrote it lately, and else from the store.
func (c *collector) Read(ctx context.Context, extent *nodev1.Extent) (*nodev1.ReadResponse, error) {
	if extent.Segment == nil || extent.Length == 0 || extent.Length > maxExtentBytes {
		return nil, sandbox.BadRequest("an extent needs a segment, and a length of 1 to %d bytes", maxExtentBytes)
	}
	if data, ok := c.cache.get(extent); ok {
		return &nodev1.ReadResponse{Data: data}, nil
	}
	if _, _, err := c.folderAndClock(); err != nil {
		return nil, err
	}
	key := extentKey{segment.Name(extent.Segment), extent.Offset, extent.Length}
	if failing := c.reads.failing.errorFor(key); failing != nil {
		if c.reads.failing.justFailed(key) {
			return nil, failing
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, failingPatience)
		defer cancel()
	}
	got, err := c.readStore(ctx, key, extent.Lengths)
	if err != nil {
		return nil, cmp.Or(c.reads.failing.errorFor(key), c.unavailable(fmt.Errorf("reading %s: %w", key.name, err)))
	}
	return &nodev1.ReadResponse{Data: got.Data, Unreadable: got.Unreadable}, nil
}

// Recall never waits, so one call can serve many readers.
func (c *collector) Recall(_ context.Context, req *nodev1.RecallRequest) (*nodev1.RecallResponse, error) {
	resp, room := &nodev1.RecallResponse{Data: make([][]byte, len(req.Extents))}, maxExtentBytes
	for i, extent := range req.Extents {
		if data, ok := c.cache.get(extent); ok && len(data) <= room {
			resp.Data[i], room = data, room-len(data)
		}
	}
	return resp, nil
}

// A cache holds the latest segments. Feeds are read in order, so the oldest is dropped first.
type cache struct {
	mu       sync.Mutex
	segments map[cacheKey][]byte
	order    []cacheKey
	bytes    int
}

type cacheKey struct {
	bornMs int64
	nonce  uint64
}

func (c *cache) add(id *nodev1.Segment, data []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.segments == nil {
		c.segments = map[cacheKey][]byte{}
	}
	key := cacheKey{id.BornMs, id.Nonce}
	c.segments[key], c.order, c.bytes = data, append(c.order, key), c.bytes+len(data)
	for c.bytes > maxCachedBytes || len(c.order) > maxCachedSegments {
		c.bytes -= len(c.segments[c.order[0]])
		delete(c.segments, c.order[0])
		c.order = c.order[1:]
	}
}

func (c *cache) get(extent *nodev1.Extent) ([]byte, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	data := c.segments[cacheKey{extent.Segment.GetBornMs(), extent.Segment.GetNonce()}]
	end := int(extent.Offset) + int(extent.Length)
	if end > len(data) {
		return nil, false
	}
	return data[extent.Offset:end], true
}
