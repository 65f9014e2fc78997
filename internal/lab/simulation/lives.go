package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// This file has the faults of Config.Losses: an address passes to a stranger, a cell is rebuilt, and a loss is accepted.

// deafVotesFor is how long a witness that cannot reach its ledger may go on deciding keys in the last life.
const deafVotesFor = 65 * time.Second

// consentEvery is how often the operator looks for a loss to accept.
const consentEvery = 100 * time.Millisecond

// swapCollectors restarts two cells' collectors, each at the other's address.
func (w *world) swapCollectors() {
	a, b := pick(w, w.cells).collector, pick(w, w.cells).collector
	if a != b {
		w.note("collectors swapped", "%s and %s", a.name, b.name)
		w.swap(a, b)
	}
}

// impersonate moves a collector, and gives its address to one of another cluster.
func (w *world) impersonate() {
	c := pick(w, w.cells)
	w.note("impostor", "at %s", c.collector.address)
	impostor := &machine{world: w, name: "impostor", address: c.collector.address + "'", speed: 1, disk: waltest.NewDisk(0)}
	impostor.main = func(p *process) { p.serves = &collector{process: p} }
	w.swap(c.collector, impostor)
}

func (w *world) rebuild() {
	c := pick(w, w.cells)
	c.loseDisks("rebuilt")
	c.backups = nil
	clear(c.store) // it has a new folder
}

func (c *cell) backUpLedger() {
	if !c.healed {
		c.backups = append(c.backups, c.machines[0].disk.PowerLoss())
		c.schedule(c.between(0, 10*time.Second), c.backUpLedger)
	}
}

// acceptLoss leaves a cell with only an old copy of one ledger disk, and does what an operator would.
func (w *world) acceptLoss() {
	c := pick(w, w.cells)
	if len(c.backups) == 0 {
		c.backups = append(c.backups, c.machines[0].disk.PowerLoss())
	}
	c.backups = c.backups[:1+w.random.IntN(len(c.backups))]
	old := c.backups[len(c.backups)-1].PowerLoss()
	c.loseDisks("loss accepted")
	c.machines[0].disk = old
}

// consent renames any loss-found on the cell's ledger disks, as an operator would, until a new life begins.
func (c *cell) consent() {
	if c.life != 0 {
		return
	}
	for _, m := range c.machines {
		m.disk.Rename(ledgerDir+"/loss-found", ledgerDir+"/accept-loss")
	}
	c.schedule(consentEvery, c.consent)
}

// loseDisks restarts a cell's whole ledger on empty disks.
func (c *cell) loseDisks(how string) {
	c.note(how, "cell %d, after %d entries", c.number, len(c.log))
	if c.life == 0 && c.losses > 0 {
		c.note("lost again before a new life", "cell %d", c.number)
	}
	for _, m := range c.machines {
		c.kill(m, c.lasting()/4)
		m.disk = waltest.NewDisk(c.random.Uint64())
	}
	c.forgetBoxes()
	c.lastOrigins = append(c.lastOrigins, nodev1.OriginOf(c.latest.Life()))
	c.endReplay()
	c.life, c.oldDiskAtBase, c.replaying, c.kept = 0, 0, true, 0
	c.losses++
	c.schedule(consentEvery, c.consent)
}

func (c *cell) noteReplayed(entries int) {
	if c.replaying {
		c.kept = max(c.kept, entries)
	}
}

// afterReplay runs a check once it is known how much of the log the last loss has left.
func (c *cell) afterReplay(check func()) {
	c.onceReplayed = append(c.onceReplayed, check)
	if !c.replaying {
		c.endReplay()
	}
}

func (c *cell) endReplay() {
	for _, check := range c.onceReplayed {
		check()
	}
	c.replaying, c.onceReplayed = false, nil
}

// truncate forgets the entries that were lost, once a replica has shown which those are.
func (c *cell) truncate(kept int) {
	c.note("entries lost", "cell %d keeps %d of %d", c.number, kept, len(c.log))
	c.log = c.log[:kept]
	maps.DeleteFunc(c.checkpoints, func(entries int, _ []byte) bool { return entries > kept })
	c.latest = state.New(c.config())
	for _, entry := range c.log {
		c.applyToLatest(entry)
	}
	c.fed = slices.DeleteFunc(c.fed, func(e fedEntry) bool { return e.Position > c.latest.FeedHead() })
}

// forgetBoxes notes what the loss of a cell's log excuses: its own sandboxes so far, and the keys whose home
// it is that no other cell has published.
func (c *cell) forgetBoxes() {
	c.lostAt = c.now
	for _, b := range c.truth.minted {
		fate := c.cells[b.id.Cell].latest.Audit(&nodev1.AuditRequest{Ids: []*nodev1.ID{b.id.Proto()}}).Fates[0]
		b.forgotten = b.forgotten || b.id.Cell == c.number
		if b.forgotten || b.key.Home(len(c.cells)) == c.number && fate != nodev1.AuditResponse_KEPT && b.exitedAt == 0 {
			c.truth.forgottenKeys[b.key] = true
		}
	}
}

// mintedAfterLoss is forgetBoxes for a candidate that the last life's worker or witnesses may have a part in.
func (w *world) mintedAfterLoss(b *box) {
	home := w.cells[b.key.Home(len(w.cells))]
	b.forgotten = b.inc.life != w.cells[b.id.Cell].life
	if b.forgotten || home.lostAt != 0 && w.now < home.lostAt+deafVotesFor && w.holder(b.key) == nil {
		w.truth.forgottenKeys[b.key] = true
	}
}

func (w *world) keptKey(key sandbox.Key) bool { return !w.truth.forgottenKeys[key] }
