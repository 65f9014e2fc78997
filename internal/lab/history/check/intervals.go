package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/history"
)

// forever leaves room to add durations to it.
const forever history.Time = 1 << 62

func orForever(t history.Time) history.Time {
	if t == 0 {
		return forever
	}
	return t
}

// An interval is a stretch of time, and the first fault that caused it.
type interval struct {
	from, until history.Time
	cause       *history.Fault
	// crash is whether a process was killed in it, however briefly.
	crash bool
}

func (i interval) length() time.Duration { return i.until.Sub(i.from) }

type intervals []interval

// union joins the intervals that touch.
func union(lists ...intervals) intervals {
	return sorted(lists).joined(func(interval) time.Duration { return 0 })
}

// bridged joins intervals that are so close that a connection may not have recovered between them.
// Its retries back off, so that takes about as long as it was cut.
func (is intervals) bridged() intervals {
	return is.joined(func(i interval) time.Duration { return min(i.length(), faultGap) })
}

func (is intervals) joined(gapAfter func(interval) time.Duration) (joined intervals) {
	for _, next := range is {
		if n := len(joined); n > 0 && next.from <= joined[n-1].until.Add(gapAfter(joined[n-1])) {
			last := &joined[n-1]
			last.until, last.crash = max(last.until, next.until), last.crash || next.crash
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// lingering makes each interval longer.
func (is intervals) lingering(by func(interval) time.Duration) intervals {
	longer := slices.Clone(is)
	for n, i := range longer {
		longer[n].until = min(i.until.Add(by(i)), forever)
	}
	return union(longer)
}

// aftermath is how long a fault may be felt once it is over. A brief one is soon forgotten.
func aftermath(i interval) time.Duration {
	if i.crash || i.length() > harmlessCut {
		return rejoinWithin
	}
	return i.length() + faultGap
}

// catchUp is how long results may take to catch up after an obstacle.
func catchUp(i interval) time.Duration { return min(max(aftermath(i), i.length()), resultWithin) }

func ledgerCatchUp(interval) time.Duration { return ledgerRecovery }

// survived forgets that the intervals hold crashes, for a node that lived through them.
func (is intervals) survived() intervals {
	for n := range is {
		is[n].crash = false
	}
	return is
}

// atLeast returns the times at which n or more of the lists have an interval. The intervals of one
// list must not overlap.
func atLeast(n int, lists []intervals) (out intervals) {
	if n == 0 {
		return nil
	}
	var open intervals // by their ends, latest first
	for _, next := range sorted(lists) {
		open = slices.DeleteFunc(open, func(i interval) bool { return i.until < next.from })
		place, _ := slices.BinarySearchFunc(open, next, func(a, b interval) int { return cmp.Compare(b.until, a.until) })
		open = slices.Insert(open, place, next)
		if len(open) >= n {
			open = open[:n]
			next.until, next.crash = open[n-1].until, next.crash || slices.ContainsFunc(open, func(i interval) bool { return i.crash })
			out = append(out, next)
		}
	}
	return union(out)
}

// overlap returns the times that are in both.
func overlap(a, b intervals) intervals { return atLeast(2, []intervals{a, b}) }

func sorted(lists []intervals) intervals {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b interval) int { return cmp.Compare(a.from, b.from) })
	return all
}

// find returns the first interval that touches [from, until].
func (is intervals) find(from, until history.Time) (interval, bool) {
	for _, i := range is {
		if i.from <= until && from <= i.until {
			return i, true
		}
	}
	return interval{}, false
}

func (is intervals) touch(from, until history.Time) bool {
	_, ok := is.find(from, until)
	return ok
}

// grave keeps the intervals that hold a crash, or are longer than length.
func (is intervals) grave(length time.Duration) intervals {
	return slices.DeleteFunc(slices.Clone(is), func(i interval) bool { return !i.crash && i.length() <= length })
}

// clearFrom returns the first time, not before t, that has window free of intervals after it.
func (is intervals) clearFrom(t history.Time, window time.Duration) history.Time {
	for _, i := range is {
		if i.until > t && i.from < t.Add(window) {
			t = i.until
		}
	}
	return t
}

// after returns when span has passed since t, on a clock that the intervals stop.
func (is intervals) after(t history.Time, span time.Duration) history.Time {
	due := t.Add(span)
	for _, i := range is {
		if i.until >= forever && i.from < due {
			return forever
		} else if i.until > t && i.from < due {
			due = due.Add(i.until.Sub(max(i.from, t)))
		}
	}
	return due
}
