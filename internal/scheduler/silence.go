package scheduler

import (
	"context"
	"sync"
	"time"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// silentAfter is long enough for a hedge past one dead worker.
	silentAfter = 100 * time.Millisecond
	// forgetSilenceAfter lets clients come back, since only their creates can show that a cut has ended.
	forgetSilenceAfter = time.Second
	// promptWithin is how soon a worker must respond, to show that the workers are neither stalled nor on slow links.
	promptWithin = 2 * silentAfter
)

// A silence is a time in which offers are sent and no worker responds. A scheduler cannot tell whether it is cut off
// or all the workers have stalled, so it only tells its clients, which can compare it with other schedulers.
type silence struct {
	mu                    sync.Mutex
	firstOffer, lastOffer time.Time // zero if there has been none since the last response
	// usual is how long a response takes. On slow links a shorter silence is chance, and a client that left because of
	// it would send all its open creates again.
	usual time.Duration
}

func (s *silence) offered(now time.Time, usual time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now.Sub(s.lastOffer) > forgetSilenceAfter {
		s.firstOffer = now
	}
	s.lastOffer, s.usual = now, usual
}

func (s *silence) heard() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.firstOffer, s.lastOffer = time.Time{}, time.Time{}
}

func (s *silence) lasts(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now.Sub(s.firstOffer) >= silentAfter+s.usual && now.Sub(s.lastOffer) <= forgetSilenceAfter
}

// workerResponds makes an offer of nothing, for a client that has no create by which to compare schedulers.
func (s *Scheduler) workerResponds(ctx context.Context) bool {
	conn, ok := s.view.AnyConn(time.Now()).(workerConn)
	if !ok {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, promptWithin)
	defer cancel()
	stream, err := nodev1.NewWorkerClient(conn).Place(ctx, &nodev1.PlaceRequest{})
	if err == nil {
		_, err = stream.Recv()
	}
	return err == nil
}
