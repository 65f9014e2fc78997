package linux

import (
	"context"
	"sync/atomic"
)

// A stage is how far a sandbox is in its life. It only moves forward, and may skip any stage but the first. A pause is no stage, since it is undone.
type stage int32

const (
	stageStarting stage = iota // its init has yet to answer
	stageRunning
	stageDying   // all its processes have been killed, and its verdict waits for their deaths
	stageSettled // it has its verdict, or is lost, so there is nothing more to find out
	stageGone    // so are its processes and their memory, and its slot may be another's
)

// A life is a sandbox's stage. It becomes settled only with the mutex of hostFaults held, or by a start that has failed.
type life struct {
	stage atomic.Int32
	end   context.CancelCauseFunc // of process.live
}

// begin returns the context that ends when it is past running.
func (l *life) begin() (live context.Context) {
	live, l.end = context.WithCancelCause(context.Background())
	return live
}

// moveTo makes every change of stage, and does nothing if the sandbox is already that far. Calls on it get the first why that is past running.
func (l *life) moveTo(next stage, why error) {
	for now := l.stage.Load(); now < int32(next) && !l.stage.CompareAndSwap(now, int32(next)); {
		now = l.stage.Load()
	}
	if next > stageRunning {
		l.end(why)
	}
}

func (l *life) hasReached(s stage) bool { return stage(l.stage.Load()) >= s }
