package ledger

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// A scheduler's report counts for demandKept, and every scheduler makes one in less than demandsCompleteAfter.
	demandKept, demandsCompleteAfter = 1500 * time.Millisecond, 500 * time.Millisecond
	sumDemandsEvery                  = 25 * time.Millisecond
)

// demands is where schedulers add up what tenants ask of them. It is in one replica's memory, and no part of the log.
type demands struct {
	mu                       sync.Mutex
	reports, summed          map[uint64]demand // by scheduler
	since, heardAt, summedAt time.Time
	sum                      *nodev1.DemandResponse
}

type demand struct {
	at   time.Time
	uses []*nodev1.Use
}

func (l *ledger) Demand(_ context.Context, req *nodev1.DemandRequest) (*nodev1.DemandResponse, error) {
	return l.demands.report(l.env.Now(), req)
}

func (d *demands) report(now time.Time, req *nodev1.DemandRequest) (*nodev1.DemandResponse, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now.Sub(d.heardAt) > demandKept {
		d.reports, d.since = map[uint64]demand{}, now
	}
	d.reports[req.Scheduler], d.heardAt = demand{now, req.Uses}, now
	if now.Sub(d.since) < demandsCompleteAfter { // each scheduler would take itself for one of a few
		return nil, sandbox.Unavailable("this replica has yet to hear from every scheduler")
	}
	if now.Sub(d.summedAt) >= sumDemandsEvery {
		all := sandbox.Uses{}
		for scheduler, report := range d.reports {
			if now.Sub(report.at) > demandKept {
				delete(d.reports, scheduler)
				continue
			}
			for _, use := range report.uses {
				all.Add(use)
			}
		}
		d.sum, d.summedAt, d.summed = &nodev1.DemandResponse{Uses: all.List(), Schedulers: uint32(len(d.reports))}, now, maps.Clone(d.reports)
	}
	return &nodev1.DemandResponse{Uses: d.sum.Uses, Schedulers: d.sum.Schedulers, Own: d.summed[req.Scheduler].uses}, nil
}
