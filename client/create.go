package client

import (
	"context"
	"crypto/rand"
	"fmt"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// One call carries at most this much. A single larger request goes alone.
const (
	maxBatchCreates = 1000
	maxBatchBytes   = 16 << 20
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
	pending := make([]*creation, len(requests))
	for i, req := range requests {
		pending[i] = &creation{request: withKey(req), answer: &answers[i]}
	}
	var p patience
	for {
		if pending = c.offerAll(ctx, pending, &p); len(pending) == 0 || !p.pause(ctx) {
			return answers
		}
	}
}

// offerAll sends each creation once, and returns those that should be sent again.
func (c *Client) offerAll(ctx context.Context, pending []*creation, p *patience) (again []*creation) {
	for len(pending) > 0 {
		count, bytes := nextBatch(pending)
		for i, e := range c.offer(ctx, pending[:count], bytes) {
			if e == nil {
				continue
			}
			pending[i].fail(e, ctx.Err())
			if p.allows(&c.config, e) {
				again = append(again, pending[i])
			}
		}
		pending = pending[count:]
	}
	return again
}

// A creation is one request on its way to an answer.
type creation struct {
	request *apiv1.CreateRequest
	answer  *Answer
	// mayStart is set once an attempt has gone unanswered.
	mayStart bool
}

func (cr *creation) fail(e *Error, cause error) {
	cr.mayStart = cr.mayStart || e.Kind == ErrUnavailable
	failure := &Error{Kind: e.Kind, Message: e.Message, Key: cr.request.Key, cause: cause}
	if e.Kind == ErrRefused && cr.mayStart {
		// A refusal speaks only for its own attempt. The earlier one may still be on its way.
		failure.Kind, failure.Message = ErrUnavailable, "an attempt went unanswered, and a later one was refused: "+e.Message
	}
	cr.answer.Err = failure
}

// offer sends one batch once. It records each success, and returns each failure.
func (c *Client) offer(ctx context.Context, batch []*creation, bytes int) []*Error {
	req := &apiv1.CreateBatchRequest{Requests: make([]*apiv1.CreateRequest, len(batch))}
	for i, cr := range batch {
		req.Requests[i] = cr.request
	}
	resp, e := attempt(ctx, c, (*scheduler).CreateBatch, req, timeToSend(bytes))
	if e == nil && len(resp.Answers) != len(batch) {
		e = errorOf(fmt.Errorf("%d requests got %d answers", len(batch), len(resp.Answers)))
	}
	failures := make([]*Error, len(batch))
	for i, cr := range batch {
		switch {
		case e != nil:
			failures[i] = e
		case resp.Answers[i].Error != nil:
			failures[i] = errorOf(resp.Answers[i].Error)
		default:
			*cr.answer = Answer{Sandbox: resp.Answers[i].Sandbox}
		}
	}
	return failures
}

func nextBatch(pending []*creation) (count, bytes int) {
	for _, cr := range pending[:min(len(pending), maxBatchCreates)] {
		size := cr.request.SizeVT()
		if count > 0 && bytes+size > maxBatchBytes {
			break
		}
		count, bytes = count+1, bytes+size
	}
	return count, bytes
}

func withKey(req *apiv1.CreateRequest) *apiv1.CreateRequest {
	if req.GetKey() != "" {
		return req
	}
	keyed := &apiv1.CreateRequest{}
	proto.Merge(keyed, req)
	keyed.Key = rand.Text()
	return keyed
}
