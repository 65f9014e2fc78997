// Package check judges a history against Swarmbox's promises. It was written from the promises and
// the public API alone, shares no logic with the system, and treats IDs as opaque.
//
// rules.go lists the rules. faults.go says what each fault does, workers.go what that excuses of a
// worker, and paths.go what of a call. Run judges some buckets, one at a time on each core; Conclude
// adds up the Findings of all, and judges the rates.
package check

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/lab/history"
)

// A Shard is one of Count equal shares of the buckets.
type Shard struct {
	Index int `json:"index"`
	Count int `json:"count"`
}

// Whole judges all of a history on this machine.
func Whole(ctx context.Context, parts ...history.Part) (*Verdict, error) {
	findings, err := Run(ctx, parts, Shard{Count: 1})
	if err != nil {
		return nil, err
	}
	return Conclude(findings)
}

// Run judges one shard of the history that parts make up together.
func Run(ctx context.Context, parts []history.Part, shard Shard) (*Findings, error) {
	if shard.Index < 0 || shard.Index >= shard.Count || shard.Count > history.Buckets {
		return nil, fmt.Errorf("there is no shard %d of %d: they count from 0, and are at most %d", shard.Index, shard.Count, history.Buckets)
	}
	s := newSetting()
	if err := read(ctx, parts, history.Common, s.add); err != nil {
		return nil, err
	}
	if err := s.prepare(); err != nil {
		return nil, err
	}
	if err := s.dateFences(ctx, parts); err != nil {
		return nil, err
	}

	var taken atomic.Int64
	judges := make([]*judge, runtime.GOMAXPROCS(0))
	group, ctx := errgroup.WithContext(ctx)
	for i := range judges {
		j := &judge{setting: s, found: newFindings(s, shard)}
		judges[i] = j
		group.Go(func() error {
			for {
				n := shard.Index + int(taken.Add(1)-1)*shard.Count
				if n >= history.Buckets {
					return nil
				}
				b := newBucket(n)
				if err := read(ctx, parts, n, b.add); err != nil {
					return err
				}
				j.bucket(b)
			}
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if shard.Index == 0 {
		judges[0].sources()
		judges[0].cursors()
		judges[0].allBuilds()
		judges[0].allSnapshots()
		judges[0].collection()
	}
	judges[0].found.Stalls = s.stallNote()
	for _, j := range judges[1:] {
		judges[0].found.add(j.found)
	}
	return judges[0].found, nil
}

func read(ctx context.Context, parts []history.Part, bucket int, visit func(history.Record)) error {
	for _, part := range parts {
		if err := part.Read(ctx, bucket, visit); err != nil {
			return err
		}
	}
	return nil
}

// A bucket holds everything about some keys, some IDs and some workers.
type bucket struct {
	number    int
	sandboxes map[string]*sandbox
	rewards   []*history.Reward
	groups    []*history.Group
	networks  []*history.Network
	guests    []*history.Guest
	logs      []*history.Logs
	pauses    []*history.Pause
	turns     []*history.Turn
	strangers []*history.Trespass
	commands  map[string]map[string]*command // by the sandbox's key, and then their own
	bindings  []*history.Binding
	holds     map[string][]*history.Hold
	spans     map[string][]*history.Span
}

func newBucket(number int) *bucket {
	return &bucket{
		number: number, sandboxes: map[string]*sandbox{}, commands: map[string]map[string]*command{},
		holds: map[string][]*history.Hold{}, spans: map[string][]*history.Span{},
	}
}

func (b *bucket) add(record history.Record) {
	switch r := record.(type) {
	case *history.Create:
		s := b.sandbox(r.Key)
		s.creates = append(s.creates, r)
	case *history.Read:
		s := b.sandbox(r.Key)
		s.reads = append(s.reads, r)
	case *history.Kill:
		s := b.sandbox(r.Key)
		s.kills = append(s.kills, r)
	case *history.Result:
		b.sandbox(r.Key).addResult(r)
	case *history.Proc:
		if history.SandboxKey(r.Key) == r.Key {
			b.sandbox(r.Key).addProc(r)
		} else {
			b.command(r.Key).addProc(r)
		}
	case *history.Logs:
		b.logs = append(b.logs, r)
	case *history.Guest:
		b.guests = append(b.guests, r)
	case *history.Turn:
		b.turns = append(b.turns, r)
	case *history.Pause:
		b.pauses = append(b.pauses, r)
	case *history.Reward:
		b.rewards = append(b.rewards, r)
	case *history.Group:
		b.groups = append(b.groups, r)
	case *history.Network:
		b.networks = append(b.networks, r)
	case *history.Exec:
		c := b.command(r.Key)
		c.calls = append(c.calls, r)
	case *history.Trespass:
		b.strangers = append(b.strangers, r)
	case *history.Binding:
		b.bindings = append(b.bindings, r)
	case *history.Hold:
		b.holds[r.Worker] = append(b.holds[r.Worker], r)
	case *history.Span:
		b.spans[r.Worker] = append(b.spans[r.Worker], r)
	}
}

func (b *bucket) sandbox(key string) *sandbox {
	s := b.sandboxes[key]
	if s == nil {
		s = &sandbox{key: key}
		b.sandboxes[key] = s
	}
	return s
}

// A judge applies the rules on one core.
type judge struct {
	*setting
	found *Findings
}

func (j *judge) bucket(b *bucket) {
	for _, key := range b.sandboxes {
		j.answerTimes(key)
		if j.forgotten(key) {
			j.forgottenKey(key)
			delete(b.commands, key.key)
			continue
		}
		uses := j.uses(key)
		for _, s := range uses {
			j.sandbox(s)
		}
		j.commands(uses, b.commands[key.key])
		j.answers(uses[0], b.commands[key.key])
		delete(b.commands, key.key)
	}
	j.pausesHold(b.pauses)
	j.turnsHold(b.turns)
	j.logsHold(b.logs)
	j.guestsHold(b.guests)
	j.rewards(b.rewards)
	j.networks(b.networks)
	j.groups(b.groups)
	for _, strays := range b.commands {
		j.commands(nil, strays)
	}
	j.ids(b)
	j.trespasses(b.strangers)
	for _, w := range j.workersIn[b.number] {
		j.capacity(w, b.holds[w.Name], b.spans[w.Name])
		j.measuredUse(w)
	}
}

func (j *judge) sandbox(s *sandbox) {
	if !j.prepareSandbox(s) {
		return
	}
	j.identity(s)
	j.replies(s)
	j.count(s)
	if s.id == "" {
		return
	}
	j.acceptance(s)
	j.order(s)
	j.freshness(s)
	j.loss(s)
	for _, p := range s.procs {
		j.process(s, p)
	}
	j.results(s)
	j.delivery(s)
	j.resumed(s)
	j.spared(s)
	j.outlivesRepair(s)
}

// holds counts one case of a rule, and returns ok. Its caller reports a case that is not.
func (j *judge) holds(r rule, ok bool) bool {
	j.found.Rules[r].Cases++
	return ok
}

// broke reports a violation, with the fewest records that show it. Nil records are left out.
func (j *judge) broke(r rule, summary string, records ...history.Record) {
	j.found.broke(r, summary, records...)
}

// require is holds and broke together, for a summary that costs nothing to make.
func (j *judge) require(r rule, ok bool, summary string, records ...history.Record) {
	if !j.holds(r, ok) {
		j.broke(r, summary, records...)
	}
}
