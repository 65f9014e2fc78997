package feed

import (
	"context"
	"sync"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// behindBytes is the size of a page which suggests that more is waiting.
	behindBytes = pageBytes / 4
	// maxStreamPages ends a stream, so that a reader's bytes move between schedulers.
	maxStreamPages = 32
	// maxLongStreams bounds the streams that continue after a large first page. Each holds about three pages in memory
	// while its reader pauses.
	maxLongStreams = 8
)

// Stream sends the next page of a feed and, while they are large, those after it. If send returns
// before its page has arrived, as gRPC's does, then the next is fetched meanwhile.
func (r *Reader) Stream(ctx context.Context, req *apiv1.ReadFeedRequest, send func(*apiv1.ReadFeedResponse) error) error {
	for sent := 0; sent < maxStreamPages; sent++ {
		var loans loans
		resp, err := r.read(ctx, req, &loans)
		if err == nil && (sent == 0 || !isEmpty(resp)) {
			err = send(resp)
		}
		loans.repay()
		if err != nil || resp.SizeVT() < behindBytes {
			return err
		}
		if sent == 0 {
			if !r.longStreams.TryAcquire(1) {
				return nil
			}
			defer r.longStreams.Release(1)
		}
		req = req.CloneVT()
		req.Cursor, req.WaitS = resp.Cursor, 0
	}
	return nil
}

// loans is what a page has taken of the scheduler's memory budget.
type loans struct {
	mu     sync.Mutex
	gives  []func()
	repaid bool
}

func (l *loans) add(give func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.repaid { // the shard finished after the page was sent
		give()
	} else {
		l.gives = append(l.gives, give)
	}
}

func (l *loans) repay() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, give := range l.gives {
		give()
	}
	l.gives, l.repaid = nil, true
}
