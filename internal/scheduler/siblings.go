package scheduler

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Schedulers that have a Config.ClientAddress tell their clients of each other. They meet at every replica of the first two cells, so
// that one cell may be down.

const (
	meetEvery    = 2 * time.Second
	meetingCells = 2
)

func (s *Scheduler) meetSiblings(ctx context.Context) {
	for again := s.cfg.ClientAddress != ""; again; {
		next := time.Now().Add(meetEvery)
		if met := s.meet(ctx); len(met) > 0 {
			s.siblings.Store(&met)
		}
		again = ctxtime.Sleep(ctx, time.Until(next))
	}
}

func (s *Scheduler) meet(ctx context.Context) (met []string) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var mu sync.Mutex
	var calls sync.WaitGroup
	cells := s.ledgers()
	for _, cell := range cells[:min(len(cells), meetingCells)] {
		for _, replica := range cell.ByPreference() {
			calls.Go(func() {
				all, _ := replica.Meet(ctx, &nodev1.MeetRequest{Address: s.cfg.ClientAddress}) // another replica will do
				mu.Lock()
				defer mu.Unlock()
				met = append(met, all.GetAddresses()...)
			})
		}
	}
	calls.Wait()
	slices.Sort(met)
	return slices.Compact(met)
}

// clientAddresses is nil unless this scheduler has one itself.
func (s *Scheduler) clientAddresses() *apiv1.Schedulers {
	if met := s.siblings.Load(); met != nil {
		return &apiv1.Schedulers{Addresses: *met}
	}
	if s.cfg.ClientAddress != "" {
		return &apiv1.Schedulers{Addresses: []string{s.cfg.ClientAddress}}
	}
	return nil
}
