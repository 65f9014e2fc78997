package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// process applies P8, and the other rules about when a process may be alive.
func (j *judge) process(s *sandbox, p *history.Proc) {
	if j.meta.Runtime != "simulated" {
		j.require(isolated, p.PID >= 1 && p.PID <= maxPrivatePID, "a sandbox is simulated, or shares its pid namespace", p)
	}
	w := j.workers[p.Worker]
	if w == nil || p.Alive == 0 {
		return
	}
	for _, cut := range w.silent {
		if p.Started.Add(j.e) < cut.until && orForever(p.Gone) > cut.from {
			j.deadBy(fenced, w, p, max(cut.from.Add(fenceAfter), p.Started.Add(-2*j.e-1)), "its worker had been unable to publish for 10 s", cut.cause)
		}
	}
	for _, k := range s.kills {
		if k.Code != history.OK || s.accepted == nil || s.accepted.Returned > k.Sent || w.Node != nil && k.Missing>>w.Cell&1 != 0 {
			continue
		}
		if due := j.doneBy(w, k.Sent, k.Returned, killWithin); due < forever {
			j.deadBy(killWorks, w, p, due, "it should have been killed", k)
		}
	}
	if p.Gone != 0 && p.Gone <= j.meta.End {
		excused := p.Finished != 0 || s.killedBy(p.Gone.Add(j.e)) || j.mayHaveKilled(s, p.Gone) || j.mayHaveEvicted(s)
		j.require(noNeedlessKill, excused, "a process was killed, and neither a client nor a fault explains it", p, s.fault())
	}
}

// spared requires that a run's kill leaves alone what was first sent after it.
func (j *judge) spared(s *sandbox) {
	var before *history.Kill
	for _, k := range j.runKills[s.offer.Run] {
		if j.reach(k) < s.sent {
			before = k
		}
	}
	if r := first(s.delivered); before != nil && r != nil {
		j.require(killReach, r.Reason != apiv1.Reason_killed || s.killedBy(r.At.Add(j.e)), "a sandbox was killed by a kill that had returned", before, s.offer, r)
	}
}

// deadBy requires that a process and its descendants were dead by a deadline, and seen to be.
func (j *judge) deadBy(r rule, w *worker, p *history.Proc, deadline history.Time, why string, cause history.Record) {
	if freeze, ok := w.frozen.find(deadline.Add(-thawWithin), deadline); ok {
		deadline = freeze.until.Add(thawWithin)
	}
	deadline = deadline.Add(j.e)
	seenBy := deadline.Add(observeWithin)
	switch {
	case !j.holds(r, p.Alive <= deadline):
		j.broke(r, fmt.Sprintf("a process was alive %v after %s", p.Alive.Sub(deadline).Round(time.Millisecond), why), cause, p)
	case orForever(p.Gone) > seenBy && seenBy < j.meta.End && !w.frozen.touch(p.Alive, seenBy):
		j.broke(evidence, "no observer saw whether a process was dead when "+why, cause, p)
	}
}

// A tenancy is the time for which one sandbox surely took its share of a worker.
type tenancy struct {
	from  history.Time
	share Resources
	span  *history.Span
}

type change struct {
	at   history.Time
	sign int64
	of   *tenancy
}

// capacity applies P4 to one worker, and adds its free capacity to each second's.
func (j *judge) capacity(w *worker, holds []*history.Hold, spans []*history.Span) {
	earliest := earliestHolds(holds)
	changes, unseen := j.changes(earliest, spans), unseenHolds(w, earliest, spans)
	declared := Resources{w.Slots, w.CPUMillis, w.MemoryMiB}
	var used Resources
	next := 0
	advance := func(until history.Time) {
		for ; next < len(changes) && changes[next].at < until; next++ {
			c := changes[next]
			used = used.plus(c.sign, c.of.share)
			if c.sign > 0 && !j.holds(capacity, declared.holds(used)) {
				j.broke(capacity, fmt.Sprintf("with this sandbox, %s held %v", w.Name, used), w.Node, c.of.span)
			}
		}
	}
	for i := range j.found.Seconds {
		start := j.meta.Start.Add(time.Duration(i) * time.Second)
		advance(start)
		end := start.Add(time.Second)
		if w.Joined <= start && !w.blind.touch(start, end) && !w.unfit.touch(start, end) {
			second := &j.found.Seconds[i]
			second.HealthyWorkers++
			second.Capacity = second.Capacity.plus(1, declared)
			second.Free = second.Free.plus(1, declared).plus(-1, used)
			for _, h := range unseen {
				if h.from < end && start < h.until {
					second.Free = second.Free.plus(-1, h.share)
				}
			}
		}
	}
	advance(forever)
}

func earliestHolds(holds []*history.Hold) map[string]*history.Hold {
	earliest := make(map[string]*history.Hold, len(holds))
	for _, h := range holds {
		if other := earliest[h.ID]; other == nil || h.At < other.At {
			earliest[h.ID] = h
		}
	}
	return earliest
}

// An unseenHold is room that a sandbox may have taken, though its span was lost with its observer.
type unseenHold struct {
	from, until history.Time
	share       Resources
}

func unseenHolds(w *worker, earliest map[string]*history.Hold, spans []*history.Span) (unseen []unseenHold) {
	if len(w.blind) == 0 {
		return nil
	}
	spanless := maps.Clone(earliest)
	for _, span := range spans {
		delete(spanless, span.ID)
	}
	for _, h := range spanless {
		if spot, ok := w.blind.find(h.At, forever); ok {
			unseen = append(unseen, unseenHold{h.At, spot.until, Resources{1, int64(h.CPUMillis), int64(h.MemoryMiB)}})
		}
	}
	return unseen
}

// changes lists when each sandbox began and ceased to count: from its acceptance or its start,
// whichever is known to be earlier, until it was last seen alive.
func (j *judge) changes(earliest map[string]*history.Hold, spans []*history.Span) []change {
	changes := make([]change, 0, 2*len(spans))
	for _, span := range spans {
		t := &tenancy{from: span.From, share: Resources{Slots: 1}, span: span}
		if h := earliest[span.ID]; h != nil {
			t.from, t.share = min(t.from, h.At.Add(j.e)), Resources{1, int64(h.CPUMillis), int64(h.MemoryMiB)}
		}
		changes = append(changes, change{t.from, 1, t}, change{max(span.Until, t.from+1), -1, t})
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.sign, b.sign)) })
	return changes
}

// Resources is an amount of each thing that a worker declares.
type Resources struct {
	Slots     int64 `json:"slots"`
	CPUMillis int64 `json:"cpu_millis"`
	MemoryMiB int64 `json:"memory_mib"`
}

func (r Resources) plus(times int64, o Resources) Resources {
	return Resources{r.Slots + times*o.Slots, r.CPUMillis + times*o.CPUMillis, r.MemoryMiB + times*o.MemoryMiB}
}

func (r Resources) times(n int64) Resources { return Resources{}.plus(n, r) }

func (r Resources) holds(o Resources) bool {
	return o.Slots <= r.Slots && o.CPUMillis <= r.CPUMillis && o.MemoryMiB <= r.MemoryMiB
}

func (r Resources) String() string {
	return fmt.Sprintf("%d slots, %d CPU millis, %d MiB", r.Slots, r.CPUMillis, r.MemoryMiB)
}
