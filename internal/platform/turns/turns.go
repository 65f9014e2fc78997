// Package turns runs a state machine that does no I/O among goroutines and real timers, one step at a time.
package turns

import (
	"sync"
	"time"
)

// A Lock gives out the turns. Its zero value is ready for use.
type Lock struct{ mu sync.Mutex }

// Do runs a step in its turn.
func (k *Lock) Do(step func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	step()
}

// After runs a step later, unless another step stops it first.
func (k *Lock) After(d time.Duration, step func()) (stop func()) {
	stopped := false // it may have fired, and be waiting its turn
	timer := time.AfterFunc(d, func() {
		k.Do(func() {
			if !stopped {
				step()
			}
		})
	})
	return func() { stopped = true; timer.Stop() }
}

// Now is the real time.
func (*Lock) Now() time.Time { return time.Now() }
