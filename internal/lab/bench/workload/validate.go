package workload

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Limits that keep a slip of the pen from filling the machine.
const (
	maxBatch   = 1000 // CreateBatch's own limit
	maxCreates = 1 << 30
	maxRuns    = 4096
	maxShapes  = 256
	maxSeconds = 7 * 24 * 3600
)

// problems collects everything that is wrong, so that a file can be mended in one go.
type problems []error

func (p *problems) need(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}

func (p *problems) fraction(field string, x float64) {
	p.need(x >= 0 && x <= 1, "%s must be from 0 to 1", field)
}

func (p *problems) oneOf(field, value string, choices []string) {
	p.need(slices.Contains(choices, value), "%s is %q, and must be one of: %s", field, value, strings.Join(choices, ", "))
}

func (p *problems) distribution(field string, d Distribution, needed bool) {
	if needed || d.IsSet() {
		err := d.validate()
		p.need(err == nil, "%s %w", field, err)
	}
}

// Validate says all that is wrong with a workload.
func (w *Workload) Validate() error {
	var p problems
	p.need(w.Name != "", "name is missing")
	p.oneOf("then", w.Then, []string{Wait, Cancel})
	p.fleet(w.Fleet)
	p.phases(w.Phases)
	p.shapes(w.Shapes, w.Fleet)
	p.behaviour(w)
	p.images(w)
	p.tenants(w)
	for i, fault := range w.Faults {
		p.fault(fmt.Sprintf("faults[%d]", i), fault)
		p.need(fault.AtS.Duration() <= w.Length(), "faults[%d].at_s is after the last phase", i)
		p.need(fault.Zone == nil || *fault.Zone >= 0 && *fault.Zone < w.Fleet.Zones && fault.Role != Store,
			"faults[%d].zone must be from 0 and below fleet.zones, and the store has none", i)
	}
	p.expect(w.Expect)
	return errors.Join(p...)
}

func (p *problems) fleet(f Fleet) {
	p.need(f.Schedulers > 0, "fleet.schedulers must be at least 1")
	p.need(f.Cells >= 0, "fleet.cells must not be negative")
	p.need(f.Zones >= 0, "fleet.zones must not be negative")
	p.need(f.LedgersPerCell == 0 || f.LedgersPerCell == 3 || f.LedgersPerCell == 5, "fleet.ledgers_per_cell must be 3 or 5")
	for _, kept := range []Seconds{f.RetentionS, f.ResultRetentionS} {
		p.need(kept == 0 || kept >= 1 && kept <= maxSeconds, "fleet: a retention must be from a second to a week")
	}
	p.need(len(f.Workers) > 0, "fleet.workers is empty")
	for i, g := range f.Workers {
		p.need(min(g.Count, g.Slots, g.CPUMillis, g.MemoryMiB) > 0,
			"fleet.workers[%d]: count, slots, cpu_millis and memory_mib must be at least 1", i)
	}
}

func (p *problems) phases(phases []Phase) {
	p.need(len(phases) > 0, "phases is empty")
	var creates float64
	for i, phase := range phases {
		p.need(phase.Seconds > 0 && phase.Seconds <= maxSeconds, "phases[%d].seconds must be above 0, and at most a week", i)
		p.need(phase.CreatesPerS >= 0, "phases[%d].creates_per_s must not be negative", i)
		p.need(phase.Batch > 0 && phase.Batch <= maxBatch, "phases[%d].batch must be from 1 to %d", i, maxBatch)
		creates += phase.CreatesPerS * float64(phase.Seconds)
	}
	p.need(creates > 0 && creates <= maxCreates, "phases must offer from 1 to %d creates in all", maxCreates)
}

