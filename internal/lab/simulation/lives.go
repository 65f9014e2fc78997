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
	c.losePauses()
	if c.life == 0 && c.losses > 0 {
		c.note("lost again before a new life", "cell %d", c.number)
	}
	for _, m := range c.machines {
		c.kill(m, c.lasting()/4)
		m.disk = waltest.NewDisk(c.random.Uint64())
	}
	for _, b := range c.truth.minted {
		b.forgotten = b.forgotten || b.id.Cell == c.number
	}
	c.lastOrigins = append(c.lastOrigins, nodev1.OriginOf(c.latest.Life()))
	c.endReplay()
	c.life, c.oldDiskAtBase, c.replaying, c.kept = 0, 0, true, 0
	c.losses++
	c.disturbedUntil = max(c.disturbedUntil, c.collectorDisturbedUntil)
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
	for _, e := range c.fedAfter(c.latest.FeedHead()) {
		c.unfeed(e)
	}
	c.fed = slices.DeleteFunc(c.fed, func(e fedEntry) bool { return e.Position > c.latest.FeedHead() })
}

// unfeed takes back an entry that went with the log. The new life owes it again, unless it has expired.
func (c *cell) unfeed(e fedEntry) {
	for _, id := range slices.Concat(e.Lost, e.ResultLost) {
		b := c.truth.boxes[sandbox.IDOf(id)]
		b.losses--
		b.lossOutlived = c.outlived(e)
	}
	for i, seq := range e.Results.GetSeqs() {
		b := c.truth.boxes[sandbox.ID{Cell: c.number, Incarnation: e.Results.Incarnations[i], Seq: seq}]
		b.results--
		b.diskLost = c.outlived(e)
	}
}

// forgetUnknownKeys excuses the keys that nobody can tell a life's first witnesses of: no cell has published them,
// and one of the maps that they may copy lacks them.
func (c *cell) forgetUnknownKeys(panel *nodev1.Panel) {
	holders := map[sandbox.ID]int{}
	for _, h := range c.hosts {
		k := h.worker()
		if k == nil || !slices.ContainsFunc(panel.EarlierMaps, func(s *nodev1.Seat) bool { return s.Boot == k.info.Boot }) {
			continue
		}
		for chunk := range k.witness.Copy(&nodev1.CopyRequest{Life: k.life}) {
			for _, b := range chunk.Bindings {
				holders[sandbox.IDOf(b.Id)]++
			}
		}
	}
	for _, b := range c.truth.minted {
		held := holders[b.id] >= max(1, len(panel.EarlierMaps))
		if c.mayHold(b.key) && !held && !c.published(b) {
			c.truth.forgottenKeys[b.key] = true
		}
	}
}

func (w *world) published(b *box) bool {
	return w.cells[b.id.Cell].latest.Audit(&nodev1.AuditRequest{Ids: []*nodev1.ID{b.id.Proto()}}).Fates[0] == nodev1.AuditResponse_KEPT
}

func (w *world) keptKey(key sandbox.Key) bool { return !w.truth.forgottenKeys[key] }

// disown has a cell's ledger refuse the results of its next commit.
func (w *world) disown() { pick(w, w.cells).disowns = true }
