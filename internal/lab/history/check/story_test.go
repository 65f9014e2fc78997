package check_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/lab/history/check"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// at is a time in seconds since the load began.
func at(seconds float64) history.Time { return 1e18 + history.Time(seconds*1e9) }

// A story is a history written by hand: one cell, with workers w0 to w3 of 20 slots each.
type story struct {
	meta    *history.Meta
	watch   *history.Watch
	records []history.Record
	keys    int
	// tornObserver leaves the observer's file without its closing record.
	tornObserver bool
}

func newStory() *story {
	s := &story{
		meta:  &history.Meta{Runtime: "linux", Start: at(0), End: at(200), ClockError: time.Millisecond},
		watch: &history.Watch{Source: "observer", Workers: []string{"w0", "w1", "w2", "w3"}, From: at(-1)},
	}
	add(s, s.meta)
	add(s, s.watch)
	for role, names := range map[string][]string{
		history.Worker: s.watch.Workers, history.Ledger: {"l0", "l1", "l2"}, history.Collector: {"c0", "c1"},
		history.Scheduler: {"s0", "s1"}, history.Store: {"store"},
	} {
		for _, name := range names {
			add(s, &history.Node{Name: name, Role: role, Slots: 20, CPUMillis: 20_000, MemoryMiB: 20_000})
		}
	}
	return s
}

func add[R history.Record](s *story, r R) R {
	s.records = append(s.records, r)
	return r
}

// again adds a copy of a record.
func again[T any, R interface {
	*T
	history.Record
}](s *story, r R) R {
	c := *r
	return add(s, R(&c))
}

func (s *story) drop(records ...history.Record) {
	s.records = slices.DeleteFunc(s.records, func(r history.Record) bool { return slices.Contains(records, r) })
}

// fault lasts for ever if until is 0.
func (s *story) fault(do string, from, until float64, nodes ...string) *history.Fault {
	f := add(s, &history.Fault{Do: do, Nodes: nodes, From: at(from - 0.01), InForce: at(from)})
	if until != 0 {
		f.Undoing, f.Until = at(until), at(until+0.01)
	}
	return f
}

// A life is the records of one sandbox.
type life struct {
	*story
	create *history.Create
	proc   *history.Proc
	result *history.Result
}

func (s *story) refuse(t float64) *history.Create {
	s.keys++
	return add(s, &history.Create{
		Run: "r", Key: fmt.Sprint("k", s.keys), Scheduler: "s0", Intended: at(t), Sent: at(t), Returned: at(t + 0.01),
		CPUMillis: 1000, MemoryMiB: 512, ResultBytes: 100, ExitCode: 3, Code: apiv1.Error_refused, Retryable: true,
	})
}

// run is a sandbox that completes, and whose result is read a second later.
func (s *story) run(worker string, from, until float64) life {
	c := s.refuse(from)
	c.Code, c.Retryable, c.ID, c.Worker, c.State, c.Attempts = history.OK, false, "id-"+c.Key, worker, apiv1.State_accepted, 1
	c.Lifetime = at(until).Sub(at(from))
	nonce := uint64(s.keys)
	return life{
		story: s, create: c,
		proc: add(s, &history.Proc{
			Key: c.Key, ID: c.ID, Worker: worker, Nonce: nonce, PID: 1,
			Started: at(from + 0.02), Finished: at(until), Alive: at(until), Gone: at(until + 0.05),
		}),
		result: add(s, &history.Result{
			Run: "r", Key: c.Key, ID: c.ID, At: at(until + 1), ExitCode: 3, Reason: apiv1.Reason_completed, Nonce: nonce, Bytes: 100, Intact: true,
		}),
	}
}

// dies kills the process, and nothing else.
func (l life) dies(t float64) life {
	l.proc.Finished, l.proc.Alive, l.proc.Gone = 0, at(t), at(t+0.05)
	return l
}

func (l life) killed(t float64) life {
	r := l.dies(t).result
	r.At, r.Reason, r.ExitCode, r.Nonce, r.Bytes = at(t+1), apiv1.Reason_killed, 137, 0, 0
	return l
}

func (l life) kill(t float64) *history.Kill {
	return add(l.story, &history.Kill{Run: "r", Key: l.create.Key, ID: l.create.ID, Sent: at(t), Returned: at(t + 0.01)})
}

// lost puts a loss in the feed in place of the result.
func (l life) lost(t float64) *history.Loss {
	l.drop(l.result)
	return add(l.story, &history.Loss{Run: "r", ID: l.create.ID, At: at(t)})
}

func (l life) read(t float64, state apiv1.State) *history.Read {
	r := add(l.story, &history.Read{Key: l.create.Key, ID: l.create.ID, Scheduler: "s0", Sent: at(t), Returned: at(t + 0.01), State: state})
	if state == apiv1.State_exited {
		r.ExitCode, r.Reason = l.result.ExitCode, l.result.Reason
	}
	return r
}

func (l life) staleRead(t float64, state apiv1.State) *history.Read {
	r := l.read(t, state)
	r.Stale = true
	return r
}

// unread keeps its result from the readers for half a minute.
func (l life) unread() life {
	l.result.At += 30e9
	return l
}

func (l life) repeat(t float64, code apiv1.Error_Code) *history.Create {
	c := again(l.story, l.create)
	c.Purpose, c.Intended, c.Sent, c.Returned, c.Code, c.Retryable = history.Repeat, at(t), at(t), at(t+0.01), code, true
	return c
}

func (s *story) write(t testing.TB) history.Part {
	dir := t.TempDir()
	w, err := history.NewWriter(dir, "story")
	require.NoError(t, err)
	w.Add(&history.Source{Name: s.watch.Source, Closed: !s.tornObserver})
	for _, r := range s.records {
		write(w, r)
	}
	require.NoError(t, w.Close())
	part, err := history.OpenDir(dir)
	require.NoError(t, err)
	return part
}

// write records a process twice, as an observer does.
func write(w *history.Writer, r history.Record) {
	if p, ok := r.(*history.Proc); ok {
		start := *p
		start.Finished, start.Alive, start.Gone = 0, 0, 0
		w.Add(&start)
	}
	w.Add(r)
}

func (s *story) judge(t *testing.T) *check.Verdict {
	verdict, err := check.Whole(t.Context(), s.write(t))
	require.NoError(t, err)
	return verdict
}
