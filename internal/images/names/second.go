package names

import (
	"context"
	"time"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// secondAfter is longer than a collector that is well takes, and leaves the second some of a create's patience.
const secondAfter = 550 * time.Millisecond

// A reply is one collector's.
type reply struct {
	peer    *nodev1.Peer
	askedAt time.Time
	resp    *nodev1.PrepareImageResponse
	err     error
}

// askFirst returns the reply of the first of some collectors. While that is silent, an image that the second has ready will do.
// The second converts nothing, since the first may be silent only because it is busy converting.
func (c *Cache) askFirst(peers []*nodev1.Peer, req *nodev1.PrepareImageRequest, timeout time.Duration) reply {
	replies := make(chan reply, 2)
	send := func(peer *nodev1.Peer, onlyIfPulled bool) {
		own := &nodev1.PrepareImageRequest{
			Image: req.Image, RegistryAuth: req.RegistryAuth, Recheck: req.Recheck, WaitedMs: req.WaitedMs, Collectors: req.Collectors, OnlyIfPulled: onlyIfPulled,
		}
		if req.Known.GetCell() == peer.Cell { // another cell's store may be another
			own.Known = req.Known
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), timeout)
			defer cancel()
			r := reply{peer: peer, askedAt: time.Now()}
			if r.resp, r.err = c.fleet.Dial(peer.Cell, peer.Address).PrepareImage(ctx, own); r.err != nil && !onlyIfPulled {
				c.failures.Note(peer.Address, avoidFor)
			}
			replies <- r
		}()
	}
	send(peers[0], false)
	for silence := time.After(secondAfter); ; {
		select {
		case r := <-replies:
			if r.peer == peers[0] || r.resp.GetImage() != nil {
				return r
			}
		case <-silence:
			if len(peers) > 1 && !req.Recheck {
				send(peers[1], true)
			}
		}
	}
}
