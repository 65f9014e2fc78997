package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/history"
)

// A tenant is served fairly in a window if it starts this much of its due.
const fairFraction, fairWindowSeconds = 0.9, 5

// TenantCounts are of the keys that one tenant offered.
type TenantCounts struct {
	// Offered and Accepted go by the second in which the keys were meant to be offered.
	Offered   []int64   `json:"offered"`
	Accepted  []int64   `json:"accepted"`
	Latencies Latencies `json:"latencies"`
}

// TenantFigures say how one tenant fared.
type TenantFigures struct {
	Name     string `json:"name"`
	Offered  int64  `json:"offered"`
	Accepted int64  `json:"accepted"`
	// FairAfterS is from its start until every window is fair, and WorstWindow the least that it got of its due in any.
	FairAfterS  float64 `json:"fair_after_s"`
	WorstWindow float64 `json:"worst_window"`
	AcceptP99Ms float64 `json:"accept_p99_ms"`
	ResultP99Ms float64 `json:"result_p99_ms"`
}

func (t TenantFigures) String() string {
	return fmt.Sprintf("tenant %s: %d of %d accepted, fair after %g s, %.0f%% of its due in its worst %d s; p99 %g ms to accepted and %g ms to a result",
		t.Name, t.Accepted, t.Offered, t.FairAfterS, 100*t.WorstWindow, fairWindowSeconds, t.AcceptP99Ms, t.ResultP99Ms)
}

func (f *Findings) resetTenants() {
	f.Tenants = nil
	for range f.Meta.Tenants {
		f.Tenants = append(f.Tenants, TenantCounts{Offered: make([]int64, len(f.Seconds)), Accepted: make([]int64, len(f.Seconds))})
	}
}

func (t *TenantCounts) add(o *TenantCounts) {
	for i := range t.Offered {
		t.Offered[i], t.Accepted[i] = t.Offered[i]+o.Offered[i], t.Accepted[i]+o.Accepted[i]
	}
	t.Latencies.add(&o.Latencies)
}

func (j *judge) countForTenant(s *sandbox) {
	f := j.found
	if len(f.Tenants) == 0 {
		return
	}
	t := &f.Tenants[min(history.TenantOf(s.key), len(f.Tenants)-1)]
	second := min(max(int(s.offer.Intended.Sub(f.Meta.Start)/time.Second), 0), len(f.Seconds)-1)
	t.Offered[second]++
	if s.accepted != nil {
		t.Accepted[second]++
		t.Latencies[toAccept].record(s.accepted.Returned.Sub(s.offer.Intended), fineSteps)
	}
	if r := first(s.delivered); r != nil && s.proc != nil && s.proc.Finished != 0 {
		t.Latencies[toResult].record(r.At.Sub(s.proc.Finished), fineSteps)
	}
}

// trespasses leaves it to P8 to see whether a stranger's kill killed anything.
func (j *judge) trespasses(calls []*history.Trespass) {
	for _, call := range calls {
		if call.Hidden || call.Revealed || len(j.faults) == 0 && j.meta.Retention == 0 && call.Sent.Sub(j.meta.Start) < defaultRetention {
			j.require(tenantsApart, call.Hidden, "a tenant got something other than not_found for another's sandbox", call)
		}
	}
}

// dues divides a window's starts by weighted max-min fairness.
func dues(tenants []history.Tenant, asked []float64, starts float64) []float64 {
	var order []int
	var shares float64
	for i, t := range tenants {
		order, shares = append(order, i), shares+float64(t.Share)
	}
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Compare(asked[a]/float64(tenants[a].Share), asked[b]/float64(tenants[b].Share))
	})
	due := make([]float64, len(tenants))
	for _, i := range order {
		share := float64(tenants[i].Share)
		due[i] = min(asked[i], starts*share/shares)
		starts, shares = starts-due[i], shares-share
	}
	return due
}

func total(counts []int64) (sum int64) {
	for _, n := range counts {
		sum += n
	}
	return sum
}

func (f *Findings) judgeTenants(fig *Figures) {
	for i, t := range f.Tenants {
		p := t.Latencies.percentiles()
		fig.Tenants = append(fig.Tenants, TenantFigures{
			Name: f.Meta.Tenants[i].Name, Offered: total(t.Offered), Accepted: total(t.Accepted), WorstWindow: 1, AcceptP99Ms: p.AcceptP99Ms, ResultP99Ms: p.ResultP99Ms,
		})
	}
	for from, until := 0, fairWindowSeconds; until <= len(f.Seconds); from, until = from+1, until+1 {
		var asked, got []float64
		var starts float64
		for i, t := range f.Tenants {
			asked, got = append(asked, float64(total(t.Offered[from:until]))), append(got, float64(total(t.Accepted[from:until])))
			starts += got[i]
		}
		for i, due := range dues(f.Meta.Tenants, asked, starts) {
			tenant, figures := f.Meta.Tenants[i], &fig.Tenants[i]
			sinceStart := float64(from) - tenant.From.Seconds()
			if sinceStart < 0 || float64(until) > tenant.Until.Seconds() || due == 0 {
				continue
			}
			figures.WorstWindow = min(figures.WorstWindow, math.Floor(1000*got[i]/due)/1000)
			fair := got[i] >= fairFraction*due
			if !fair {
				figures.FairAfterS = sinceStart + 1
			}
			if limit := f.Meta.Expect.FairWithinS; limit != nil && sinceStart >= *limit {
				f.require(tenantsFair, fair, "tenant "+tenant.Name+" got less than 90% of its due",
					fmt.Sprintf("seconds %d to %d: the tenants asked for %v and got %v, and its due was %.0f", from, until, asked, got, due))
			}
		}
	}
}
