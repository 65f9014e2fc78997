package traffic

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/scheduler/dispatch"
	"github.com/swarmbox/swarmbox/internal/scheduler/placement"
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const callTimeout = timing.CreateWithin

// A scheduler is a placer's World, as package scheduler is.
type scheduler struct {
	*claimant
	view   *placement.View
	placer *dispatch.Placer
}

func (w *world) newScheduler(m *machine) *scheduler {
	s := &scheduler{claimant: m.newClaimant()}
	s.view = placement.NewView(w.Cells, w.random, func(_ uint32, _ uint64, _, address string) placement.Conn {
		if w.now >= 0 {
			w.Dials++
		}
		s.dial(w.workers[address].process)
		return conn{s, w.workers[address]}
	})
	s.placer = dispatch.New(s, s.view, w.Cells)
	return s
}

type conn struct {
	from *scheduler
	to   *worker
}

func (c conn) Drop() { delete(c.from.links, c.to.process) }

func (s *scheduler) Offer(home uint32, offer *placement.Offer, replied func(*nodev1.PlaceResponse, bool)) (cancel func()) {
	s.Offers++
	w, over := offer.Conn().(conn).to, false
	end := func(resp *nodev1.PlaceResponse) {
		if !over {
			over = resp == nil || resp.Last
			replied(resp, true)
		}
	}
	jobs := make([]*Job, len(offer.Specs))
	for i, spec := range offer.Specs {
		jobs[i] = s.jobs[spec]
		jobs[i].offeredTo(w.host.number)
	}
	s.request(w.process, len(jobs), func() {
		w.place(s.cells[home], offer.Request(nil), jobs, func(resp *nodev1.PlaceResponse) {
			w.tell(s.process, len(jobs), func() {
				resp.QueuedUs += micros(s.sendWait + s.readWait)
				end(resp)
			})
		})
	})
	return func() {
		s.request(w.process, 0, func() {})
		s.After(0, func() { end(nil) })
	}
}

func (s *scheduler) LookUp(home uint32, keys []*nodev1.Binding, found func(int, *nodev1.Binding)) {
	s.machine.cpu.book(time.Duration(len(keys)) * itemCPU)
	s.After(callTimeout, s.claims.Resolve(home, keys, found))
}
