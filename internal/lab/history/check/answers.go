package check

import (
	"fmt"
	"maps"
	"slices"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// allHosts stands for the whole run.
const allHosts = "all"

// FirstAnswers are the times from when a host's creates were due until their first commands had completed. One that never did counts as an hour.
type FirstAnswers struct {
	Host      string  `json:"host"`
	Sandboxes int64   `json:"sandboxes"`
	P50Ms     float64 `json:"p50_ms"`
	P90Ms     float64 `json:"p90_ms"`
	P99Ms     float64 `json:"p99_ms"`
	MaxMs     float64 `json:"max_ms"`
}

func (a FirstAnswers) String() string {
	return fmt.Sprintf("%s: %d sandboxes first answered after p50 %.0f, p90 %.0f, p99 %.0f, worst %.0f ms", a.Host, a.Sandboxes, a.P50Ms, a.P90Ms, a.P99Ms, a.MaxMs)
}

// answers applies the workload's limits on the commands of a key that was offered, whether or not it was accepted.
func (j *judge) answers(s *sandbox, commands map[string]*command) {
	want := j.meta.Expect
	if s.offer == nil || want.MinAnswers == 0 && want.AnsweredWithinS == 0 {
		return
	}
	completed := 0
	for _, c := range commands {
		if c.completedAt() != forever {
			completed++
		}
	}
	j.require(expectations, completed >= want.MinAnswers, "a sandbox completed fewer commands than min_answers", s.outcome())
	if want.AnsweredWithinS == 0 {
		return
	}
	took := never
	if c := commands[history.CommandKey(s.key, 0)]; c != nil {
		took = min(c.completedAt().Sub(s.offer.Intended), never)
	}
	j.require(expectations, took.Seconds() <= want.AnsweredWithinS, "a sandbox's first command had not completed by answered_within_s", s.outcome())
	var one Histogram
	one.record(took, fineSteps)
	j.found.addFirstAnswers(allHosts, one)
	if w := s.worker; w != nil && w.Node != nil && w.Host != "" {
		j.found.addFirstAnswers(w.Host, one)
	}
}

// completedAt is when a client first had all of its output and its exit code, or forever.
func (c *command) completedAt() history.Time {
	at := forever
	for _, call := range c.calls {
		if call.Code == history.OK && call.Reason == apiv1.Reason_completed && call.Intact && call.Offset == 0 {
			at = min(at, call.Returned)
		}
	}
	return at
}

func (f *Findings) addFirstAnswers(host string, more Histogram) {
	if f.FirstAnswers == nil {
		f.FirstAnswers = map[string]Histogram{}
	}
	sum := f.FirstAnswers[host]
	sum.add(more)
	f.FirstAnswers[host] = sum
}

func (f *Findings) firstAnswers() (rows []FirstAnswers) {
	hosts := slices.DeleteFunc(slices.Sorted(maps.Keys(f.FirstAnswers)), func(host string) bool { return host == allHosts })
	for _, host := range append(hosts, allHosts) {
		if h := f.FirstAnswers[host]; h != nil {
			rows = append(rows, FirstAnswers{host, h.count(), h.percentileMs(50), h.percentileMs(90), h.percentileMs(99), h.percentileMs(100)})
		}
	}
	return rows
}
