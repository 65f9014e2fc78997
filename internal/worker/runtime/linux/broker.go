package linux

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// This is the worker's side of helper/src/listeners.c. See journal/broker.md.

// brokerRetry is the wait after a broker could not be born.
const brokerRetry = 100 * time.Millisecond

// errVisitorVanished is no failure of the host's: a sandbox that ends kills its visitors.
var errVisitorVanished = errors.New("the visitor has gone")

// provide answers an init that has a program waiting on one of its listeners. Without a broker the program
// would hang, and be blamed, so the sandbox is lost if the host has none.
func (b *brokers) provide(listener int64) {
	p := b.process
	var granted int64 // which grows with each try, since a program that is forking can take the room
	defer func() { b.allowThreads(-granted) }()
	err := b.run(listener, &granted)
	for (errors.Is(err, unix.EAGAIN) || err == errVisitorVanished) && ctxtime.Sleep(p.live, brokerRetry) {
		err = b.run(listener, &granted)
	}
	if err != nil && p.live.Err() == nil && !p.enclosure.Fenced() {
		err = fmt.Errorf("start a broker: %w", err)
		p.logLoss(err)
		p.lose(err)
	}
}

// run returns when the broker has ended. It is outside the bound on visits, since all of those could be waiting for it.
func (b *brokers) run(listener int64, granted *int64) error {
	p := b.process
	q := wire.NewRequest()
	defer q.Close()
	q.Number(visitBroker)
	q.Number(listener)
	if err := writeCgroups(q, p.slot.Cgroups); err != nil {
		return err
	}
	q.Number(firstBrokerThreads)
	visitor, err := p.branch(wire.OrderBranch, 0)
	if err != nil {
		return err
	}
	defer visitor.Close()
	defer context.AfterFunc(p.live, visitor.StopListening)()
	*granted += b.allowThreads(firstBrokerThreads)
	started := false
	f, err := visitor.Call(q)
	for ; err == nil; f, err = visitor.Receive() {
		started = true
		if f.Kind == wire.FrameWantsBroker {
			more := b.allowThreads(max(f.Value, 0))
			*granted += more
			_ = visitor.Order(wire.OrderExtend, more) // if it has gone, the next receive says so
		}
	}
	if started {
		return nil
	} else if _, failed := errors.AsType[*wire.Failure](err); !failed {
		return errVisitorVanished
	}
	return err
}

// A broker begins with room for its first thread, one that serves a call, and one that waits for the next.
const firstBrokerThreads = 3

// brokers are those of one sandbox. Their threads are added to its pids.max, so that they take nothing from its max_processes.
type brokers struct {
	process *process

	mu      sync.Mutex
	allowed int64
	ended   bool // the cgroup may be another sandbox's
}

// allowThreads returns by how much the limit has moved. Each of a sandbox's threads can have one call in progress, which bounds it.
func (b *brokers) allowThreads(more int64) int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ended {
		return 0
	}
	before := b.allowed
	b.setThreadsLocked(min(before+more, b.process.maxProcesses+firstBrokerThreads*maxVisits))
	return b.allowed - before
}

func (b *brokers) end() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ended = true
	if b.setThreadsLocked(0); b.allowed != 0 {
		b.process.slot.Spoil()
	}
}

func (b *brokers) setThreadsLocked(count int64) {
	if count == b.allowed {
		return
	}
	if kernel.RetryWhile(unix.EMFILE, func() error { return b.process.slot.SetPidsMax(b.process.slot.PidsMax - b.allowed + count) }) == nil {
		b.allowed = count
	}
}
