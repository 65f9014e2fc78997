package worker

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/claim/round"
	"github.com/swarmbox/swarmbox/internal/process/pauses"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// An offer that waits out a witness's pause is hedged, and the other witnesses take the hedge's candidate. If the witness
// then relayed the first candidate before it had read their votes, only the ledger could settle the key.
// So after a pause it lets votes go first for a moment.
const votesFirstFor = 15 * time.Millisecond

// hedgesFirstFor is how long a woken witness keeps its own new candidates back, so that a hedge's candidate can reach all
// three seats first. It answers the scheduler meanwhile, and so causes no hedge itself.
const hedgesFirstFor = 200 * time.Millisecond

// wakingTakes is how long a witness on a busy host may take to read the calls that came during its pause.
const wakingTakes = 100 * time.Millisecond

// A seatWatch notices pauses that are long enough for a hedge. That takes frequent wake-ups, so only witnesses have one.
type seatWatch struct {
	pauses.Watch
	stop func()
}

func newSeatWatch(stop func()) *seatWatch {
	return &seatWatch{pauses.Watch{Least: retry.MinPatience, CatchUp: wakingTakes}, stop}
}

// hearPanel is called by one goroutine, which ends the watch with a nil panel.
func (w *worker) hearPanel(panel *nodev1.Panel) {
	w.keeper.Hear(panel)
	switch seated, watch := round.Seated(panel, w.info.Boot), w.seatWatch.Load(); {
	case seated && watch == nil:
		ctx, stop := context.WithCancel(context.Background())
		watch = newSeatWatch(stop)
		go watch.Run(ctx)
		w.seatWatch.Store(watch)
	case !seated && watch != nil:
		w.seatWatch.Store(nil)
		watch.stop()
	}
}

func (w *worker) letVotesGoFirst(ctx context.Context) {
	if watch := w.seatWatch.Load(); watch != nil && watch.JustWoke() {
		ctxtime.Sleep(ctx, votesFirstFor)
	}
}

// headStart returns what to wait for before the candidates of an offer are claimed. The wait ends with the call, since the
// scheduler cancels that once a hedge has won.
func (w *worker) headStart(call context.Context) (wait func()) {
	if watch := w.seatWatch.Load(); watch == nil || !watch.JustWoke() {
		return func() {}
	}
	return func() { ctxtime.Sleep(call, hedgesFirstFor) }
}
