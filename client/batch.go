package client

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// bulkBytes is the size from which a batch would hold up the calls behind it.
const bulkBytes = 1 << 20

// A batch is as many creates as fit in one call, on their way to their answers.
type batch struct {
	client   *Client
	answered func(int, Answer)
	bytes    int

	mu        sync.Mutex // guards the creations too
	attempts  int
	creations []*creation
	tooLarge  bool // it is to be sent in halves
}

type creation struct {
	index   int
	request *apiv1.CreateRequest
	failure *Error // the latest
	// unknown counts the attempts that have not been refused, any of which may start the sandbox.
	unknown int
	settled bool
}

// settle gives every creation its answer, and returns when no call is open.
func (b *batch) settle(ctx context.Context) {
	how := manner{creates: true}
	if len(b.creations) > 0 {
		how.kind = kindOf(b.creations[0].request)
	}
	if cells := int(b.client.cells.Load()); cells > 0 && cells <= topology.MinRanges && len(b.creations) == 1 {
		how.preferred, how.standIns = b.client.forCell(int(sandbox.KeyOf(b.creations[0].request).Home(topology.FirstHomes(cells))), cells)
	}
	e := b.client.persist(ctx, how, b.attempt)
	open := slices.DeleteFunc(b.creations, func(c *creation) bool { return c.settled })
	if b.tooLarge && len(open) > 0 {
		for half := range slices.Chunk(open, (len(open)+1)/2) {
			(&batch{client: b.client, answered: b.answered, bytes: b.bytes, creations: half}).settle(ctx)
		}
		return
	}
	for _, c := range open {
		b.fail(c, cmp.Or(c.failure, e), ctx.Err())
	}
}

// attempt sends the creations that have no answer yet. It fails if some are to be sent again.
func (b *batch) attempt(ctx context.Context, s *scheduler, timeout time.Duration) (acceptedAny bool, again error) {
	number, open, req := b.begin()
	if len(open) == 0 {
		return false, nil
	}
	record := Attempt{URL: s.url, Sent: time.Now(), Again: number > 1}
	take := func(some *apiv1.SomeAnswers) {
		b.mu.Lock()
		defer b.mu.Unlock()
		var taken []*creation
		reply := &apiv1.SomeAnswers{}
		for n, i := range some.Indexes {
			if n < len(some.Answers) && int(i) < len(open) && open[i] != nil {
				reply.Indexes, reply.Answers = append(reply.Indexes, uint32(open[i].index)), append(reply.Answers, some.Answers[n])
				taken, open[i] = append(taken, open[i]), nil
			}
		}
		if len(taken) > 0 {
			record.report(ctx, reply, nil)
		}
		for n, answer := range reply.Answers {
			acceptedAny = acceptedAny || answer.Error == nil
			if b.conclude(taken[n], answer, number == b.attempts) && (again == nil || answer.Error.Code != apiv1.Error_refused) {
				again = answer.Error
			}
		}
		if acceptedAny {
			s.pool.accepted(record.Sent)
			if len(req.Requests) == 1 {
				s.acceptedOne(record.Sent)
			}
		}
	}

	err := s.watch(ctx, 0, timeout+timeToSend(b.bytes), func(ctx context.Context) error {
		defer s.watchCreate(ctx, record.Sent)()
		req.Date = s.clock.date(b.bytes)
		return b.send(ctx, s, req, take)
	})
	s.clock.learn(err)
	if len(req.Requests) > 1 && apiv1.ErrorOf(err).GetCode() == apiv1.Error_bad_request {
		b.split(open)
		return acceptedAny, nil
	}
	rest := &apiv1.SomeAnswers{}
	for i, c := range open {
		if c != nil {
			rest.Indexes, rest.Answers = append(rest.Indexes, uint32(i)), append(rest.Answers, &apiv1.Answer{Error: cmp.Or(apiv1.ErrorOf(err), errNoAnswer)})
		}
	}
	take(rest)
	if again != nil && connectionFailed(err) {
		return acceptedAny, err
	}
	return acceptedAny, again
}

// split is for a call that was rejected as a whole, and so started nothing. Only a request that fails alone is at fault.
func (b *batch) split(open []*creation) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.tooLarge = true
	for _, c := range open {
		if c != nil {
			c.unknown--
		}
	}
}

// begin numbers an attempt, and returns what it is to send.
func (b *batch) begin() (number int, open []*creation, req *apiv1.CreateBatchRequest) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.attempts++
	req = &apiv1.CreateBatchRequest{}
	for _, c := range b.creations {
		if c.settled {
			continue
		}
		if c.unknown > 0 && c.request.FirstAttempt {
			c.request = c.request.CloneVT()
			c.request.FirstAttempt = false
		}
		c.unknown++
		open, req.Requests = append(open, c), append(req.Requests, c.request)
	}
	return b.attempts, open, req
}

// send passes answers to take as they come.
func (b *batch) send(ctx context.Context, s *scheduler, req *apiv1.CreateBatchRequest, take func(*apiv1.SomeAnswers)) error {
	api := s.SwarmboxClient
	if b.bytes >= bulkBytes {
		api = s.bulk
	}
	if len(req.Requests) == 1 { // a plain call costs both ends less than a stream
		reply, err := api.CreateBatch(ctx, req)
		s.pool.learn(reply)
		take(&apiv1.SomeAnswers{Indexes: []uint32{0}, Answers: reply.GetAnswers()})
		return err
	}
	stream, err := api.CreateStream(ctx, req)
	for err == nil {
		var some *apiv1.SomeAnswers
		some, err = stream.Recv()
		if err == nil {
			take(some)
		}
	}
	if err == io.EOF {
		return nil
	}
	return err
}

// conclude gives a creation its answer, or reports that it must be sent again. A failure of an earlier attempt is ignored,
// since the latest attempt may be starting the sandbox.
func (b *batch) conclude(c *creation, answer *apiv1.Answer, latest bool) (again bool) {
	if c.settled {
		return false
	}
	if answer.Error == nil {
		c.settled = true
		b.answered(c.index, Answer{Sandbox: answer.Sandbox})
		return false
	}
	failure := errorOf(answer.Error)
	if failure.Kind == ErrRefused {
		c.unknown--
	}
	if latest || c.failure == nil || c.failure.Kind != ErrRefused {
		c.failure = failure
	}
	// A single create's first attempt may only have stalled, and persist then waits for its answer.
	mayYetHear := failure.Kind == ErrRefused && c.unknown > 0 && len(b.creations) == 1
	if !failure.Retryable() || latest && b.client.retryFor(failure) < 0 && !mayYetHear {
		b.fail(c, failure, nil)
	}
	return !c.settled
}

func (b *batch) fail(c *creation, failure *Error, cause error) {
	e := *failure
	e.Key, e.cause = c.request.Key, cause
	if e.Kind == ErrRefused && c.unknown > 0 {
		// A refusal covers only its own attempt. An earlier attempt may still start the sandbox.
		e.Kind, e.Message = ErrUnavailable, "an attempt went unanswered, and a later one was refused: "+e.Message
	}
	c.settled = true
	b.answered(c.index, Answer{Err: &e})
}
