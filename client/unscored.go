package client

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// unreported holds the counts that wait for the one report that is on its way.
type unreported struct {
	mu      sync.Mutex
	byRun   map[string]map[apiv1.Unscored_Cause]*apiv1.Unscored
	sending bool
}

// ReportUnscored tells the cluster's metrics of outcomes that the caller did not score. It returns at once.
// A report that fails is dropped.
func (c *Client) ReportUnscored(run string, count *apiv1.Unscored) {
	u := &c.unreported
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byRun == nil {
		u.byRun = map[string]map[apiv1.Unscored_Cause]*apiv1.Unscored{}
	}
	if u.byRun[run] == nil {
		u.byRun[run] = map[apiv1.Unscored_Cause]*apiv1.Unscored{}
	}
	before := u.byRun[run][count.Cause]
	u.byRun[run][count.Cause] = &apiv1.Unscored{Cause: count.Cause, Reruns: before.GetReruns() + count.Reruns, Spoiled: before.GetSpoiled() + count.Spoiled}
	if !u.sending {
		u.sending = true
		go c.WithPatience(-1, -1).sendReports()
	}
}

func (c *Client) sendReports() {
	for u := &c.unreported; ; {
		u.mu.Lock()
		taken := u.byRun
		u.byRun, u.sending = nil, len(taken) > 0
		u.mu.Unlock()
		if len(taken) == 0 {
			return
		}
		for run, counts := range taken {
			req := &apiv1.ReportUnscoredRequest{Run: run, Counts: slices.Collect(maps.Values(counts))}
			_, _ = call(c.open, c, (*scheduler).ReportUnscored, req, manner{})
		}
	}
}

// CauseOf says why a call that failed, or an outcome that must not be scored, has no score. Either may be nil.
func CauseOf(outcome sandbox.Outcome, err error) apiv1.Unscored_Cause {
	switch {
	case errors.Is(err, ErrLost):
		return apiv1.Unscored_lost
	case errors.Is(err, ErrUnavailable), errors.Is(err, ErrRefused):
		return apiv1.Unscored_waited
	case outcome == nil:
		return apiv1.Unscored_other
	case outcome.GetReason() == apiv1.Reason_killed:
		return apiv1.Unscored_killed
	case outcome.GetReason() == apiv1.Reason_failed_to_start:
		return apiv1.Unscored_not_started
	}
	return apiv1.Unscored_Cause(apiv1.Unscored_Cause_value[sandbox.WhyUnscorable(outcome)])
}
