package scheduler

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/dispatch"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// retryStatusTimeout is how long a retry waits to hear its sandbox's state. It must not depend
	// on the ledger, so after that it answers with the state unknown.
	retryStatusTimeout = 100 * time.Millisecond
	// doubtfulStatusTimeout replaces it if the sandbox may have expired. Only the ledger can tell, so after that it answers 503.
	doubtfulStatusTimeout = timing.SlowRoundTrip / 2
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
	answers := &apiv1.Answers{Answers: make([]*apiv1.Answer, len(req.Requests)), Cells: uint32(s.directory.FirstCells())}
	err := s.createAll(ctx, req, func(some *apiv1.SomeAnswers) error {
		for n, i := range some.Indexes {
			answers.Answers[i] = some.Answers[n]
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return answers, nil
}

func (s *Scheduler) CreateStream(req *apiv1.CreateBatchRequest, stream apiv1.Swarmbox_CreateStreamServer) error {
	return s.createAll(stream.Context(), req, stream.Send)
}

// A create is one request of a call.
type create struct {
	dispatch.Create
	index  uint32
	answer *apiv1.Answer
	// overdue says that its winner is doubtful, and that the ledger can say nothing of it until it hears from its worker or gives that up.
	overdue bool
}

// createAll sends one answer for each request, as they come, unless it fails as a whole.
func (s *Scheduler) createAll(ctx context.Context, req *apiv1.CreateBatchRequest, send func(*apiv1.SomeAnswers) error) error {
	specs := req.Requests
	if len(specs) > sandbox.MaxCreateBatch {
		return sandbox.BadRequest("a batch may have %d requests, and this has %d", sandbox.MaxCreateBatch, len(specs))
	}
	now := time.Now()
	if err := checkDate(req.Date, now); err != nil {
		return err
	}
	ended, table := make(chan *create, len(specs)), s.Tenants()
	var valid, forbidden []*dispatch.Create
	for i, spec := range specs {
		c := &create{Create: dispatch.Create{Spec: spec, FirstAttempt: spec.FirstAttempt || spec.Key == ""}, index: uint32(i)}
		date := spec.Date
		spec.FirstAttempt, spec.Date = false, nil // they are not part of what is asked for
		spec.RequiredIsolation = ""               // only the operator's counts
		err := cmp.Or(checkDate(date, now), sandbox.Normalize(spec))
		if err == nil {
			c.Key, c.Done = sandbox.KeyOf(spec), func() { ended <- c }
			err = s.applyPolicy(table, spec, req.Void)
		}
		switch {
		case err == nil:
			valid = append(valid, &c.Create)
		case c.Done != nil && !c.FirstAttempt:
			c.Blocked, forbidden = apiv1.ErrorOf(err), append(forbidden, &c.Create)
		default:
			c.Error = apiv1.ErrorOf(err)
			ended <- c
		}
	}
	if len(forbidden) > 0 {
		defer s.lookUpForbidden(ctx, forbidden)()
	}
	if req.Void { // it starts nothing, so it is safe however late it comes
		go s.void(ctx, valid)
		return s.answerAll(ctx, time.Now().Add(timing.CreateWithin), ended, len(specs), send)
	}
	deadline := now.Add(timing.CreateWithin)
	if slices.ContainsFunc(valid, func(c *dispatch.Create) bool { return c.Spec.Image != valid[0].Spec.Image }) {
		if err := s.confirmIsolation(ctx, table, deadline, valid); err != nil {
			return err
		}
		placing, giveUp := context.WithDeadline(ctx, deadline)
		defer giveUp()
		go s.placeAsPinned(placing, valid)
		return s.answerAll(ctx, deadline, ended, len(specs), send)
	}
	s.pinImages(ctx, valid)
	if err := s.confirmIsolation(ctx, table, deadline, valid); err != nil {
		return err
	}
	if err := s.checkCaller(ctx); err != nil {
		return err
	}
	valid = s.holdToShares(valid)
	s.placer.Do(func() { s.placer.core.Place(valid) })
	giveUp := func() { s.placer.Do(func() { s.placer.core.GiveUp(valid) }) }
	defer time.AfterFunc(time.Until(deadline), giveUp).Stop()
	err := s.answerAll(ctx, deadline, ended, len(specs), send)
	if err != nil {
		giveUp()
	}
	return err
}

// placeAsPinned places each create once its own image has been looked up, so that a slow look-up holds back no other.
// It gives up on them when ctx ends.
func (s *Scheduler) placeAsPinned(ctx context.Context, creates []*dispatch.Create) {
	byImage := map[string][]*dispatch.Create{}
	for _, c := range creates {
		byImage[c.Spec.Image] = append(byImage[c.Spec.Image], c)
	}
	pinned := make(chan []*dispatch.Create, len(byImage))
	for _, group := range byImage {
		go func() {
			s.pinImages(ctx, group)
			pinned <- group
		}()
	}
	for left := len(creates); left > 0; {
		ready := <-pinned
		for len(pinned) > 0 {
			ready = append(ready, <-pinned...)
		}
		left -= len(ready)
		if err := s.checkCaller(ctx); err != nil {
			for _, c := range ready {
				c.Error = sandbox.Unavailable("this scheduler was held up, and did nothing for this create; send it again")
				c.Done()
			}
			continue
		}
		ready = s.holdToShares(ready)
		s.placer.Do(func() { s.placer.core.Place(ready) })
		context.AfterFunc(ctx, func() { s.placer.Do(func() { s.placer.core.GiveUp(ready) }) })
	}
}

// answerAll sends the answers of so many creates, as they end.
func (s *Scheduler) answerAll(ctx context.Context, deadline time.Time, ended <-chan *create, left int, send func(*apiv1.SomeAnswers) error) error {
	inTime, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var unfit, overdue []*create
	for left > 0 {
		var ready, retries []*create
		for _, c := range gather(ctx, ended, left) {
			left--
			c.makeAnswer()
			switch {
			case c.FitsNone && c.Error.GetCode() == apiv1.Error_bad_request:
				unfit = append(unfit, c)
			case c.answer.Sandbox.GetStale():
				retries = append(retries, c)
			default:
				ready = append(ready, c)
			}
		}
		if err := cmp.Or(ctx.Err(), sendAnswers(ready, send)); err != nil {
			return err
		}
		ready = nil
		for _, c := range s.findStates(inTime, retries) {
			if c.overdue {
				overdue = append(overdue, c)
			} else {
				ready = append(ready, c)
			}
		}
		if err := sendAnswers(ready, send); err != nil {
			return err
		}
	}
	if err := sendAnswers(s.confirmUnfit(ctx, deadline, unfit), send); err != nil {
		return err
	}
	// These wait for a verdict that is near, as a read does. They come last, so that they hold up no other answer.
	return sendAnswers(s.readStates(inTime, overdue), send)
}

// confirmUnfit leaves a create that fitted no worker with its final refusal only if none has joined that the view lacked.
func (s *Scheduler) confirmUnfit(ctx context.Context, deadline time.Time, unfit []*create) []*create {
	if len(unfit) == 0 {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	complete := s.awaitEveryWorker(ctx)
	for _, c := range unfit {
		if !complete || s.view.CannotRefuse(time.Now(), c.Spec).GetCode() != apiv1.Error_bad_request {
			c.answer.Error = sandbox.Unavailable("no worker that this scheduler knew could run it, but another may have joined; retry with the same key")
		}
	}
	return unfit
}

// gather waits for a create to end, and then briefly for the rest.
func gather(ctx context.Context, ended <-chan *create, left int) (creates []*create) {
	for due := (<-chan time.Time)(nil); len(creates) < left; {
		if due == nil && len(creates) > 0 {
			due = time.After(answerLinger)
		}
		select {
		case c := <-ended:
			creates = append(creates, c)
		case <-due:
			return creates
		case <-ctx.Done():
			return nil
		}
	}
	return creates
}

func sendAnswers(creates []*create, send func(*apiv1.SomeAnswers) error) error {
	if len(creates) == 0 {
		return nil
	}
	some := &apiv1.SomeAnswers{}
	for _, c := range creates {
		some.Indexes, some.Answers = append(some.Indexes, c.index), append(some.Answers, c.answer)
	}
	return send(some)
}

// makeAnswer leaves a retry's sandbox stale, with its state yet to be found.
func (c *create) makeAnswer() {
	c.answer = &apiv1.Answer{Error: c.Error, Attempts: c.Attempts}
	switch {
	case c.Winner == nil:
	case c.Winner.Expired:
		c.answer.Error = sandbox.Expired("the sandbox of key %.64q has expired, and the key will soon be free", c.Spec.Key)
	case c.Blocked.GetCode() == apiv1.Error_forbidden && c.Winner.SpecHash != sandbox.SpecHash(c.Spec):
		c.answer.Error = c.Blocked // as on its first attempt, after which its caller may have asked for less under the same key
	case !c.Fresh && c.Winner.SpecHash != sandbox.SpecHash(c.Spec):
		c.answer.Error = sandbox.Conflict("key %.64q of run %s was used for a different request, which made sandbox %s",
			c.Spec.Key, sandbox.NameOfRun(c.Spec.Run), sandbox.IDOf(c.Winner.Id))
	default:
		c.answer.Sandbox = &apiv1.Sandbox{
			Id: sandbox.IDOf(c.Winner.Id).String(), Worker: c.Winner.Worker, Stale: !c.Fresh, Run: c.Spec.Run, Labels: c.Spec.Labels,
		}
		if c.Fresh {
			c.answer.Sandbox.State = apiv1.State_accepted
		}
	}
}

func (s *Scheduler) findStates(ctx context.Context, retries []*create) []*create {
	timeout := retryStatusTimeout
	if slices.ContainsFunc(retries, func(c *create) bool { return c.Winner.Doubtful }) {
		timeout = doubtfulStatusTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.readStates(ctx, retries)
}

// readStates completes each retry's answer with what its ledger says before ctx ends.
func (s *Scheduler) readStates(ctx context.Context, retries []*create) []*create {
	if len(retries) == 0 {
		return nil
	}
	ids := make([]string, len(retries))
	for i, c := range retries {
		ids[i] = sandbox.IDOf(c.Winner.Id).String()
	}
	for i, status := range s.statuses(ctx, ids, retryStatusTimeout/4) {
		switch c := retries[i]; {
		case c.Winner.Doubtful && status.HeldUp:
			// It may have lost the key to a sandbox that has since expired. Its worker has then dropped it, and will say so.
			c.answer.Sandbox, c.overdue = nil, status.Error != nil
			c.answer.Error = sandbox.Unavailable("the worker that may have the sandbox of key %.64q has yet to report it; retry with the same key", c.Spec.Key)
		case status.Sandbox != nil:
			status.Sandbox.Run, status.Sandbox.Labels = c.Spec.Run, c.Spec.Labels // unknown to the ledger until it starts
			c.answer.Sandbox, c.answer.Error = status.Sandbox, nil
		case status.Error.GetCode() == apiv1.Error_expired:
			c.answer.Sandbox, c.answer.Error = nil, status.Error
		case c.Winner.Doubtful:
			c.answer.Sandbox = nil
			c.answer.Error = sandbox.Unavailable("the sandbox of key %.64q may have expired, and its ledger did not answer; retry with the same key", c.Spec.Key)
		}
	}
	return retries
}
