package placement

import (
	"container/heap"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// This file is a model: real Views in simulated time, with arithmetic in place of workers and ledgers.

// A scenario is a fleet and its traffic. Sizes are in default sandboxes, and a worker has a slot for each.
type scenario struct {
	name              string
	schedulers, cells int
	workers           map[int64]int // size: how many in each cell
	joining           int           // more of size 70 in each cell, halfway through
	shapes            map[int64]float64
	load              float64 // what is offered, over what the fleet holds
	lifetime, length  time.Duration
	viewDelay         time.Duration
	batch             int
	bursts            bool // each second's calls come at once
}

type outcome struct {
	offered, accepted       map[int64]float64 // by size
	attempts, offers, dials float64           // attempts are of accepted creates
	full                    float64           // on average, in the second half
}

func (o outcome) acceptedOf(size int64) float64 { return o.accepted[size] / o.offered[size] }

func (o outcome) perCreate(n float64) float64 {
	var accepted float64
	for _, count := range o.accepted {
		accepted += count
	}
	return n / accepted
}

type model struct {
	scenario
	outcome
	events   events
	views    []*View
	fleet    [][]*modelWorker // by cell
	capacity int64
}

type modelWorker struct {
	info                  *nodev1.WorkerInfo
	size, free, published int64
	wanted                map[int64]time.Time
}

type modelCreate struct {
	spec     *sandbox.Spec
	attempts int
}

type noConn struct{ grpc.ClientConnInterface }

func (noConn) Connect()       {}
func (noConn) Close() error   { return nil }
func dialNothing(string) Conn { return noConn{} }

func sized(n int64) sandbox.Resources {
	return sandbox.Resources{Slots: n, CPUMillis: n * 1000, MemoryMiB: n * 512}
}

func (s scenario) run(t *testing.T) outcome {
	m := &model{scenario: s, outcome: outcome{offered: map[int64]float64{}, accepted: map[int64]float64{}}}
	synctest.Test(t, func(*testing.T) {
		for range s.schedulers {
			m.views = append(m.views, NewView(s.cells, func(string) Conn { m.dials++; return noConn{} }))
		}
		m.fleet = make([][]*modelWorker, s.cells)
		for cell := range m.fleet {
			for size, count := range s.workers {
				m.join(cell, size, count)
			}
			m.after(s.length/2, func() { m.join(cell, 70, s.joining) })
			m.sendDigests(cell, 0)
		}
		m.after(s.viewDelay+time.Second, m.offerLoad)
		m.after(s.length/2, func() { m.every(time.Second/3, m.measureFullness) })
		for end := time.Now().Add(s.length); m.events[0].at.Before(end); {
			next := heap.Pop(&m.events).(event)
			time.Sleep(time.Until(next.at))
			next.do()
		}
	})
	return m.outcome
}

func (m *model) join(cell int, size int64, count int) {
	for range count {
		w := &modelWorker{size: size, free: size, published: size, wanted: map[int64]time.Time{}}
		m.fleet[cell], m.capacity = append(m.fleet[cell], w), m.capacity+size
		w.info = &nodev1.WorkerInfo{Name: fmt.Sprint(cell), Incarnation: uint32(len(m.fleet[cell])), Capacity: sized(size).Proto()}
		m.every(time.Duration(min(max(count, 100), 1000))*time.Millisecond, func() { w.published = w.free })
	}
}

func (m *model) measureFullness() {
	var used int64
	for _, w := range slices.Concat(m.fleet...) {
		used += w.size - w.free
	}
	m.full += float64(used) / float64(m.capacity) / (m.length.Seconds() / 2 * 3)
}

// sendDigests keeps about the ledger's pace.
func (m *model) sendDigests(cell, known int) {
	workers := m.fleet[cell]
	var free []uint32
	var joined []*nodev1.WorkerInfo
	wanted := map[int64]uint32{}
	for i, w := range workers {
		if free = append(free, uint32(w.published)); i >= known {
			joined = append(joined, w.info)
		}
		for size, at := range w.wanted {
			if time.Since(at) < 30*time.Second {
				wanted[size]++
			}
		}
	}
	m.after(m.viewDelay+100*time.Millisecond, func() {
		for _, v := range m.views {
			d := columnsOf(free)
			for _, size := range slices.Backward(slices.Sorted(maps.Keys(wanted))) {
				d.Wanted = append(d.Wanted, &nodev1.Digest_Want{Shape: sandbox.Shape(specOf(size)).Proto(), Workers: wanted[size]})
			}
			d.Joined, d.LingerMs = joined, uint32(min(len(free), 1000))
			v.Update(uint32(cell), d, known == 0)
		}
	})
	every := time.Duration(min(max(100, m.schedulers*max(400, len(workers))/100), 1000)) * time.Millisecond
	m.after(every, func() { m.sendDigests(cell, len(workers)) })
}

func specOf(size int64) *sandbox.Spec {
	return &sandbox.Spec{CpuMillis: uint32(size * 1000), MemoryMib: uint32(size * 512)}
}

// offerLoad offers twice the load for the first 0.69 lifetimes, which brings the fleet to its level.
func (m *model) offerLoad() {
	var meanSize float64
	for size, share := range m.shapes {
		meanSize += float64(size) * share
	}
	callsPerS := m.load * float64(m.capacity) / meanSize / m.lifetime.Seconds() / float64(m.batch)
	for at := 0.0; at < m.length.Seconds(); {
		gap := (0.5 + rand.Float64()) / callsPerS
		if at < m.lifetime.Seconds()*0.69 {
			gap /= 2
		}
		at += gap
		due := time.Duration(at * float64(time.Second))
		if m.bursts {
			due = due.Truncate(time.Second)
		}
		m.after(due, m.call)
	}
}

func (m *model) call() {
	view, homes := m.views[rand.N(len(m.views))], make([][]*modelCreate, m.cells)
	for range m.batch {
		draw := rand.Float64()
		for size, share := range m.shapes {
			if draw -= share; draw < 0 {
				home := rand.N(m.cells)
				homes[home] = append(homes[home], &modelCreate{spec: specOf(size)})
				m.offered[size]++
				break
			}
		}
	}
	for home, creates := range homes {
		m.place(view, view.Search(uint32(home)), creates)
	}
}

// place does as the scheduler does, without hedges.
func (m *model) place(view *View, search *Search, creates []*modelCreate) {
	creates = slices.DeleteFunc(creates, func(c *modelCreate) bool { return c.attempts == MaxAttempts })
	var specs []*sandbox.Spec
	for _, c := range creates {
		specs = append(specs, c.spec)
	}
	for first, offer := range search.Offers(specs) {
		if offer == nil {
			continue
		}
		m.offers++
		w := m.fleet[slices.Index(view.cells, offer.cell)][offer.worker.index]
		m.after(time.Millisecond+rand.N(4*time.Millisecond), func() {
			resp, refused := m.admit(w, creates[first:first+len(offer.Specs)])
			offer.Answered(resp)
			if len(refused) > 0 {
				search.Avoid(offer)
				m.place(view, search, refused)
			}
		})
	}
}

func (m *model) admit(w *modelWorker, creates []*modelCreate) (resp *nodev1.PlaceResponse, refused []*modelCreate) {
	resp = &nodev1.PlaceResponse{}
	for _, c := range creates {
		size, placed := int64(c.spec.CpuMillis/1000), &nodev1.Placement{}
		if resp.Placements = append(resp.Placements, placed); size > 1 {
			w.wanted[size] = time.Now()
		}
		if c.attempts++; size > w.free {
			placed.Refusal, refused = "it is full", append(refused, c)
			continue
		}
		placed.Fresh, w.free = true, w.free-size
		m.accepted[size]++
		m.attempts += float64(c.attempts)
		m.after(time.Duration(rand.ExpFloat64()*float64(m.lifetime)), func() { w.free += size })
	}
	resp.Free = sized(w.free).Proto()
	return resp, refused
}

func (m *model) after(d time.Duration, do func()) { heap.Push(&m.events, event{time.Now().Add(d), do}) }

func (m *model) every(d time.Duration, do func()) {
	var again func()
	again = func() { do(); m.after(d, again) }
	m.after(rand.N(d), again)
}

type event struct {
	at time.Time
	do func()
}

type events []event

func (e events) Len() int           { return len(e) }
func (e events) Less(i, j int) bool { return e[i].at.Before(e[j].at) }
func (e events) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)        { *e = append(*e, x.(event)) }

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
