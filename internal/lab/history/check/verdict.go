package check

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
)

// A Verdict is the judgement of a whole history.
type Verdict struct {
	Violations []Violation `json:"violations"`
	// Cases counts, for each rule, the cases to which it applied.
	Cases map[string]int64 `json:"cases"`
	// Unchecked says what this history cannot show.
	Unchecked []string `json:"unchecked"`
	Figures   Figures  `json:"figures"`
}

// A Violation is one way in which a rule was broken. Count is of all the ways.
type Violation struct {
	Rule    string `json:"rule"`
	Promise string `json:"promise"`
	Count   int64  `json:"count"`
	Example
}

// Conclude needs the findings of every shard of one history, each once.
func Conclude(shards ...*Findings) (*Verdict, error) {
	if len(shards) == 0 {
		return nil, errors.New("there are no findings")
	}
	all := *shards[0]
	all.Rules, all.Latencies, all.Seconds, all.Shapes, all.FirstAnswers = [ruleCount]Tally{}, Latencies{}, nil, nil, nil
	all.ResultLost, all.Blind, all.Damaged, all.Execs = 0, 0, 0, 0
	for _, c := range shards[0].Seconds {
		all.Seconds = append(all.Seconds, Counts{Weather: c.Weather})
	}
	all.resetTenants()
	seen := map[int]bool{}
	for _, f := range shards {
		if !reflect.DeepEqual(f.Meta, all.Meta) || f.Sources != all.Sources || len(f.Seconds) != len(all.Seconds) {
			return nil, errors.New("the findings are not all of the same history, with all its parts")
		}
		if f.Shard.Count != len(shards) || f.Shard.Index < 0 || f.Shard.Index >= len(shards) || seen[f.Shard.Index] {
			return nil, fmt.Errorf("shard %d of %d does not fit with %d findings: each shard is needed once", f.Shard.Index, f.Shard.Count, len(shards))
		}
		seen[f.Shard.Index] = true
		all.add(f)
	}
	return all.verdict(), nil
}

func (f *Findings) verdict() *Verdict {
	v := &Verdict{Violations: []Violation{}, Cases: map[string]int64{}, Figures: f.figures()}
	f.judgeSeconds(&v.Figures)
	f.judgeTotals(&v.Figures)
	f.judgeTenants(&v.Figures)
	var idle []string
	for r, t := range f.Rules {
		v.Cases[rules[r].name] = t.Cases
		if t.Cases == 0 {
			idle = append(idle, rules[r].name)
		}
		for _, e := range t.Examples {
			v.Violations = append(v.Violations, Violation{rules[r].name, rules[r].promise, t.Broken, e})
		}
	}
	if len(idle) > 0 {
		v.Unchecked = append(v.Unchecked, "nothing in this run put these rules to the test: "+strings.Join(idle, ", "))
	}
	if f.Meta.Runtime == "simulated" {
		v.Unchecked = append(v.Unchecked, "sandboxes were simulated: their starts and ends were reported from inside the worker's process, "+
			"so P2, P4, P8 and P9.lost-is-dead lack outside truth, and a paused worker is fenced only when it wakes")
	}
	if f.Blind > 0 {
		v.Unchecked = append(v.Unchecked, fmt.Sprintf("a fault took the observer of %d sandboxes with their machine: only what clients saw of them was checked", f.Blind))
	}
	if f.Stalls != "" {
		v.Unchecked = append(v.Unchecked, f.Stalls)
	}
	return v
}

// Passed says whether no rule was broken.
func (v *Verdict) Passed() bool { return len(v.Violations) == 0 }

// Broken returns the names of the rules that were broken.
func (v *Verdict) Broken() []string {
	var names []string
	for _, violation := range v.Violations {
		names = append(names, violation.Rule)
	}
	return slices.Compact(names)
}

// Print writes the verdict for a person. Times are seconds since the load began.
func (v *Verdict) Print(w io.Writer) {
	for i, violation := range v.Violations {
		if i == 0 || v.Violations[i-1].Rule != violation.Rule {
			fmt.Fprintf(w, "BROKEN %s, in %d of %d cases: %s\n", violation.Rule, violation.Count, v.Cases[violation.Rule], violation.Promise)
		}
		fmt.Fprintf(w, "  %s\n", violation.Summary)
		for _, line := range violation.History {
			fmt.Fprintf(w, "    %s\n", line)
		}
	}
	for _, note := range v.Unchecked {
		fmt.Fprintf(w, "note: %s\n", note)
	}
	held := -len(v.Broken())
	for _, n := range v.Cases {
		if n > 0 {
			held++
		}
	}
	f := v.Figures
	if len(f.Shapes) > 1 {
		for _, shape := range f.Shapes {
			fmt.Fprintln(w, shape)
		}
	}
	for _, tenant := range f.Tenants {
		fmt.Fprintln(w, tenant)
	}
	if f.Execs > 0 {
		fmt.Fprintf(w, "%d commands completed; with no fault each added %g ms at the median and %g at the p99\n", f.Execs, f.ExecP50Ms, f.ExecP99Ms)
	}
	for _, answers := range f.FirstAnswers {
		fmt.Fprintln(w, answers)
	}
	fmt.Fprintln(w, f.Slowest)
	fmt.Fprintf(w, "%d offered, %d accepted, %d started, %d results read, %d lost: %d rules held, %d broken\n",
		f.Offered, f.Accepted, f.Started, f.ResultsRead, f.Lost, held, len(v.Broken()))
}
