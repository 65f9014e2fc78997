package client

import (
	"context"
	"crypto/rand"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// One call carries at most this much. A single larger request goes alone.
	maxBatchCreates = 1000
	maxBatchBytes   = 16 << 20
	// A longer list is sent this many batches at a time.
	maxBatchesAtOnce = 16
)

// An Answer holds a sandbox or an error.
type Answer struct {
	Sandbox *apiv1.Sandbox
	Err     error
}

// Create returns once a worker has accepted the sandbox. A request with no key is sent with a new
// one, so retries within this call cannot start it twice. The request is not changed.
func (c *Client) Create(ctx context.Context, req *apiv1.CreateRequest) (*apiv1.Sandbox, error) {
	answer := c.CreateBatch(ctx, []*apiv1.CreateRequest{req})[0]
	return answer.Sandbox, answer.Err
}

// CreateBatch is Create for any number of requests. Answers are in the order of the requests.
func (c *Client) CreateBatch(ctx context.Context, requests []*apiv1.CreateRequest) []Answer {
	answers := make([]Answer, len(requests))
	var unanswered, calls sync.WaitGroup
	unanswered.Add(len(requests))
	ctx, cancel := context.WithCancel(ctx)
	defer calls.Wait()
	defer cancel()
	calls.Go(func() {
		c.CreateEach(ctx, requests, func(i int, answer Answer) {
			answers[i] = answer
			unanswered.Done()
		})
	})
	unanswered.Wait()
	return answers
}

// CreateEach is CreateBatch, but no answer waits for a slower one. It calls answered once for each
// request, with its index, and perhaps from several goroutines at once. It returns when no call is
// open, so after the last answer it may still be waiting for a silent scheduler, until ctx ends.
func (c *Client) CreateEach(ctx context.Context, requests []*apiv1.CreateRequest, answered func(int, Answer)) {
	var batches errgroup.Group
	batches.SetLimit(maxBatchesAtOnce - 1) // and the last, here
	b := &batch{client: c, answered: answered}
	for i, req := range requests {
		size := req.SizeVT()
		if full := b; len(b.creations) == maxBatchCreates || i > 0 && b.bytes+size > maxBatchBytes {
			batches.Go(func() error { full.settle(ctx); return nil })
			b = &batch{client: c, answered: answered}
		}
		b.creations, b.bytes = append(b.creations, &creation{index: i, request: c.withServicesImages(c.withLogin(c.withPull(c.withIsolation(withKey(req)))))}), b.bytes+size
	}
	b.settle(ctx)
	_ = batches.Wait() // the errors are in the answers
}

// Void keeps a create whose outcome is unknown from starting later. It needs no room. It returns the key's sandbox, which
// may be live if the create had got through, and otherwise ends at once as killed.
func (c *Client) Void(ctx context.Context, req *apiv1.CreateRequest) (*apiv1.Sandbox, error) {
	void := func(s *scheduler, ctx context.Context, req *apiv1.CreateRequest, options ...grpc.CallOption) (*apiv1.Sandbox, error) {
		resp, err := s.CreateBatch(ctx, &apiv1.CreateBatchRequest{Requests: []*apiv1.CreateRequest{req}, Void: true}, options...)
		if err != nil {
			return nil, err
		}
		if failure := resp.Answers[0].Error; failure != nil {
			return nil, failure
		}
		return resp.Answers[0].Sandbox, nil
	}
	return call(ctx, c, void, c.withIsolation(req), manner{})
}

func (c *Client) withIsolation(req *apiv1.CreateRequest) *apiv1.CreateRequest {
	if c.config.Isolation != "" && req.Isolation == "" {
		req = req.CloneVT()
		req.Isolation = c.config.Isolation
	}
	return req
}

func withKey(req *apiv1.CreateRequest) *apiv1.CreateRequest {
	if req.GetKey() != "" {
		return req
	}
	keyed := &apiv1.CreateRequest{}
	proto.Merge(keyed, req)
	keyed.Key, keyed.FirstAttempt = rand.Text(), true
	return keyed
}
