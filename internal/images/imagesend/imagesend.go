// Package imagesend answers ReadImage, for collectors and workers alike. Each sends to only a few workers at
// a time and refuses the rest, who go to those few once they have it. So the time that an image takes to
// reach a fleet grows with the logarithm of the fleet's size.
package imagesend

import (
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	maxSends, maxSendsOfOneImage = 8, 2
	messageBytes                 = 256 << 10
	// stuckAfter is how long a receiver may take no message before it stops counting against those limits.
	stuckAfter = 2 * time.Second
)

// A Sender is ready as it is, and safe for concurrent use.
type Sender struct {
	mu      sync.Mutex
	sending map[string]int // by SHA-256
	total   int
}

// Send passes a file to send. read returns at least one byte of it, from an offset on.
func (s *Sender) Send(req *nodev1.ReadImageRequest, read func(offset uint64) ([]byte, error), send func(*nodev1.ReadResponse) error) error {
	sum := string(req.File.GetSha256())
	if !s.begin(sum) {
		return sandbox.Refused("it is sending as many images as it may")
	}
	end := sync.OnceFunc(func() { s.end(sum) })
	defer end()
	for offset := req.Offset; offset < req.File.GetBytes(); {
		data, err := read(offset)
		if err != nil {
			return sandbox.Unavailable("%v", err)
		}
		for part := range slices.Chunk(data, messageBytes) {
			stuck := time.AfterFunc(stuckAfter, end)
			err := send(&nodev1.ReadResponse{Data: part})
			stuck.Stop()
			if err != nil {
				return err
			}
		}
		offset += uint64(len(data))
	}
	return nil
}

func (s *Sender) begin(sum string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.total >= maxSends || s.sending[sum] >= maxSendsOfOneImage {
		return false
	}
	if s.sending == nil {
		s.sending = map[string]int{}
	}
	s.sending[sum]++
	s.total++
	return true
}

func (s *Sender) end(sum string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sending[sum]--
	s.total--
	if s.sending[sum] == 0 {
		delete(s.sending, sum)
	}
}
