package admission

import (
	"sync/atomic"
	"time"
)

// A host's workers take turns at killing cancelled runs. If hundreds were all busy with that, each step of a renewal
// would wait for every one of them, and the sandboxes would die no sooner.
const (
	killTurnsPerCore, leastKillTurns, mostKillTurns = 2, 2, 64
	// killTurnLasts bounds a turn, since its worker may have died, or its sandboxes may be slow to.
	killTurnLasts = time.Second
)

// killTurns has when each turn ends, as a time since the host's Boot.
type killTurns [mostKillTurns]atomic.Int64

// A KillTurn is one worker's. Its zero value is no turn.
type KillTurn struct {
	place *atomic.Int64
	ends  time.Duration
}

// TakeKillTurn reports whether the worker has a turn, which may be one that it had already.
func (h Host) TakeKillTurn(now time.Time, turn *KillTurn) bool {
	at := now.Sub(h.Boot)
	if turn.place != nil && at < turn.ends {
		return true
	}
	turn.End()
	for i := range min(max(int(killTurnsPerCore*h.Cores), leastKillTurns), mostKillTurns) {
		place := &h.Starts.killTurns[i]
		// One that ends far in the future was taken under another time namespace.
		if old := time.Duration(place.Load()); (old <= at || old > at+2*killTurnLasts) && place.CompareAndSwap(int64(old), int64(at+killTurnLasts)) {
			*turn = KillTurn{place, at + killTurnLasts}
			return true
		}
	}
	return false
}

// End gives the turn back, unless another worker has it by now.
func (t *KillTurn) End() {
	if t.place != nil {
		t.place.CompareAndSwap(int64(t.ends), 0)
	}
	*t = KillTurn{}
}
