package client

import (
	"cmp"
	"context"
	"io"
	"iter"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// A reader stays with one scheduler, which is cheapest for both, and moves on after this long so
	// that a few do not carry all the bytes. One that has brought few bytes stays longer.
	feedStay, lightFeedStay = 5 * time.Second, time.Minute
	lightFeedBytes          = 8 << 20
	// A page that is on its way is worth waiting for, in case its scheduler was only busy.
	silentGrace = time.Second
	// failingObjectPatience is how long Read waits for results that the store is failing. It outlasts the repair of one of
	// a store's machines. Follow has no end to reach, and waits for ever.
	failingObjectPatience, forever = 30 * time.Minute, 100 * 365 * 24 * time.Hour
)

// A Feed names a run's feed, or one partition of it, and a place in it.
type Feed struct {
	Run string
	// Cursor is that of the last page dealt with. Empty means from the start.
	Cursor string
	// Readers split a feed by each taking one Partition, from 0 to Partitions - 1.
	Partition, Partitions uint32
	// Wait is how long Follow waits for news before it yields an empty page. Default 5 s.
	Wait time.Duration
	// WithUnreadable is for a reader that looks at each page's Unreadable. Results that the store is failing then neither
	// keep Read from ending nor a page from being CaughtUp. The cursor still owes them, so reading on from it tries them again.
	WithUnreadable bool
	// Partial is the same for cells that are out of reach, which each page names in Missing.
	Partial bool
}

// Read yields the feed's pages until there is nothing new, or an error. Save each page's cursor
// together with its effects, and every result takes effect once. Results that the store is failing come after the others.
// Read waits for them for up to 30 minutes, unless RetryFor is negative. After its error, the last cursor still owes them.
func (c *Client) Read(ctx context.Context, feed Feed) iter.Seq2[*apiv1.ReadFeedResponse, error] {
	return c.pages(ctx, feed, 0)
}

// Follow is like Read, but waits for more until ctx ends.
func (c *Client) Follow(ctx context.Context, feed Feed) iter.Seq2[*apiv1.ReadFeedResponse, error] {
	return c.pages(ctx, feed, cmp.Or(feed.Wait, longPoll))
}

func (c *Client) pages(ctx context.Context, feed Feed, wait time.Duration) iter.Seq2[*apiv1.ReadFeedResponse, error] {
	return func(yield func(*apiv1.ReadFeedResponse, error) bool) {
		req := &apiv1.ReadFeedRequest{
			Run: feed.Run, Cursor: feed.Cursor, Partition: feed.Partition, Partitions: feed.Partitions, WaitS: wait.Seconds(),
			WithUnreadable: feed.WithUnreadable, Partial: feed.Partial,
		}
		objectPatience := failingObjectPatience
		if wait > 0 {
			objectPatience = forever
		}
		var outage, failingObject patience
		timeout, more := c.config.AttemptTimeout, true
		s, answering := c.pick(manner{}, nil)
		for since, bytes := time.Now(), 0; ; {
			began, missed := time.Now(), false
			err := s.readFeed(ctx, answering, req, wait, timeout, func(page *apiv1.ReadFeedResponse) bool {
				outage, failingObject = patience{}, patience{}
				timeout, req.Cursor = c.config.AttemptTimeout, page.Cursor
				missed = page.Missing != nil // another scheduler may reach them
				bytes += page.SizeVT()
				more = yield(page, nil) && (wait > 0 || len(page.Results)+len(page.Lost)+len(page.ResultLost) > 0)
				return more
			})
			if !more {
				return
			}
			if err != nil {
				timeout = c.longer(timeout, time.Since(began))
				retrying, p := c, &outage
				if apiv1.ErrorOf(err).GetObjectFailing() && c.config.RetryFor >= 0 {
					outage = patience{} // all else works
					retrying, p = c.WithPatience(max(c.config.RetryFor, objectPatience), 0), &failingObject
				}
				if e := errorOf(err); !retrying.pause(ctx, p, e) {
					yield(nil, e)
					return
				}
			}
			if stayed := time.Since(since); err != nil || missed || answering.Err() != nil || stayed > lightFeedStay || stayed > feedStay && bytes > lightFeedBytes {
				s, answering = c.pick(manner{}, s)
				since, bytes = time.Now(), 0
			}
		}
	}
}

// readFeed takes each page of one stream. It gives up if the scheduler falls silent, which the
// cursor makes safe.
func (s *scheduler) readFeed(ctx, answering context.Context, req *apiv1.ReadFeedRequest, wait, timeout time.Duration, take func(*apiv1.ReadFeedResponse) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(answering, func() {
		ctxtime.Sleep(ctx, silentGrace)
		cancel()
	})()
	var stream apiv1.Swarmbox_ReadFeedStreamClient
	var page *apiv1.ReadFeedResponse
	receive := func(onePage context.Context) (err error) {
		defer context.AfterFunc(onePage, cancel)()
		if stream == nil {
			stream, err = s.bulk.ReadFeedStream(ctx, req)
			if err != nil {
				return err
			}
		}
		page, err = stream.Recv()
		if err == io.EOF {
			return nil
		}
		return err
	}
	for attempt := (Attempt{URL: s.url, Sent: time.Now()}); ; {
		err := s.watch(ctx, wait, timeout, receive)
		if err == nil && page == nil {
			return nil
		}
		attempt.report(ctx, page, err)
		if err != nil || !take(page) {
			return err
		}
	}
}
