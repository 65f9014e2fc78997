package feed

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// behindBytes is the size of a page which suggests that more is waiting.
	behindBytes = pageBytes / 4
	// maxShelved bounds the pages that are read before they are asked for.
	maxShelved = 8
	shelfLife  = 2 * time.Second
)

// A shelf holds the next page of each reader that is behind, so that it is fetched while the last
// one travels. The first large page leaves only a mark, since the reader may go to another scheduler.
type shelf struct {
	mu    sync.Mutex
	pages map[string]chan *apiv1.ReadFeedResponse // by cursor; nil for a mark
}

func (s *shelf) take(key string) (page chan *apiv1.ReadFeedResponse, cameBack bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	page, cameBack = s.pages[key]
	delete(s.pages, key)
	return page, cameBack
}

func (s *shelf) put(key string, page chan *apiv1.ReadFeedResponse) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.pages) >= maxShelved {
		return false
	}
	if s.pages == nil {
		s.pages = map[string]chan *apiv1.ReadFeedResponse{}
	}
	s.pages[key] = page
	time.AfterFunc(shelfLife, func() { s.take(key) })
	return true
}

// ReadAhead is Read, but it begins the next page of a reader that is behind.
func (r *Reader) ReadAhead(ctx context.Context, req *apiv1.ReadFeedRequest) (resp *apiv1.ReadFeedResponse, err error) {
	at, err := parseCursor(req, len(r.cells))
	if err != nil {
		return r.Read(ctx, req)
	}
	shelved, cameBack := r.shelf.take(at.scope + req.Cursor)
	if shelved != nil {
		resp = <-shelved
	}
	if isEmpty(resp) {
		resp, err = r.Read(ctx, req)
	}
	if resp.SizeVT() < behindBytes {
		return resp, err
	}
	if !cameBack {
		r.shelf.put(at.scope+resp.Cursor, nil)
	} else if page := make(chan *apiv1.ReadFeedResponse, 1); r.shelf.put(at.scope+resp.Cursor, page) {
		next := proto.CloneOf(req)
		next.Cursor, next.WaitS = resp.Cursor, 0
		go func() {
			resp, _ := r.Read(context.WithoutCancel(ctx), next)
			page <- resp
		}()
	}
	return resp, nil
}
