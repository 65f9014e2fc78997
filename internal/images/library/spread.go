package library

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// Of each image, the latest maxHolders are remembered, and a worker is told of holdersTold.
	maxHolders, holdersTold = 256, 4
	maxTracked              = 4096
)

// A tracker knows who has lately had each image. It is only advice, since workers check what they are sent.
type tracker struct {
	mu      sync.Mutex
	holders map[string][]*nodev1.Peer // by SHA-256, oldest first
	damaged []string                  // by keyOf, oldest first
}

// Find names some workers that have an image, or notes that the caller is one.
func (l *Library) Find(req *nodev1.FindImageRequest) *nodev1.FindImageResponse {
	t, sum := &l.tracker, string(req.Sha256)
	t.mu.Lock()
	defer t.mu.Unlock()
	holders, resp := t.holders[sum], &nodev1.FindImageResponse{}
	if req.Holder == nil {
		for _, i := range rand.Perm(len(holders))[:min(holdersTold, len(holders))] {
			resp.Holders = append(resp.Holders, holders[i])
		}
		return resp
	}
	if t.holders == nil {
		t.holders = map[string][]*nodev1.Peer{}
	}
	for other := range t.holders { // in no order
		if len(t.holders) < maxTracked {
			break
		}
		delete(t.holders, other)
	}
	holders = slices.DeleteFunc(holders, func(holder *nodev1.Peer) bool { return holder.Address == req.Holder.Address })
	t.holders[sum] = append(holders[max(0, len(holders)+1-maxHolders):], req.Holder)
	return resp
}

// Send passes an image from the store to send, unless too many are being sent.
func (l *Library) Send(ctx context.Context, req *nodev1.ReadImageRequest, send func(*nodev1.ReadResponse) error) error {
	return l.sender.Send(req, func(offset uint64) ([]byte, error) {
		data, err := l.shelf.readFrom(ctx, req.File, offset)
		if errors.Is(err, errDamaged) {
			l.logger.Error("the store has damaged or lost an image, which will be converted again", "chunks", chunksOf(req.File))
			l.tracker.noteDamage(req.File)
		}
		return data, err
	}, send)
}

func (t *tracker) noteDamage(file *nodev1.ImageFile) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !slices.Contains(t.damaged, keyOf(file)) {
		t.damaged = append(t.damaged[max(0, len(t.damaged)+1-maxTracked):], keyOf(file))
	}
}

func (t *tracker) isDamaged(file *nodev1.ImageFile) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Contains(t.damaged, keyOf(file))
}

// keyOf has the size, so that a worker which asks for more than there is cannot have an image taken for damaged.
func keyOf(file *nodev1.ImageFile) string { return fmt.Sprint(chunksOf(file), file.GetBytes()) }
