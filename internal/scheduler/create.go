package scheduler

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	maxCreateBatch   = 1000
	maxCreatingCalls = 8192
	// retryStatusTimeout is how long a retry waits to hear its sandbox's state. It must not depend
	// on the ledger, so after that it answers with the state unknown.
	retryStatusTimeout = 100 * time.Millisecond
	// answerLinger is how long a streamed answer waits for others to share its message.
	answerLinger = 10 * time.Millisecond
)

func (s *Scheduler) Create(ctx context.Context, req *apiv1.CreateRequest) (*apiv1.Sandbox, error) {
	answers, err := s.CreateBatch(ctx, &apiv1.CreateBatchRequest{Requests: []*apiv1.CreateRequest{req}})
	if err != nil {
		return nil, err
	}
	return unwrap(answers.Answers[0].Sandbox, answers.Answers[0].Error)
}

func unwrap(answer *apiv1.Sandbox, err *apiv1.Error) (*apiv1.Sandbox, error) {
	if err != nil {
		return nil, err
	}
	return answer, nil
}

func (s *Scheduler) CreateBatch(ctx context.Context, req *apiv1.CreateBatchRequest) (*apiv1.Answers, error) {
	answers := &apiv1.Answers{Answers: make([]*apiv1.Answer, len(req.Requests))}
	if err := s.createAll(ctx, req.Requests, func(c *create) { answers.Answers[c.index] = c.answer }); err != nil {
		return nil, err
	}
	return answers, nil
}

func (s *Scheduler) CreateStream(req *apiv1.CreateBatchRequest, stream apiv1.Swarmbox_CreateStreamServer) error {
	answered := make(chan *create, min(len(req.Requests), maxCreateBatch))
	var failure error
	go func() {
		defer close(answered)
		failure = s.createAll(stream.Context(), req.Requests, func(c *create) { answered <- c })
	}()
	for some := gather(answered); len(some.Answers) > 0; some = gather(answered) {
		if err := stream.Send(some); err != nil {
			return err
		}
	}
	return failure
}

// gather waits for an answer, and then briefly for more. It returns none when there will be no more.
func gather(answered <-chan *create) *apiv1.SomeAnswers {
	some := &apiv1.SomeAnswers{}
	var due <-chan time.Time
	for {
		select {
		case c, ok := <-answered:
			if !ok {
				return some
			}
			some.Indexes, some.Answers = append(some.Indexes, uint32(c.index)), append(some.Answers, c.answer)
			if due == nil {
				due = time.After(answerLinger)
			}
		case <-due:
			return some
		}
	}
}

// createAll calls answered once for each request, from any goroutine, unless it fails as a whole.
func (s *Scheduler) createAll(ctx context.Context, specs []*sandbox.Spec, answered func(*create)) error {
	if len(specs) > maxCreateBatch {
		return sandbox.BadRequest("a batch may have %d requests, and this has %d", maxCreateBatch, len(specs))
	}
	select {
	case s.creating <- struct{}{}:
		defer func() { <-s.creating }()
	default:
		// Not a refusal, which would say that the keys are not bound.
		return sandbox.Unavailable("this scheduler is overloaded; try another")
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()

	blind := !s.view.Complete() // before placing, since a view that arrives later was not searched
	creates, homes := make([]*create, len(specs)), make([]int, len(specs))
	for i, spec := range specs {
		c := &create{index: i, spec: spec, answer: &apiv1.Answer{}, blind: blind}
		creates[i], homes[i] = c, -1
		if err := sandbox.Normalize(spec); err != nil {
			c.answer.Error = apiv1.ErrorOf(err)
			answered(c)
			continue
		}
		c.key = sandbox.KeyOf(spec)
		homes[i] = int(c.key.Home(len(s.ledgers)))
	}
	s.byCell(homes, func(home uint32, indexes []int) {
		group := make([]*create, len(indexes))
		for j, i := range indexes {
			group[j] = creates[i]
		}
		rest := s.place(ctx, home, group, func(c *create) {
			c.answerWithWinner()
			answered(c)
		})
		s.answer(ctx, rest)
		for _, c := range rest {
			answered(c)
		}
	})
	return nil
}

func (c *create) answerWithWinner() {
	c.answer.Sandbox = &apiv1.Sandbox{
		Id: sandbox.IDOf(c.winner.Id).String(), Worker: c.winner.Worker, Stale: !c.fresh, Run: c.spec.Run, Labels: c.spec.Labels,
	}
	if c.fresh {
		c.answer.Sandbox.State = apiv1.State_accepted
	}
}

// answer says what became of creates that made no new sandbox.
func (s *Scheduler) answer(ctx context.Context, creates []*create) {
	var retries []*create
	var ids []string
	for _, c := range creates {
		switch {
		case c.winner == nil:
			c.answer.Error = s.whyNot(c)
		case c.winner.Expired:
			c.answer.Error = sandbox.Expired("the sandbox of key %.64q has expired, and the key will soon be free", c.spec.Key)
		case c.winner.SpecHash != sandbox.SpecHash(c.spec):
			c.answer.Error = sandbox.Conflict("key %.64q of run %s was used for a different request, which made sandbox %s",
				c.spec.Key, c.spec.Run, sandbox.IDOf(c.winner.Id))
		default:
			c.answerWithWinner()
			retries, ids = append(retries, c), append(ids, c.answer.Sandbox.Id)
		}
	}
	if len(retries) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, retryStatusTimeout)
	defer cancel()
	for i, status := range s.statuses(ctx, ids, retryStatusTimeout/4) {
		retries[i].takeStatus(status)
	}
}

func (c *create) takeStatus(status *nodev1.Status) {
	switch {
	case status.Sandbox != nil:
		status.Sandbox.Run, status.Sandbox.Labels = c.spec.Run, c.spec.Labels // unknown to the ledger until it starts
		c.answer.Sandbox = status.Sandbox
	case status.Error.GetCode() == apiv1.Error_expired:
		c.answer.Sandbox, c.answer.Error = nil, status.Error
	}
}

// whyNot gives a definite error only if nothing can start from this call and the key is not bound.
func (s *Scheduler) whyNot(c *create) *apiv1.Error {
	switch {
	case c.unknown || c.outstanding > 0:
		return sandbox.Unavailable("no worker answered in time, and one may yet start it; retry with the same key")
	case !c.unbound || c.witnessesStuck:
		return sandbox.Unavailable("the key's cell is slow or out of reach; retry with the same key")
	case c.blind:
		return sandbox.Unavailable("this scheduler has yet to hear from every cell, so there may be room; try another")
	case s.view.NeverFits(c.spec):
		root := ""
		if c.spec.Root != "" {
			root = " and the root " + c.spec.Root
		}
		return sandbox.BadRequest("no worker has %d cpu_millis and %d memory_mib%s, even when it is empty", c.spec.CpuMillis, c.spec.MemoryMib, root)
	case c.refusal != "":
		return sandbox.Refused("no worker has room; the last of %d refused because %s", c.answer.Attempts, c.refusal)
	}
	return sandbox.Refused("no worker has room")
}
