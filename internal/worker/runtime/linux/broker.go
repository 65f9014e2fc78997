package linux

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// This is the worker's side of helper/src/listeners.c. See journal/broker.md.

// brokerRetry is the wait of a sandbox that has all the processes that it may.
const brokerRetry = 100 * time.Millisecond

// errVisitorVanished is no failure of the host's: a sandbox that ends kills its visitors.
var errVisitorVanished = errors.New("the visitor has gone")

// provideBroker answers an init that has a program waiting on one of its listeners. Without a broker the program
// would hang, and be blamed, so the sandbox is lost if the host has none.
func (p *process) provideBroker(listener int64) {
	p.wasDialled.Store(true) // it too waits for a worker that is paused
	err := p.startBroker(listener)
	for (errors.Is(err, unix.EAGAIN) || err == errVisitorVanished) && ctxtime.Sleep(p.live, brokerRetry) {
		err = p.startBroker(listener)
	}
	if err != nil && p.live.Err() == nil && !p.enclosure.fenced() {
		err = fmt.Errorf("start a broker: %w", err)
		p.logLoss(err)
		p.lose(err)
	}
}

// startBroker is outside the bound on visits, since all of those could be waiting for it.
func (p *process) startBroker(listener int64) error {
	q := newRequest()
	defer q.close()
	q.number(visitBroker)
	q.number(listener)
	if err := q.cgroups(p.berth.cgroups); err != nil {
		return err
	}
	visitor, err := p.branch(orderBranch, 0)
	if err != nil {
		return err
	}
	defer visitor.Close()
	_, err = visitor.call(q)
	if _, failed := errors.AsType[*failure](err); err != nil && !failed {
		return errVisitorVanished
	}
	return err
}
