package linux

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// This is the worker's side of helper/src/listeners.c. See journal/broker.md.

// brokerRetry is the wait after a broker could not be born.
const brokerRetry = 100 * time.Millisecond

// errVisitorVanished is no failure of the host's: a sandbox that ends kills its visitors.
var errVisitorVanished = errors.New("the visitor has gone")

// provideBroker answers an init that has a program waiting on one of its listeners. Without a broker the program
// would hang, and be blamed, so the sandbox is lost if the host has none.
func (p *process) provideBroker(listener int64) {
	var granted int64 // which grows with each try, since a program that is forking can take the room
	defer func() { p.allowBrokerThreads(-granted) }()
	err := p.runBroker(listener, &granted)
	for (errors.Is(err, unix.EAGAIN) || err == errVisitorVanished) && ctxtime.Sleep(p.live, brokerRetry) {
		err = p.runBroker(listener, &granted)
	}
	if err != nil && p.live.Err() == nil && !p.enclosure.fenced() {
		err = fmt.Errorf("start a broker: %w", err)
		p.logLoss(err)
		p.lose(err)
	}
}

// runBroker returns when the broker has ended. It is outside the bound on visits, since all of those could be waiting for it.
func (p *process) runBroker(listener int64, granted *int64) error {
	q := newRequest()
	defer q.close()
	q.number(visitBroker)
	q.number(listener)
	if err := q.cgroups(p.slot.cgroups); err != nil {
		return err
	}
	q.number(firstBrokerThreads)
	visitor, err := p.branch(orderBranch, 0)
	if err != nil {
		return err
	}
	defer visitor.Close()
	defer context.AfterFunc(p.live, visitor.stopListening)()
	*granted += p.allowBrokerThreads(firstBrokerThreads)
	started := false
	f, err := visitor.call(q)
	for ; err == nil; f, err = visitor.receive() {
		started = true
		if f.kind == frameWantsBroker {
			more := p.allowBrokerThreads(max(f.value, 0))
			*granted += more
			_ = visitor.order(orderExtend, more) // if it has gone, the next receive says so
		}
	}
	if started {
		return nil
	} else if _, failed := errors.AsType[*failure](err); !failed {
		return errVisitorVanished
	}
	return err
}

// A broker begins with room for its first thread, one that serves a call, and one that waits for the next.
const firstBrokerThreads = 3

// brokerThreads are added to a sandbox's pids.max, so that they take nothing from its max_processes.
type brokerThreads struct {
	mu      sync.Mutex
	allowed int64
	ended   bool // the cgroup may be another sandbox's
}

// allowBrokerThreads returns by how much the limit has moved. Each of a sandbox's threads can have one call in progress, which bounds it.
func (p *process) allowBrokerThreads(more int64) int64 {
	b := &p.brokerThreads
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ended {
		return 0
	}
	before := b.allowed
	p.setBrokerThreadsLocked(min(before+more, p.maxProcesses+firstBrokerThreads*maxVisits))
	return b.allowed - before
}

func (p *process) endBrokerThreads() {
	b := &p.brokerThreads
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ended = true
	if p.setBrokerThreadsLocked(0); b.allowed != 0 {
		p.slot.spoil()
	}
}

func (p *process) setBrokerThreadsLocked(count int64) {
	if count == p.brokerThreads.allowed {
		return
	}
	if retryWhile(unix.EMFILE, func() error { return p.slot.setPidsMax(p.slot.pidsMax - p.brokerThreads.allowed + count) }) == nil {
		p.brokerThreads.allowed = count
	}
}
