package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
	"maps"
	"slices"
	"strings"

	"github.com/swarmbox/swarmbox/internal/lab/rollouts/oracle"
)

const (
	// examplesShown bounds the errors, and the wrong verdicts, that are printed. The record has them all.
	examplesShown = 10
	// periods is how many parts a run's times are shown in.
	periods = 12

	progressEveryS = 10
)

// judge prints a run's gates, and then what shows where the failed ones went wrong.
func judge(to io.Writer, record, base *oracle.Record) error {
	w := record.Workload
	var wrong, failed []string
	for _, o := range record.Rollouts {
		if record.Wrong(o) {
			wrong = append(wrong, fmt.Sprintf("rollout %d: got %#v, want %#v; %+v", o.Number, *o.Verdict, w.Verdict(w.Plan(o.Number)), o.Grader))
		}
	}
	for _, lines := range [][]string{record.Errors, wrong} {
		for _, line := range lines[:min(len(lines), examplesShown)] {
			fmt.Fprintln(to, line)
		}
	}
	for _, machine := range slices.Sorted(maps.Keys(record.Machines)) {
		fmt.Fprintf(to, "%s: %.0f s of CPU used, and %.0f stolen\n", machine, record.Machines[machine].BusyS, record.Machines[machine].StolenS)
	}
	gates := oracle.Judge(record, base)
	for _, gate := range gates {
		fmt.Fprintln(to, gate)
		if !gate.Passed() {
			failed = append(failed, fmt.Sprintf("%s %.3g", gate.Name, gate.Figure))
		}
	}
	fmt.Fprintf(to, "seed %d: %d live, %d rollouts, %.0f graded an hour\n", w.Seed, w.Density.Live, len(record.Rollouts), record.GradedPerHour())
	fmt.Fprintf(to, "sandboxes had %.0f%% of the CPU that the workers' machines used\n", 100*record.SandboxesShareOfCPU())
	explainTimes(to, record)
	explainWaste(to, record)
	if len(failed) > 0 {
		return fmt.Errorf("%d of %d gates failed: %s", len(failed), len(gates), strings.Join(failed, ", "))
	}
	return nil
}

// explainTimes shows whether they grow. A record has its commands and rollouts in the order of time.
func explainTimes(to io.Writer, record *oracle.Record) {
	var forkS []float64
	for _, o := range record.Rollouts {
		if o.ParentWorker != "" && o.AnsweredS > 0 {
			forkS = append(forkS, o.AnsweredS-o.DueS)
		}
	}
	row := func(name string, all []float64) {
		for part := range slices.Chunk(all, len(all)/periods+1) {
			name += " " + medianAndP99(part)
		}
		fmt.Fprintln(to, name)
	}
	tookS, addedS := timesOf(record.Commands)
	fmt.Fprintf(to, "median/p99 in ms, in %d parts from first to last\n", periods)
	row("command", tookS)
	row("added", addedS)
	row("fork", forkS)
	stalledS := map[string][]float64{}
	for _, o := range record.Rollouts {
		if o.Grader != nil {
			kind := map[string]string{"": "cold", o.Worker: "beside its parent"}[o.ParentWorker]
			kind = cmp.Or(kind, "elsewhere")
			stalledS[kind] = append(stalledS[kind], o.Grader.StalledS)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(stalledS)) {
		fmt.Fprintf(to, "grader's stall, %s: %s of %d\n", kind, medianAndP99(stalledS[kind]), len(stalledS[kind]))
	}
}

func timesOf(commands []oracle.Command) (tookS, addedS []float64) {
	for _, c := range commands {
		tookS, addedS = append(tookS, c.TookS), append(addedS, c.TookS-c.OwnS)
	}
	return tookS, addedS
}

func medianAndP99(s []float64) string {
	s = slices.Sorted(slices.Values(s))
	return fmt.Sprintf("%.0f/%.0f", 1000*s[len(s)/2], 1000*s[len(s)*99/100])
}

// logProgress lets the times be laid beside the faults.
func (r *run) logProgress(ctx context.Context) {
	for logged := 0; r.sleepUntil(ctx, r.now()+progressEveryS) == nil; {
		var commands []oracle.Command
		var acting int
		r.note(func() { commands, acting = r.record.Commands[logged:], len(r.acting) })
		if logged += len(commands); len(commands) > 0 {
			tookS, addedS := timesOf(commands)
			log.Printf("%.0f s: %d acting; %d commands took %s ms, of which %s was added", r.now(), acting, len(commands), medianAndP99(tookS), medianAndP99(addedS))
		}
	}
}

// explainWaste counts the losses and the unscorable outcomes, with those that a fault excuses.
func explainWaste(to io.Writer, record *oracle.Record) {
	const withinS = 30
	counts := map[string]map[int]int{}
	note := func(why string, atS float64) {
		if counts[why] == nil {
			counts[why] = map[int]int{}
		}
		counts[why][int(atS/withinS)*withinS]++
	}
	for _, o := range record.Rollouts {
		for _, l := range o.Losses {
			note(map[bool]string{false: "lost", true: "evicted"}[l.Evicted], l.AtS)
		}
		for _, s := range o.Spoiled {
			note(s.Why, s.UntilS)
		}
	}
	for _, why := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(to, "%s, by second: %s\n", why, strings.TrimPrefix(fmt.Sprint(counts[why]), "map"))
	}
}
