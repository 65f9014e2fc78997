package client

import (
	"context"
	"iter"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A Feed names a run's feed, or one partition of it, and a place in it.
type Feed struct {
	Run string
	// Cursor is that of the last page dealt with. Empty means from the start.
	Cursor string
	// Readers split a feed by each taking one Partition, from 0 to Partitions - 1.
	Partition, Partitions uint32
}

// Read yields the feed's pages until there is nothing new, or an error. Save each page's cursor
// together with its effects, and every result takes effect once.
func (c *Client) Read(ctx context.Context, feed Feed) iter.Seq2[*apiv1.ReadFeedResponse, error] {
	return c.pages(ctx, feed, 0)
}

// Follow is like Read, but waits for more until ctx ends.
func (c *Client) Follow(ctx context.Context, feed Feed) iter.Seq2[*apiv1.ReadFeedResponse, error] {
	return c.pages(ctx, feed, longPoll)
}

func (c *Client) pages(ctx context.Context, feed Feed, wait time.Duration) iter.Seq2[*apiv1.ReadFeedResponse, error] {
	return func(yield func(*apiv1.ReadFeedResponse, error) bool) {
		for cursor := feed.Cursor; ; {
			page, err := call(ctx, c, (*scheduler).ReadFeed, &apiv1.ReadFeedRequest{
				Run: feed.Run, Cursor: cursor, Partition: feed.Partition, Partitions: feed.Partitions, WaitS: wait.Seconds(),
			}, wait)
			if !yield(page, err) || err != nil {
				return
			}
			if wait == 0 && len(page.Results)+len(page.Lost)+len(page.ResultLost) == 0 {
				return
			}
			cursor = page.Cursor
		}
	}
}

// List yields the sandboxes of a run that have started and not expired, through every page.
func (c *Client) List(ctx context.Context, req *apiv1.ListRequest) iter.Seq2[*apiv1.Sandbox, error] {
	return func(yield func(*apiv1.Sandbox, error) bool) {
		for req := proto.CloneOf(req); ; {
			page, err := call(ctx, c, (*scheduler).List, req, 0)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, sb := range page.Sandboxes {
				if !yield(sb, nil) {
					return
				}
			}
			if req.Cursor = page.Cursor; req.Cursor == "" {
				return
			}
		}
	}
}

// Runs counts the sandboxes of each run.
func (c *Client) Runs(ctx context.Context) ([]*apiv1.Run, error) {
	resp, err := call(ctx, c, (*scheduler).ListRuns, &apiv1.ListRunsRequest{}, 0)
	return resp.GetRuns(), err
}

// KillRun kills every live sandbox of a run.
func (c *Client) KillRun(ctx context.Context, run string) error {
	_, err := call(ctx, c, (*scheduler).KillRun, &apiv1.KillRunRequest{Run: run}, 0)
	return err
}
