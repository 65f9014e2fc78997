package client

import (
	"context"
	"crypto/rand"
	"iter"
	"time"

	"google.golang.org/grpc"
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
		req := &apiv1.ReadFeedRequest{
			Run: feed.Run, Cursor: feed.Cursor, Partition: feed.Partition, Partitions: feed.Partitions, WaitS: wait.Seconds(),
		}
		for more := true; more; {
			stream, err := call(ctx, c, (*scheduler).openFeed, req, wait)
			if err != nil {
				yield(nil, err)
				return
			}
			for page := range stream.pages(ctx, c.config.AttemptTimeout) {
				req.Cursor = page.Cursor
				more = yield(page, nil) && (wait > 0 || len(page.Results)+len(page.Lost)+len(page.ResultLost) > 0)
				if !more {
					break
				}
			}
		}
	}
}

// A feedStream is a call of ReadFeedStream that has given its first page.
type feedStream struct {
	first *apiv1.ReadFeedResponse
	rest  apiv1.Swarmbox_ReadFeedStreamClient
	close func()
}

// openFeed returns a stream that outlives ctx, which bounds only the wait for its first page.
func (s *scheduler) openFeed(ctx context.Context, req *apiv1.ReadFeedRequest, _ ...grpc.CallOption) (f feedStream, err error) {
	var streamCtx context.Context
	streamCtx, f.close = context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, f.close)()
	if f.rest, err = s.ReadFeedStream(streamCtx, req); err == nil {
		f.first, err = f.rest.Recv()
	}
	if err != nil {
		f.close()
	}
	return f, err
}

// pages yields until the stream ends, fails or is slow. If anything is wrong, the next one will say so.
func (f feedStream) pages(ctx context.Context, timeout time.Duration) iter.Seq[*apiv1.ReadFeedResponse] {
	return func(yield func(*apiv1.ReadFeedResponse) bool) {
		defer f.close()
		defer context.AfterFunc(ctx, f.close)()
		for page := f.first; page != nil && yield(page); {
			slow := time.AfterFunc(timeout, f.close)
			page, _ = f.rest.Recv()
			slow.Stop()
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

// KillRun kills every sandbox of a run. Once it has returned nil, the run's name is safe to use again.
func (c *Client) KillRun(ctx context.Context, run string) error {
	_, err := call(ctx, c, (*scheduler).KillRun, &apiv1.KillRunRequest{Run: run, Key: rand.Text()}, 0)
	return err
}
