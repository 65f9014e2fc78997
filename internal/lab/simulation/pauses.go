package simulation

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// This file has the calls of Config.Pauses. One caller pauses, resumes and kills runs, and attempts of its calls come late.
// From when a call returns until the run's next one begins, every worker that has or takes sandboxes must go by that call.

const meanPauseGap, latestAttempt = 5 * time.Second, 40 * time.Second

// A runCall is one pause, resume or kill, over all its attempts.
type runCall struct {
	*nodev1.SetRunPausedRequest
	beganUs int64
}

func (c *client) pauseRuns() {
	for c.sleep(c.between(0, 2*meanPauseGap)); !c.healed; c.sleep(c.between(0, 2*meanPauseGap)) {
		run, what, began := c.activeRun(), pick(c.world, []string{"paused", "paused", "resumed", "killed"}), c.now
		call := runCall{&nodev1.SetRunPausedRequest{Run: run, Nonce: c.random.Uint64(), Paused: what == "paused", Kill: what == "killed"}, c.clock().UnixMicro()}
		delete(c.truth.paused, run)
		if call.Kill {
			c.truth.killing = run
		}
		c.note("call begun", "%s is to be %s", run, what)
		late := call
		c.Go(func() {
			c.sleep(c.between(0, latestAttempt))
			c.note("late attempt", "%s was to be %s", run, what)
			c.attempt(&late)
		})
		for !c.attempt(&call) {
			c.sleep(time.Second)
		}
		c.note("run "+what, "%s", run)
		if call.Kill {
			c.wasKilled(run, began)
		}
		if began > c.truth.pausesLostAt {
			c.truth.paused[run] = call.Paused
		}
		for _, h := range c.hosts {
			if w := h.worker(); w != nil && w.current != nil && w.current.enclosed() {
				w.checkPauses(w.current)
			}
		}
	}
}

// attempt stands in for a scheduler, and reports whether the call may return.
func (c *client) attempt(call *runCall) bool {
	order, found := ledgerclient.NewPauseOrder(c.clock()), make([]*nodev1.FoundKills, c.cellsInUse())
	forCells := uint32(len(found))
	for cell := range found {
		if found[cell] = c.date(uint32(cell), call); found[cell].GetDate() == nil {
			return false
		}
		if c.Plant != NoPauseOrder {
			order.Hear(found[cell].Date)
		}
		if found[cell].Cells != nil {
			forCells = min(forCells, *found[cell].Cells)
		}
	}
	if err := order.CheckNotOvertaken(call.beganUs, c.clock()); err != nil {
		call.beganUs = apiv1.ErrorOf(err).GetSchedulerTimeUs()
		return false
	}
	ctx, cancel := c.env.WithTimeout(forever, killTimeout)
	defer cancel()
	left, failed := len(found), false
	for cell, dated := range found {
		c.Go(func() {
			var err error
			ledger, placed := c.ledgers.Cell(uint32(cell)), order.Place(call.SetRunPausedRequest, dated.Date)
			if c.Plant == NoPauseOrder {
				placed.Nonce = c.random.Uint64()
			}
			if call.Kill && uint32(cell) < forCells {
				_, err = ledgerclient.Call(ctx, ledger, nodev1.LedgerClient.CancelRun, &nodev1.CancelRunRequest{Run: call.Run, Nonce: call.Nonce, Began: dated.Now, Resume: placed})
			} else if !order.Replaced() {
				_, err = ledgerclient.Call(ctx, ledger, nodev1.LedgerClient.SetRunPaused, placed)
			}
			left, failed = left-1, failed || err != nil
		})
	}
	c.Await(func() bool { return left == 0 })
	return !failed && c.cellsInUse() == len(found)
}

func (c *client) date(cell uint32, call *runCall) *nodev1.FoundKills {
	switch {
	case int(cell) >= c.ledgers.CellCount():
		return nil
	case call.Kill:
		return query(c.process, cell, nodev1.LedgerClient.FindKills, &nodev1.KeptKills{Kills: []*nodev1.KeptKill{{Run: call.Run, Nonce: call.Nonce}}})
	}
	return &nodev1.FoundKills{Date: query(c.process, cell, nodev1.LedgerClient.DatePause, call.SetRunPausedRequest)}
}

// cellsInUse is what a scheduler learns by asking any ledger for its map.
func (c *client) cellsInUse() int {
	count := c.ledgers.CellCount()
	for _, cell := range c.cells {
		count = max(count, len(cell.latest.Map().GetCells()))
	}
	return count
}

func (w *worker) hearPauses(inc *incarnation, paused *nodev1.PausedRuns) {
	if paused.GetVersion() > inc.paused.GetVersion() {
		inc.paused = paused
		w.tell()
	}
}

func (w *worker) checkPauses(inc *incarnation) {
	if inc.hasOpened = inc.hasOpened || w.desk.ClosedBecause(w.conditions()) == ""; !inc.hasOpened {
		return
	}
	for _, run := range runs {
		want, settled := w.truth.paused[run]
		got := slices.Contains(inc.paused.GetRuns(), sandbox.RunHash(run))
		w.require(!settled || got == want, "pause", "%s has %s paused: %v, against its last call", w.name, run, got)
	}
}

// losePauses excuses the calls so far, if a cell's disks are all that has them for sure.
func (c *cell) losePauses() {
	isWhole := func(other *cell) bool { return other.life != 0 && !other.latest.AwaitsFirstPanel() }
	areNoted := isWhole(c) && c.latest.DueNotes().GetPauses() == nil
	if !areNoted && !slices.ContainsFunc(c.cells, func(other *cell) bool { return other != c && isWhole(other) }) {
		c.truth.pausesLostAt = c.now
		clear(c.truth.paused)
	} else if len(c.truth.paused) > 0 {
		c.note("pauses must outlive a repair", "cell %d", c.number)
	}
}
