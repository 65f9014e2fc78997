// Package timeline runs a simulation's events in order of time, and those of one time in the order
// that they were scheduled.
package timeline

import (
	"container/heap"
	"time"
)

// A Timeline's zero value has no events.
type Timeline struct {
	events events
	serial uint64
}

type event struct {
	at     time.Duration
	serial uint64
	run    func()
}

// Add schedules an event.
func (t *Timeline) Add(at time.Duration, run func()) {
	t.serial++
	heap.Push(&t.events, &event{at, t.serial, run})
}

// Run runs the events up to end, unless it is stopped first, and keeps now at the time of each.
func (t *Timeline) Run(now *time.Duration, end time.Duration, stop func() bool) {
	for !stop() {
		if len(t.events) == 0 || t.events[0].at > end {
			*now = end
			return
		}
		e := heap.Pop(&t.events).(*event)
		*now = e.at
		e.run()
	}
}

type events []*event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}
func (e *events) Push(x any) { *e = append(*e, x.(*event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
