package simulation

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Two of the runs are in use at a time. In a long simulation each rests until all of it has expired,
// and its name is then used again.
var runs = []string{"red", "blue", "green", "gold"}

const (
	runTurn     = 200 * time.Second
	meanKillGap = 40 * time.Second
	killTimeout = 15 * time.Second
)

func (w *world) activeRun() string { return runs[(int(w.now/runTurn)+w.random.IntN(2))%len(runs)] }

// killRuns kills one run after another, and retries each until it succeeds, while creates go on.
func (c *client) killRuns() {
	for c.sleep(c.between(0, 2*meanKillGap)); !c.healed; c.sleep(c.between(0, 2*meanKillGap)) {
		run, nonce, began := c.activeRun(), c.random.Uint64(), c.now
		c.truth.killing = run
		for _, cell := range c.cells {
			for !c.cancelRun(cell, run, nonce) {
				c.sleep(time.Second)
			}
		}
		c.note("run killed", "%s", run)
		c.wasKilled(run, began)
	}
}

func (c *client) wasKilled(run string, began time.Duration) {
	c.truth.killing, c.truth.killedAt[run] = "", c.now
	for _, b := range c.truth.minted {
		if b.run == run && b.startedAt != 0 && b.startedAt < began && !b.forgotten {
			c.require(b.killed || b.exitedAt != 0 || !b.inc.enclosed(), "kill", "%s outlived the killing of its run", b.id)
		}
	}
}

func (c *client) cancelRun(in *cell, run string, nonce uint64) bool {
	began := query(c.process, in.number, nodev1.LedgerClient.Now, &apiv1.Empty{})
	if began == nil {
		return false
	}
	req, timeout := &nodev1.CancelRunRequest{Run: run, Nonce: nonce, Began: began}, killTimeout
	if c.Plant == HastyKill {
		timeout = 50 * time.Millisecond
	}
	ctx, cancel := c.env.WithTimeout(forever, timeout)
	defer cancel()
	_, err := ledgerclient.Call(ctx, c.ledgers.Cell(in.number), nodev1.LedgerClient.CancelRun, req)
	return err == nil || c.Plant == HastyKill && in.latest.CancelNumber(req) != 0
}

// cancelRuns kills what an incarnation holds of some runs, at once.
func (w *worker) cancelRuns(inc *incarnation, runs []string) {
	if len(runs) == 0 {
		return
	}
	for _, b := range w.truth.minted {
		if b.inc == inc && slices.Contains(runs, b.run) && b.exitedAt == 0 && !b.void && inc.enclosed() {
			w.require(w.truth.killing == b.run || b.mintedAt < w.truth.killedAt[b.run], "kill", "%s was made after its run was killed, and was killed too", b.id)
			b.killed = true
		}
	}
	w.tell()
}