func (p *problems) shapes(shapes []Shape, fleet Fleet) {
	p.need(len(shapes) > 0 && len(shapes) <= maxShapes, "shapes must have from 1 to %d entries", maxShapes)
	for i, s := range shapes {
		p.need(s.Weight > 0 && s.CPUMillis > 0 && s.MemoryMiB > 0, "shapes[%d]: weight, cpu_millis and memory_mib must be above 0", i)
		p.need(s.MemoryRequestMiB <= s.MemoryMiB && s.HoldMiB <= s.MemoryMiB*9/10, "shapes[%d]: memory_request_mib must be at most memory_mib, and hold_mib at most nine tenths of it", i)
		p.need(s.CPURequestMillis <= s.CPUMillis, "shapes[%d]: cpu_request_millis must be at most cpu_millis", i)
		p.need(slices.ContainsFunc(fleet.Workers, func(g Workers) bool {
			return int(s.ReservedCPUMillis()) <= g.CPUMillis && int(s.MemoryMiB) <= g.MemoryMiB
		}), "shapes[%d] fits no worker", i)
	}
}

func (p *problems) behaviour(w *Workload) {
	p.distribution("lifetime_s", w.LifetimeS, true)
	p.distribution("result_bytes", w.ResultBytes, true)
	p.distribution("retries.delay_s", w.Retries.DelayS, w.Retries.Fraction > 0 && w.Retries.ConcurrentFraction < 1)
	p.distribution("kills.after_s", w.Kills.AfterS, w.Kills.Fraction > 0)
	p.distribution("execs.pause_s", w.Execs.PauseS, w.Execs.Fraction > 0)
	p.distribution("execs.first_pause_s", w.Execs.FirstPauseS, false)
	p.distribution("execs.lifetime_s", w.Execs.LifetimeS, w.Execs.Fraction > 0)
	p.distribution("execs.output_bytes", w.Execs.OutputBytes, w.Execs.Fraction > 0)
	p.fraction("execs.fraction", w.Execs.Fraction)
	p.need(w.Expect.AnsweredWithinS == 0 && w.Expect.MinAnswers == 0 || w.Execs.Fraction == 1, "expect.answered_within_s and min_answers need an execs.fraction of 1")
	p.need(w.Images != nil || !slices.ContainsFunc(w.Shapes, func(s Shape) bool { return s.DiskRequestMiB > 0 }), "a shape's disk_request_mib needs images")
	p.fraction("execs.repeat_fraction", w.Execs.RepeatFraction)
	p.distribution("runs.kill_every_s", w.Runs.KillEveryS, false)
	p.distribution("runs.resume_after_s", w.Runs.ResumeAfterS, false)
	p.fraction("result_compressible", w.ResultCompressible)
	p.fraction("nonzero_exit_fraction", w.NonzeroExitFraction)
	p.fraction("burn_fraction", w.BurnFraction)
	p.fraction("retries.fraction", w.Retries.Fraction)
	p.fraction("retries.concurrent_fraction", w.Retries.ConcurrentFraction)
	p.fraction("kills.fraction", w.Kills.Fraction)
	p.need(w.Runs.Count > 0 && w.Runs.Count <= maxRuns, "runs.count must be from 1 to %d", maxRuns)
	p.need(!w.Runs.Partial || w.Fleet.Cells > 1 && w.Fleet.Cells <= 32, "runs.partial needs fleet.cells from 2 to 32")
	p.need(w.LabelBytes >= 0, "label_bytes must not be negative")
	p.need(w.StatusReads.PerS >= 0, "status_reads.per_s must not be negative")
	p.need(min(w.Runs.Zipf, w.Retries.Zipf, w.StatusReads.Zipf) >= 0, "a zipf must not be negative")
}

