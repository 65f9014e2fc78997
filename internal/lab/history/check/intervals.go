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

// union joins all the intervals that are at most gap apart.
func union(gap time.Duration, lists ...intervals) (joined intervals) {
	for _, next := range sorted(lists) {
		if n := len(joined); n > 0 && next.from <= joined[n-1].until.Add(gap) {
			last := &joined[n-1]
			last.until, last.crash = max(last.until, next.until), last.crash || next.crash
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// atLeast returns the times at which n or more of the lists have an interval. The intervals of one
// list must not overlap.
func atLeast(n int, lists []intervals) (out intervals) {
	var open intervals // by their ends, latest first
	for _, next := range sorted(lists) {
		open = slices.DeleteFunc(open, func(i interval) bool { return i.until < next.from })
		place, _ := slices.BinarySearchFunc(open, next, func(a, b interval) int { return cmp.Compare(b.until, a.until) })
		if open = slices.Insert(open, place, next); len(open) >= n {
			open = open[:n]
			next.until, next.crash = open[n-1].until, next.crash || slices.ContainsFunc(open, func(i interval) bool { return i.crash })
			out = append(out, next)
		}
	}
	return union(0, out)
}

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
