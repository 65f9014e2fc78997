package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// examplesPerRule bounds what is kept of each rule's violations.
const examplesPerRule = 3

// Findings are what one shard found. Their size grows with the length of the run alone.
type Findings struct {
	Shard      Shard            `json:"shard"`
	Meta       history.Meta     `json:"meta"`
	Sources    int              `json:"sources"`
	Collectors int              `json:"collectors"`
	Rules      [ruleCount]Tally `json:"rules"`
	Seconds    []Counts         `json:"seconds"`
	Latencies  Latencies        `json:"latencies"`
	ResultLost int64            `json:"result_lost"`
	Execs      int64            `json:"execs"`
	Shapes     []Shape          `json:"shapes"`
	Tenants    []TenantCounts   `json:"tenants,omitempty"`
	// FirstAnswers are by host: see answers.go.
	FirstAnswers map[string]Histogram `json:"first_answers,omitempty"`
	// Damaged counts the results that only damaged bytes excuse, of which there may be MayDamage.
	Damaged   int64 `json:"damaged"`
	MayDamage int64 `json:"may_damage"`
	// Blind counts the sandboxes whose observer was taken by a fault.
	Blind  int64  `json:"blind"`
	Stalls string `json:"stalls,omitempty"`
}

// A Tally counts the cases to which a rule applied, and those that broke it.
type Tally struct {
	Cases    int64     `json:"cases"`
	Broken   int64     `json:"broken"`
	Examples []Example `json:"examples,omitempty"`
}

// An Example is one violation, and the fewest records that show it.
type Example struct {
	Summary string   `json:"summary"`
	History []string `json:"history"`
}

// Counts are of one second.
type Counts struct {
	Weather Weather `json:"weather"`

	// What became of the keys that were meant to be offered in it.
	Offered  Resources `json:"offered"`
	Accepted int64     `json:"accepted"`
	Attempts int64     `json:"attempts"`
	Refused  int64     `json:"refused"`
	OnTime   int64     `json:"on_time"`
	// Smallest is the smallest shape that was refused, and Refusal describes that call.
	Smallest Resources `json:"smallest"`
	Refusal  string    `json:"refusal,omitempty"`

	// What happened in it. Exited counts the ends whose results were read.
	Started int64 `json:"started"`
	Ended   int64 `json:"ended"`
	Exited  int64 `json:"exited"`
	Read    int64 `json:"read"`
	Lost    int64 `json:"lost"`

	// The healthy workers as it began.
	HealthyWorkers int64     `json:"healthy_workers"`
	Capacity       Resources `json:"capacity"`
	Free           Resources `json:"free"`

	Latencies Latencies `json:"latencies"`
}

// Weather is what the fault log says of a second.
type Weather struct {
	// Calm: no fault lately on any create's path.
	Calm bool `json:"calm,omitempty"`
	// Mild: no fault lately that excuses a refusal.
	Mild bool `json:"mild,omitempty"`
	// StoreDown: the store is down, or catching up.
	StoreDown bool `json:"store_down,omitempty"`
	// Clear: results have had the time to catch up after any obstacle.
	Clear bool `json:"clear,omitempty"`
	// Frozen: ledgers or collectors are briefly stopped, and all else is well.
	Frozen bool `json:"frozen,omitempty"`
}

func newFindings(s *setting, shard Shard) *Findings {
	f := &Findings{Shard: shard, Meta: *s.meta, Sources: len(s.closed), Seconds: make([]Counts, s.meta.End.Sub(s.meta.Start)/time.Second+1)}
	for group, nodes := range s.members {
		if group.role == history.Collector {
			f.Collectors += len(nodes)
		}
	}
	services := s.faultsOn(history.Ledger, history.Collector)
	frozen, graveOnServices := services.surely(stops), services.maybe(hinders|splits).grave(harmlessCut)
	others := union(s.faultsOn(history.Worker, history.Scheduler).maybe(hinders|splits), graveOnServices).lingering(aftermath)
	storms := s.storms()
	for i := range f.Seconds {
		from := s.meta.Start.Add(time.Duration(i) * time.Second)
		until := from.Add(time.Second + onTime)
		freeze, isFrozen := frozen.find(from, from)
		f.Seconds[i].Weather = Weather{
			Calm:      !s.during(from, until, storms, s.toKey[""], s.toWorker),
			Mild:      !storms.touch(from, until),
			StoreDown: s.storeDown.touch(from.Add(-resultWithin), until),
			Clear:     !s.anywhere.catchingUp.touch(from, until),
			Frozen:    isFrozen && freeze.until >= until && !others.touch(from, until),
		}
	}
	f.resetTenants()
	f.MayDamage = s.faults.mayDamage()
	return f
}

func (f *Findings) broke(r rule, summary string, records ...history.Record) {
	t := &f.Rules[r]
	t.Broken++
	// Describing is slow, so when a rule fails wholesale only a sample competes to be shortest.
	if t.Broken <= 100 || t.Broken%1000 == 0 {
		t.keep(Example{Summary: summary, History: describeAll(f.Meta.Start, records)})
	}
}

// keep keeps the shortest examples, and prefers those that differ in kind.
func (t *Tally) keep(examples ...Example) {
	all := append(t.Examples, examples...)
	slices.SortStableFunc(all, func(a, b Example) int { return cmp.Compare(len(a.History), len(b.History)) })
	t.Examples = nil
	for _, e := range all {
		seen := slices.ContainsFunc(t.Examples, func(kept Example) bool { return kept.Summary == e.Summary })
		if !seen && len(t.Examples) < examplesPerRule {
			t.Examples = append(t.Examples, e)
		}
	}
}