func (p *problems) fault(field string, f Fault) {
	p.oneOf(field+".do", f.Do, allFaults)
	if f.Reshapes() {
		p.need(f.Role == "" && f.ForS == nil && (f.Cell != nil) == (f.Do == DrainCell), "%s takes no role and no for_s, and a cell only if it drains one", field)
	} else {
		p.oneOf(field+".role", f.Role, allRoles)
	}
	p.need(f.AtS >= 0, "%s.at_s must not be negative", field)
	p.need(f.ForS == nil || *f.ForS >= 0 && *f.ForS <= maxSeconds, "%s.for_s must be null, or from 0 to a week", field)
	p.fraction(field+".fraction", f.Fraction)
	ways := 0
	for _, set := range []bool{f.Fraction != 0, f.Count != 0, len(f.Names) > 0} {
		if set {
			ways++
		}
	}
	// A fraction of 0 is still one node.
	p.need(ways <= 1 && f.Count >= 0, "%s must have only one of fraction, count and names", field)
	p.need(f.Among == "" || roleOfDuty[f.Among] == f.Role,
		"%s.among must be witnesses or non_witnesses for workers, or leaders or followers for state", field)
	p.need(f.Cell == nil || *f.Cell >= 0, "%s.cell must not be negative", field)
	p.need(f.Amount >= 0 || f.Do == ClockJump, "%s.amount must not be negative", field)
	switch f.Do {
	case Delay, ClockJump:
		p.need(f.Amount != 0, "%s needs an amount", field)
	case Loss:
		p.need(f.Amount > 0 && f.Amount <= 100, "%s.amount must be a percentage above 0", field)
	case Starve:
		p.need(f.Role != Store && f.ForS != nil && f.Amount > 0 && f.Amount < 100, "%s needs nodes, a for_s, and a percentage above 0 and below 100", field)
	case OldDisk, AcceptLoss, RollBack:
		p.need(f.Amount > 0 && Seconds(f.Amount) <= f.AtS, "%s.amount, the disk's age, must be above 0 and at most at_s", field)
	case TornSpool, CorruptSpool:
		p.need(f.Role == Worker, "%s: only workers have spools", field)
	case DamageCache:
		p.need(f.Role == Collector && f.ForS != nil, "%s needs the role collector, and a for_s", field)
	case DamageSegments, RestoreSegments:
		p.need(f.Role == Store && f.Amount >= 1 && f.ForS != nil, "%s needs the role store, an amount of segments, and a for_s", field)
	case Restart:
		p.need(f.Role != Store && f.ForS != nil, "%s needs nodes, and a for_s", field)
	case LoseIndex, EmptyStore:
		p.need(f.Role == Store, "%s needs the role store", field)
	case SwapAddresses:
		p.need(f.Role == Worker || f.Role == Collector, "%s: only workers and collectors can change their addresses", field)
	case Impostor:
		p.need(f.Role == Worker || f.Role == Collector || f.Role == State, "%s needs the role worker, collector or state", field)
	case MoveReplica:
		p.need(f.Role == State && f.ForS == nil, "%s needs the role state, and no for_s", field)
	case Upgrade, Notice:
		p.need(f.Role == Worker && (f.ForS != nil) == (f.Do == Notice), "%s needs the role worker, and a for_s only if it is a notice", field)
	case Destroy:
		p.need(f.Role != Store && f.ForS == nil && len(f.Names) == 0, "%s needs nodes, and no names or for_s", field)
	case TakeOver:
		p.need(f.Role == Worker, "%s needs the role worker", field)
	case AcceptKeyLoss:
		p.need(f.Among == Witnesses && f.Cell != nil, "%s needs a cell, and its witnesses", field)
	}
	if f.Do == Rebuild || f.Do == AcceptLoss || f.Do == RollBack {
		p.need(f.Role == State && f.Cell != nil && f.Fraction == 1, "%s needs the role state, a cell, and a fraction of 1", field)
	}
}

func (p *problems) expect(e Expect) {
	p.need(e.AnsweredWithinS >= 0 && e.MinAnswers >= 0, "expect: a limit must not be negative")
	for _, limit := range []*float64{e.AcceptP99Ms, e.RunningP99Ms, e.RefuseP99Ms, e.ResultP99Ms, e.ExecP99Ms, e.MaxAttempts, e.MaxLost, e.ServingWithinS, e.RecoversWithinS,
		e.StartP999Ms, e.StartMaxMs, e.UnstartedMaxMs} {
		p.need(limit == nil || *limit >= 0, "expect: a limit must not be negative")
	}
	for _, limit := range []*float64{e.MinAcceptedFraction, e.MinShapeFraction, e.WorstSecondFraction} {
		if limit != nil {
			p.fraction("expect: a fraction", *limit)
		}
	}
}
