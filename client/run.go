package client

import (
	"context"
	"iter"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// List yields the sandboxes of a run that have started and not expired, through every page. While a worker is silent
// it may miss sandboxes that began long ago. [Client.ListPages] says when.
func (c *Client) List(ctx context.Context, req *apiv1.ListRequest) iter.Seq2[*apiv1.Sandbox, error] {
	return func(yield func(*apiv1.Sandbox, error) bool) {
		for page, err := range c.ListPages(ctx, req) {
			if err != nil {
				yield(nil, err)
				return
			}
			for _, sb := range page.Sandboxes {
				if !yield(sb, nil) {
					return
				}
			}
		}
	}
}

// ListPages is List a page at a time. If any page is stale, the list may be over 5 s behind.
func (c *Client) ListPages(ctx context.Context, req *apiv1.ListRequest) iter.Seq2[*apiv1.ListResponse, error] {
	return func(yield func(*apiv1.ListResponse, error) bool) {
		for req := proto.CloneOf(req); ; {
			page, err := call(ctx, c, (*scheduler).List, req, manner{})
			if !yield(page, err) || err != nil || page.Cursor == "" {
				return
			}
			req.Cursor = page.Cursor
		}
	}
}

// Runs counts the sandboxes of each run. [Client.ListRuns] also says whether the counts are behind.
func (c *Client) Runs(ctx context.Context) ([]*apiv1.Run, error) {
	all, err := c.ListRuns(ctx)
	return all.GetRuns(), err
}

// ListRuns returns every page of runs as one. If that is stale, the counts may be over 5 s behind.
// If it is incomplete, some idle runs are not in it.
func (c *Client) ListRuns(ctx context.Context) (*apiv1.ListRunsResponse, error) {
	return c.listRuns(ctx, false)
}

// ListRunsPartial is ListRuns without the cells that are out of reach, which it names in Missing.
func (c *Client) ListRunsPartial(ctx context.Context) (*apiv1.ListRunsResponse, error) {
	return c.listRuns(ctx, true)
}

func (c *Client) listRuns(ctx context.Context, partial bool) (*apiv1.ListRunsResponse, error) {
	all := new(apiv1.ListRunsResponse)
	for req := (&apiv1.ListRunsRequest{Partial: partial}); ; {
		page, err := call(ctx, c, (*scheduler).ListRuns, req, manner{})
		if err != nil {
			return nil, err
		}
		all.Runs, all.Missing = append(all.Runs, page.Runs...), all.Missing.Union(page.Missing)
		if page.GetStale() {
			all.Stale = page.Stale
		}
		if page.GetIncomplete() {
			all.Incomplete = page.Incomplete
		}
		if page.Cursor == nil {
			return all, nil
		}
		req = &apiv1.ListRunsRequest{Cursor: *page.Cursor, Partial: partial}
	}
}

// KillRun kills every sandbox of a run. Once it has returned nil, the run's name is safe to use again.
func (c *Client) KillRun(ctx context.Context, run string) error {
	_, err := c.killRun(ctx, run, false)
	return err
}

// KillRunPartial is KillRun, but does not wait for cells that are out of reach. It returns those, or nil if the kill was complete.
// Sandboxes may go on running there. None that is created after it has returned is killed.
func (c *Client) KillRunPartial(ctx context.Context, run string) (*apiv1.Missing, error) {
	return c.killRun(ctx, run, true)
}

func (c *Client) killRun(ctx context.Context, run string, partial bool) (missing *apiv1.Missing, err error) {
	err = c.pauses.around(pauseSubject{run: run}, func(key string, abandoned []string, beganUs int64) error {
		req := &apiv1.KillRunRequest{Run: run, Key: key, AbandonedKeys: abandoned, BeganUs: beganUs, Partial: partial}
		resp, err := call(ctx, c, datedKills(), req, manner{inTurn: true})
		missing = resp.GetMissing()
		return err
	})
	return missing, err
}

// datedKills sends the attempts of one kill, in turn. Each is dated afresh, since an old date expires.
func datedKills() method[*apiv1.KillRunRequest, *apiv1.KillRunResponse] {
	first, latestUs := true, int64(0)
	return func(s *scheduler, ctx context.Context, req *apiv1.KillRunRequest, options ...grpc.CallOption) (*apiv1.KillRunResponse, error) {
		for {
			attempt := req.CloneVT()
			latestUs = max(latestUs, req.BeganUs, time.Now().UnixMicro())
			attempt.BeganUs, attempt.FirstAttempt, first = latestUs, first, false
			resp, err := s.KillRun(ctx, attempt, options...)
			refusal := apiv1.ErrorOf(err)
			if refusal.GetCode() != apiv1.Error_conflict || refusal.GetSchedulerTimeUs() <= latestUs {
				return resp, err
			}
			latestUs = refusal.GetSchedulerTimeUs()
		}
	}
}
