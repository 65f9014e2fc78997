package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Figures are what a report needs. Latencies are rounded up by at most 1%.
type Figures struct {
	Offered     int64 `json:"offered"`
	Accepted    int64 `json:"accepted"`
	Refused     int64 `json:"refused"`
	Started     int64 `json:"started"`
	ResultsRead int64 `json:"results_read"`
	// Execs counts the commands that completed.
	Execs int64 `json:"execs,omitempty"`
	// Lost counts the losses that no result superseded, and ResultLost those of them that had exited.
	Lost       int64 `json:"lost"`
	ResultLost int64 `json:"result_lost"`
	// PeakLive is the most that were alive at the end of any second.
	PeakLive int64 `json:"peak_live"`
	// WorstSecondFraction is the least share of a second's offers that started within a second of
	// their intended send. It leaves out seconds whose offers the healthy workers could not hold.
	WorstSecondFraction float64 `json:"worst_second_fraction"`
	AttemptsPerCreate   float64 `json:"attempts_per_create"`
	Percentiles
	Slowest Slowest         `json:"slowest"`
	Shapes  []Shape         `json:"shapes"`
	Tenants []TenantFigures `json:"tenants,omitempty"`
	Seconds []Second        `json:"seconds"`
	// FirstAnswers has each host's, and last the whole run's. It is empty unless the workload limits them.
	FirstAnswers []FirstAnswers `json:"first_answers,omitempty"`
	// Minutes are as coarse as Seconds.
	Minutes []Percentiles `json:"minutes"`
}

// Percentiles are measured from the intended send, except a result's: that is from the exit.
type Percentiles struct {
	AcceptP50Ms  float64 `json:"accept_p50_ms"`
	AcceptP99Ms  float64 `json:"accept_p99_ms"`
	RunningP50Ms float64 `json:"running_p50_ms"`
	RunningP99Ms float64 `json:"running_p99_ms"`
	RunningMaxMs float64 `json:"running_max_ms"`
	RefuseP99Ms  float64 `json:"refuse_p99_ms"`
	ResultP50Ms  float64 `json:"result_p50_ms"`
	ResultP99Ms  float64 `json:"result_p99_ms"`
	// The results of killed sandboxes are counted here, and not above.
	KilledResultP99Ms float64 `json:"killed_result_p99_ms"`
	// What a command adds to its program's own time: while no fault was felt, and at all times.
	ExecP50Ms    float64 `json:"exec_p50_ms,omitempty"`
	ExecP99Ms    float64 `json:"exec_p99_ms,omitempty"`
	AnyExecP99Ms float64 `json:"any_exec_p99_ms,omitempty"`
	AnyExecMaxMs float64 `json:"any_exec_max_ms,omitempty"`
}

func (l *Latencies) percentiles() Percentiles {
	return Percentiles{
		l[toAccept].percentileMs(50), l[toAccept].percentileMs(99), l[toRunning].percentileMs(50), l[toRunning].percentileMs(99),
		l[toRunning].percentileMs(100), l[toRefuse].percentileMs(99), l[toResult].percentileMs(50), l[toResult].percentileMs(99), l[toKilledResult].percentileMs(99),
		l[toCalmExec].percentileMs(50), l[toCalmExec].percentileMs(99), l[toExec].percentileMs(99), l[toExec].percentileMs(100),
	}
}

// Second is one second of the run. Its latencies are rounded up by at most 11%.
type Second struct {
	// Of the keys that were meant to be offered in it.
	Offered  int64 `json:"offered"`
	Accepted int64 `json:"accepted"`
	Refused  int64 `json:"refused"`
	OnTime   int64 `json:"on_time"`
	// What happened in it. Exited counts the ends whose results were read, then or later.
	Started int64 `json:"started"`
	Ended   int64 `json:"ended"`
	Exited  int64 `json:"exited"`
	Read    int64 `json:"read"`
	Lost    int64 `json:"lost"`
	// As it ended.
	Live    int64 `json:"live"`
	Backlog int64 `json:"backlog"`
	Percentiles
}

func (f *Findings) figures() Figures {
	fig := Figures{Execs: f.Execs, ResultLost: f.ResultLost, Shapes: f.Shapes, WorstSecondFraction: 1, Percentiles: f.Latencies.percentiles(), Slowest: f.Latencies.slowest()}
	var live, backlog, attempts int64
	for i := range f.Seconds {
		c := &f.Seconds[i]
		live, backlog, attempts = live+c.Started-c.Ended, backlog+c.Exited-c.Read, attempts+c.Attempts
		fig.Seconds = append(fig.Seconds, Second{
			Offered: c.Offered.Slots, Accepted: c.Accepted, Refused: c.Refused, OnTime: c.OnTime,
			Started: c.Started, Ended: c.Ended, Exited: c.Exited, Read: c.Read, Lost: c.Lost,
			Live: live, Backlog: backlog, Percentiles: c.Latencies.percentiles(),
		})
		fig.Offered += c.Offered.Slots
		fig.Accepted += c.Accepted
		fig.Refused += c.Refused
		fig.Started += c.Started
		fig.ResultsRead += c.Read
		fig.Lost += c.Lost
		fig.PeakLive = max(fig.PeakLive, live)
		if c.fits() {
			fig.WorstSecondFraction = min(fig.WorstSecondFraction, c.onTimeFraction())
		}
	}
	for seconds := range slices.Chunk(f.Seconds, 60) {
		var minute Latencies
		for i := range seconds {
			minute.add(&seconds[i].Latencies)
		}
		fig.Minutes = append(fig.Minutes, minute.percentiles())
	}
	fig.AttemptsPerCreate, fig.FirstAnswers = ratio(attempts, fig.Accepted), f.firstAnswers()
	return fig
}

