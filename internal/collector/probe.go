package collector

import (
	"errors"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/async/progress"
)

const (
	probeEvery = 250 * time.Millisecond
	// If a probe hangs, another is sent without waiting for it, so that a store is noticed as soon as it is back.
	probePatience, maxProbes = time.Second, int(putTimeout/probePatience) + 1
	probeName                = "probe"
)

var errNotTried, errNoAnswer = errors.New("it has not been tried yet"), errors.New("it does not answer")

// storeDown refuses shipments until a probe has been written. The caller holds mu.
func (c *collector) storeDown(err error) {
	c.storeErr = err
	if !c.probing {
		c.probing = true
		go c.probeLoop(err)
	}
}

func (c *collector) storeFailed(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.storeDown(err)
}

func (c *collector) probeLoop(cause error) {
	outcomes, out := make(chan error, maxProbes), 0
	var reported error
	for cause == errNotTried || ctxtime.Sleep(c.ctx, probeEvery) {
		newlyForeign := errors.Is(cause, errForeignStore) && !errors.Is(reported, errForeignStore) ||
			errors.Is(cause, errOldCopy) && !errors.Is(reported, errOldCopy)
		if cause != errNotTried && reported == nil || newlyForeign {
			c.Logger.Error("the store is down; results wait on the workers' disks", "error", cause)
			reported = cause
		}
		if out < maxProbes {
			out++
			go func() { outcomes <- c.probe() }()
		}
		select {
		case cause = <-outcomes:
			out--
			for cause != nil && len(outcomes) > 0 {
				cause = <-outcomes
				out--
			}
		case <-time.After(probePatience):
			cause = errNoAnswer
		}
		c.mu.Lock()
		if cause == nil && !c.isMarked() { // another ledger was heard meanwhile
			cause = errNotTried
		}
		c.storeErr, c.probing = cause, cause != nil
		c.mu.Unlock()
		if cause == nil {
			c.Logger.Info("the store is up")
			c.deleteSpareIDs()
			return
		}
	}
}

// probe writes to the store, if that is the cell's. So no segment is written before its founding is marked.
func (c *collector) probe() error { return c.probeWithin(putTimeout) }

func (c *collector) probeWithin(patience time.Duration) error {
	ctx, cancel := progress.Watch(c.ctx, env.Env{}, patience)
	defer cancel()
	if err := c.store.checkClosely(ctx); err != nil {
		return err
	}
	if err := c.markFounding(ctx); err != nil {
		return err
	}
	if err := c.checkResultsCurrent(ctx); err != nil {
		return err
	}
	return c.put(ctx, probeName, []byte("Collectors write this to learn whether the store is up.\n"))
}
