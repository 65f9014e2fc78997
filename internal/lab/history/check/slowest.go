package check

import (
	"fmt"
	"strings"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A Tail is the slow end of one latency.
type Tail struct {
	Count  int64   `json:"count"`
	P999Ms float64 `json:"p999_ms"`
	MaxMs  float64 `json:"max_ms"`
}

// Slowest has the tails of a whole run, faults included. Every key that was offered is in exactly one of Start, Refuse and Unstarted.
type Slowest struct {
	Accept Tail `json:"accept"`
	// Start ends when the process starts, or when a client gives up on it with a kill.
	Start  Tail `json:"start"`
	Refuse Tail `json:"refuse"`
	// Unstarted is of the other keys, and ends when the feed tells of them.
	Unstarted Tail `json:"unstarted"`
	// Result has the results of killed sandboxes too.
	Result Tail `json:"result"`
	Exec   Tail `json:"exec"`
}

func (l *Latencies) slowest() Slowest {
	tail := func(parts ...latency) Tail {
		var h Histogram
		for _, part := range parts {
			h.add(l[part])
		}
		return Tail{h.count(), h.permilleMs(999), h.permilleMs(1000)}
	}
	return Slowest{tail(toAccept), tail(toStartOrKill), tail(toRefuse), tail(toUnstarted), tail(toResult, toKilledResult), tail(toExec)}
}

func (s Slowest) String() string {
	var parts []string
	for i, t := range []Tail{s.Accept, s.Start, s.Refuse, s.Unstarted, s.Result, s.Exec} {
		if t.Count > 0 {
			parts = append(parts, fmt.Sprintf("%s %g / %g", []string{"accept", "start", "refuse", "unstarted", "result", "exec"}[i], t.P999Ms, t.MaxMs))
		}
	}
	return "p99.9 / worst, ms: " + strings.Join(parts, ", ")
}

// countWait counts how long a key that was not refused kept its trainer waiting to run.
func (j *judge) countWait(s *sandbox) {
	kind, until := toUnstarted, forever
	switch {
	case s.proc != nil:
		kind, until = toStartOrKill, s.proc.Started
	case s.accepted != nil && s.blind:
		kind, until = toStartOrKill, s.accepted.Returned
	case s.resultWith(apiv1.Reason_killed):
		kind, until = toStartOrKill, s.delivered[0].At
		for _, k := range s.kills {
			until = min(until, max(k.Sent, s.offer.Intended))
		}
	case len(s.losses) > 0:
		until = s.losses[0].At
	case len(s.delivered) > 0:
		until = s.delivered[0].At
	}
	j.found.Latencies[kind].record(min(until.Sub(s.offer.Intended), never), fineSteps)
}