func ratio(a, b int64) float64 { return float64(a) / float64(max(b, 1)) }

// fits says whether there were offers, and the healthy workers could hold them.
func (c *Counts) fits() bool { return c.Offered.Slots > 0 && c.Free.holds(c.Offered) }

func (c *Counts) onTimeFraction() float64 { return ratio(c.OnTime, c.Offered.Slots) }

// hasRoom says whether second i had room, from as far back as a scheduler's view may be old.
func (f *Findings) hasRoom(i int) bool {
	const viewSeconds = 2
	for _, c := range f.Seconds[max(i-viewSeconds, 0):min(i+2, len(f.Seconds))] {
		if !c.Free.times(1 / roomFraction).holds(c.Capacity) {
			return false
		}
	}
	return f.Seconds[i].fits()
}

// flooded says whether second i was part of a declared flood, or of the time that it may take to drain.
func (f *Findings) flooded(i int) bool {
	const drain = 2 * time.Second
	at := time.Duration(i) * time.Second
	return slices.ContainsFunc(f.Meta.Expect.Floods, func(flood [2]time.Duration) bool { return at+time.Second > flood[0] && at < flood[1]+drain })
}

// judgeSeconds applies the rules that need every shard's counts: P5's room, P11 and P12.
func (f *Findings) judgeSeconds(fig *Figures) {
	var attempts, accepted int64
	for i := range f.Seconds {
		c := &f.Seconds[i]
		line := fmt.Sprintf("second %d: %d offered, %d accepted, %d refused, %d started within 1 s; %d healthy workers had free %v",
			i, c.Offered.Slots, c.Accepted, c.Refused, c.OnTime, c.HealthyWorkers, c.Free)
		if limit := f.Meta.Expect.WorstSecondFraction; limit > 0 && c.fits() {
			met, summary := c.onTimeFraction() >= limit, fmt.Sprintf("a second started less than %v of its offers", limit)
			f.require(noStall, met, summary, line)
			if c.Weather.StoreDown && c.Weather.Calm {
				f.require(storeOutage, met, summary, line)
			}
		}
		if c.Weather.Clear && c.Offered.Slots > 0 {
			var recent int64
			for _, earlier := range f.Seconds[max(i+1-backlogSeconds, 0) : i+1] {
				recent += earlier.Exited
			}
			f.require(backlogFlat, fig.Seconds[i].Backlog <= recent, "more results were waiting than had exited in the last 15 s",
				fmt.Sprintf("second %d: %d waiting, %d recent exits", i, fig.Seconds[i].Backlog, recent))
		}
		if !f.hasRoom(i) {
			continue
		}
		if c.Weather.Frozen {
			f.require(noCentralStore, c.onTimeFraction() >= 0.5, "most creates stopped while a service was frozen", line)
		}
		if c.Weather.Calm {
			attempts, accepted = attempts+c.Attempts, accepted+c.Accepted
		}
		if c.Weather.Mild && !f.flooded(i) {
			r := roomAccepts
			if c.Weather.StoreDown {
				r = storeOutage
			}
			// What is free may be in pieces too small, unless the average worker could hold the shape.
			wouldFit := c.Free.holds(c.Smallest.times(c.HealthyWorkers))
			f.require(r, c.Refused == 0 || !wouldFit, "a create was refused though the fleet had room", line, c.Refusal)
		}
	}
	if accepted > 0 {
		f.atMost(noHerding, "attempts per create, with room and no faults,", ratio(attempts, accepted), maxAttemptsWithRoom)
	}
}

// judgeTotals applies the limits on the whole run.
func (f *Findings) judgeTotals(fig *Figures) {
	want := f.Meta.Expect
	f.require(evidence, fig.Offered > 0, "nothing was offered")
	f.atMost(expectations, "accept_p99_ms", fig.AcceptP99Ms, want.AcceptP99Ms)
	f.atMost(expectations, "running_p99_ms", fig.RunningP99Ms, want.RunningP99Ms)
	f.atMost(expectations, "refuse_p99_ms", fig.RefuseP99Ms, want.RefuseP99Ms)
	f.atMost(expectations, "result_p99_ms", fig.ResultP99Ms, want.ResultP99Ms)
	f.atMost(expectations, "exec_p99_ms", fig.ExecP99Ms, want.ExecP99Ms)
	f.atMost(noHerding, "attempts_per_create", fig.AttemptsPerCreate, want.AttemptsPerCreate)
	if limit, got := want.MinAcceptedFraction, ratio(fig.Accepted, fig.Offered); limit > 0 {
		f.require(expectations, got >= limit, fmt.Sprintf("the accepted fraction is %.6g, under the limit of %v", got, limit))
	}
	if f.Damaged > 0 {
		f.require(damageIsLocal, f.Damaged <= f.MayDamage, fmt.Sprintf("damage in %d places cost %d results", f.MayDamage, f.Damaged))
	}
	f.judgeShapes()
	if objects := f.Meta.StoreObjects; objects > 0 {
		byTime := int64(cmp.Or(f.Collectors, 1) * len(f.Seconds) * maxObjectsPerSecond)
		f.atMost(batchedWrites, "the number of objects in the store", float64(objects), float64(max(byTime, fig.ResultsRead/minSandboxesPerObject)))
	}
}

func (f *Findings) atMost(r rule, what string, got, limit float64) {
	if limit > 0 {
		f.require(r, got <= limit, fmt.Sprintf("%s is %.6g, over the limit of %v", what, got, limit))
	}
}

func (f *Findings) require(r rule, ok bool, summary string, lines ...string) {
	t := &f.Rules[r]
	t.Cases++
	if !ok {
		t.Broken++
		t.keep(Example{Summary: summary, History: lines})
	}
}