// add adds the findings of other buckets of the same history.
func (f *Findings) add(o *Findings) {
	for i := range f.Rules {
		f.Rules[i].Cases += o.Rules[i].Cases
		f.Rules[i].Broken += o.Rules[i].Broken
		f.Rules[i].keep(o.Rules[i].Examples...)
	}
	for i := range f.Seconds {
		f.Seconds[i].add(&o.Seconds[i])
	}
	for _, shape := range o.Shapes {
		f.addShape(shape)
	}
	for i := range f.Tenants {
		f.Tenants[i].add(&o.Tenants[i])
	}
	for host, answers := range o.FirstAnswers {
		f.addFirstAnswers(host, answers)
	}
	f.Latencies.add(&o.Latencies)
	f.Execs += o.Execs
	f.ResultLost, f.Blind, f.Damaged = f.ResultLost+o.ResultLost, f.Blind+o.Blind, f.Damaged+o.Damaged
}

func (c *Counts) add(o *Counts) {
	c.Offered, c.Capacity, c.Free = c.Offered.plus(1, o.Offered), c.Capacity.plus(1, o.Capacity), c.Free.plus(1, o.Free)
	c.Accepted += o.Accepted
	c.Attempts += o.Attempts
	c.Refused += o.Refused
	c.OnTime += o.OnTime
	c.Started += o.Started
	c.Ended += o.Ended
	c.Exited += o.Exited
	c.Read += o.Read
	c.Lost += o.Lost
	c.HealthyWorkers += o.HealthyWorkers
	if o.Refusal != "" && c.isSmallest(o.Smallest) {
		c.Smallest, c.Refusal = o.Smallest, o.Refusal
	}
	c.Latencies.add(&o.Latencies)
}

func (c *Counts) isSmallest(shape Resources) bool {
	return c.Refusal == "" || shape != c.Smallest && c.Smallest.holds(shape)
}

// second returns the counts of the second that holds t, or of the nearest.
func (f *Findings) second(t history.Time) *Counts {
	return &f.Seconds[min(max(int(t.Sub(f.Meta.Start)/time.Second), 0), len(f.Seconds)-1)]
}

func (f *Findings) took(l latency, from, until history.Time) {
	d := min(until.Sub(from), never)
	f.Latencies[l].record(d, fineSteps)
	f.second(from).Latencies[l].record(d, coarseSteps)
}

// count adds a sandbox to the figures. What was never answered, or never started, counts as slow.
func (j *judge) count(s *sandbox) {
	j.countLife(s)
	if s.reuse {
		return // The workload offered its key once.
	}
	f, intended, outcome := j.found, s.offer.Intended, s.outcome()
	cohort := f.second(intended)
	shape := Resources{1, int64(s.offer.CPUMillis), int64(s.offer.MemoryMiB)}
	cohort.Offered = cohort.Offered.plus(1, shape)
	ofShape := Shape{CPUMillis: shape.CPUMillis, MemoryMiB: shape.MemoryMiB, Offered: 1}
	if s.accepted != nil {
		ofShape.Accepted++
		cohort.Accepted++
		cohort.Attempts += int64(max(outcome.Attempts, 1))
	}
	f.addShape(ofShape)
	j.countForTenant(s)
	if outcome.Code != apiv1.Error_refused {
		j.countWait(s)
	}
	switch {
	case outcome.Code == apiv1.Error_refused:
		cohort.Refused++
		f.took(toRefuse, intended, outcome.Returned)
		if cohort.isSmallest(shape) {
			cohort.Smallest, cohort.Refusal = shape, describe(f.Meta.Start, outcome)
		}
	case s.accepted == nil:
		f.took(toAccept, intended, forever)
		f.took(toRunning, intended, forever)
	default:
		f.took(toAccept, intended, s.accepted.Returned)
		j.countStart(s, cohort)
	}
}

func (j *judge) countStart(s *sandbox, cohort *Counts) {
	started := forever
	if s.proc != nil {
		started = s.proc.Started
	} else if s.blind || s.resultWith(apiv1.Reason_killed) {
		started = s.accepted.Returned // Its start went unseen, or the client did not want it.
	}
	j.found.took(toRunning, s.offer.Intended, started)
	if started <= s.offer.Intended.Add(onTime) {
		cohort.OnTime++
	}
}

func (j *judge) countLife(s *sandbox) {
	f, p, r := j.found, s.proc, first(s.delivered)
	if s.blind && s.id != "" {
		f.Blind++
	}
	if l := first(s.losses); l != nil && r == nil {
		f.second(l.At).Lost++
		if l.Exited {
			f.ResultLost++
		}
	}
	ended := forever
	if r != nil {
		ended = r.At
	}
	if p != nil {
		f.second(p.Started).Started++
		if spot, ok := s.worker.blind.find(p.Started, forever); ok && p.Alive == 0 {
			ended = min(ended, max(spot.from, p.Started))
		} else if p.Gone != 0 {
			ended = cmp.Or(p.Finished, p.Alive)
		}
		if ended != forever {
			f.second(ended).Ended++
		}
	}
	if r != nil {
		f.second(ended).Exited++
		f.second(r.At).Read++
		if r.Reason == apiv1.Reason_completed {
			f.took(toResult, ended, r.At)
		} else {
			f.took(toKilledResult, ended, r.At)
		}
	}
}
