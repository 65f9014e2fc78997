package cache

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// maxSentBytesPerS bounds what other workers take from this one. Those that it refuses go elsewhere.
const maxSentBytesPerS = 256 << 20

var errLacks = sandbox.NotFound("the worker lacks that part of the layer")

// ReadLayer sends chunks, or a part of an index, to another worker. As a relay it first fetches the chunks that it lacks.
func (c *Cache) ReadLayer(ctx context.Context, req *nodev1.ReadLayerRequest) (*nodev1.ReadLayerResponse, error) {
	bytes, err := images.CheckRead(req)
	if err != nil {
		return nil, err
	}
	var l *layer
	c.mu.Lock()
	if f := c.files[fileNameOf(req.Layer)]; f != nil {
		l = f.open
	}
	c.mu.Unlock()
	if l == nil || l.index() == nil {
		return nil, errLacks
	}
	if c.sending.TokensAt(time.Now()) < float64(bytes) {
		return nil, sandbox.Refused("the worker is sending as much as it may")
	}
	if req.Mode == optional {
		var wanted []uint32
		for _, r := range req.Ranges {
			wanted = append(wanted, l.chunksIn(int64(r.Offset), int64(r.Bytes))...)
		}
		_ = l.fetchIfRoom(ctx, wanted) // the file then says what has come
	}
	resp := &nodev1.ReadLayerResponse{Data: make([]byte, bytes)}
	rest := resp.Data
	for _, r := range req.Ranges {
		if !l.readChecked(rest[:r.Bytes], int64(r.Offset)) {
			return nil, errLacks
		}
		rest = rest[r.Bytes:]
	}
	c.sending.ReserveN(time.Now(), bytes)
	return resp, nil
}

// readChecked spares the other worker from being sent holes. That checks again.
func (l *layer) readChecked(into []byte, offset int64) bool {
	_, err := l.data.ReadAt(into, offset)
	for i := l.chunks.FromStored(offset); i < len(l.chunks) && len(into) > 0; i++ {
		c := &l.chunks[i]
		if len(into) < int(c.StoredBytes) || !c.Is(into[:c.StoredBytes]) {
			return false
		}
		into = into[c.StoredBytes:]
	}
	return err == nil
}
