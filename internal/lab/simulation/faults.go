package simulation

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/claim/round"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// faults gives each seed its own pace and its own few kinds of fault, which reaches rare states more
// often than an even mix of all.
type faults struct {
	kinds   []func()
	longest time.Duration
	// ambushes is the share of panel changes that a fault follows closely.
	ambushes float64
}

func (w *world) scheduleFaults() {
	all := []func(){
		w.noise, w.cutLinks, w.isolate, w.strand, w.pause, w.crash, w.crashCell, w.stop, w.drain, w.swapAddresses,
		w.spoilDisk, w.slowDisk, w.failDisk,
	}
	w.faults = faults{longest: pick(w, []time.Duration{15, 40, 40, 140}) * time.Second, ambushes: pick(w, []float64{0, 0.1, 0.3})}
	for range 2 + w.random.IntN(8) {
		w.faults.kinds = append(w.faults.kinds, pick(w, all))
	}
	if w.Stranded {
		w.faults.kinds, w.faults.longest = []func(){w.strandForLong}, shortRun
	}
	if w.BrieflyStranded {
		w.faults.kinds, w.faults.longest = []func(){w.strandBriefly}, 40*time.Second
	}
	if w.WitnessesCutOff {
		w.faults.kinds, w.faults.longest = []func(){w.cutWitnessesOff}, 40*time.Second
	}
	if w.OldDisks {
		w.faults.kinds, w.faults.longest, w.faults.ambushes = []func(){w.muteThenRestore}, 40*time.Second, 0
	}
	if w.LedgerDisksStall {
		w.faults.kinds = append(w.faults.kinds, w.stallLedgerDisks, w.stallLedgerDisks, w.isolate, w.crash)
	}
	if w.OnlyLedgerDisksStall {
		w.faults.kinds, w.faults.longest, w.faults.ambushes = []func(){w.stallLedgerDisks}, 40*time.Second, 0
	}
	if w.Losses {
		w.faults.kinds = append(w.faults.kinds, w.swapCollectors, w.impersonate, w.disown)
		for range 1 + w.random.IntN(2) {
			w.schedule(w.between(10*time.Second, w.faultsFor), pick(w, []func(){w.rebuild, w.acceptLoss}))
		}
	}
	gap := w.between(w.faults.longest/10, w.faults.longest/2)
	for at := 3 * time.Second; at < w.faultsFor; at += w.between(0, gap) {
		w.schedule(at, w.inject)
	}
}

func (w *world) inject() {
	if w.now < w.faultsFor {
		pick(w, w.faults.kinds)()
	}
}

func (w *world) ambush() {
	if w.chance(w.faults.ambushes) {
		w.schedule(w.upTo(2*time.Second), w.inject)
	}
}

// lasting returns how long a fault lasts. None outlasts the time for faults.
func (w *world) lasting() time.Duration { return min(w.upTo(w.faults.longest), w.faultsFor-w.now) }

func (w *world) heal() {
	w.note("healed", "")
	w.healed = true
	for _, m := range w.machines {
		m.start()
	}
}

// victims picks one machine, or a cell's whole ledger.
func (w *world) victims() []*machine {
	switch roll := w.random.Float64(); {
	case roll < 0.15:
		return pick(w, w.cells).machines
	case roll < 0.6:
		return []*machine{pick(w, w.hosts).machine}
	}
	return []*machine{pick(w, w.machines[:len(w.machines)-1])} // all but the client
}

// strike notes a fault on a machine.
func (w *world) strike(kind string, m *machine, d time.Duration) {
	w.note(kind, "%s for %v", m.name, d)
	for _, c := range w.cells {
		if m == c.collector {
			c.collectorDisturbedUntil = max(c.collectorDisturbedUntil, w.now+d)
		}
		// Until its life begins, a rebuilt ledger needs its collector to tell it the cell ID.
		if slices.Contains(c.machines, m) || m == c.collector && c.life == 0 && c.losses > 0 {
			c.disturbedUntil = max(c.disturbedUntil, w.now+d)
		}
	}
}

func (w *world) noise() {
	w.network.noise, w.network.noisyUntil = 0.3*w.random.Float64(), w.now+min(w.between(0, w.faults.longest), w.faultsFor-w.now)
	w.network.veryLate = pick(w, []float64{0.002, 0.02, 1})
	w.note("noise", "%.2f until %v, with %v very late", w.network.noise, w.network.noisyUntil, w.network.veryLate)
}

func (w *world) cutLink(from, to *machine, d time.Duration) {
	if link := [2]*machine{from, to}; from != to {
		w.network.cutUntil[link] = max(w.network.cutUntil[link], w.now+d)
	}
}

// cutLinks cuts some links, each one way.
func (w *world) cutLinks() {
	d := w.lasting()
	for range 1 + w.random.IntN(3*len(w.machines)) {
		from, to := pick(w, w.machines), pick(w, w.machines)
		w.strike("cut from", from, d)
		w.strike("cut to", to, d)
		w.cutLink(from, to, d)
	}
}

// isolate makes machines deaf, mute or both, to everyone or only to ledgers.
func (w *world) isolate() {
	d, way, peers := w.lasting(), w.random.IntN(3), w.machines
	if w.chance(0.4) {
		peers = pick(w, w.cells).machines
	}
	for _, m := range w.victims() {
		w.strike([]string{"deaf", "mute", "deaf and mute"}[way], m, d)
		for _, peer := range peers {
			if way != 1 {
				w.cutLink(peer, m, d)
			}
			if way != 0 {
				w.cutLink(m, peer, d)
			}
		}
	}
}

// strand leaves a worker with only its own ledger and the client, so that it keeps its seat.
func (w *world) strand() {
	h := pick(w, w.hosts)
	w.cutOff(h, w.lasting())
	if w.chance(0.5) { // and it has a map to find
		w.kill(h.machine, 0)
	}
}

// strandForLong lasts until the keys that the worker was claiming may have expired.
func (w *world) strandForLong() { w.cutOff(pick(w, w.hosts), w.faultsFor-w.now) }

func (w *world) strandBriefly() { w.cutOff(pick(w, w.hosts), min(14*time.Second, w.faultsFor-w.now)) }

// cutWitnessesOff leaves a whole panel voting, while its ledger seats another that asks it for its map.
func (w *world) cutWitnessesOff() {
	c, d := pick(w, w.cells), w.lasting()
	for _, h := range w.hosts {
		if slices.Contains(c.latest.Panel().SeatNames(), h.name) {
			w.strike("witness cut off", h.machine, d)
			for _, replica := range c.machines {
				w.cutLink(h.machine, replica, d)
				w.cutLink(replica, h.machine, d)
			}
		}
	}
}

func (w *world) cutOff(h *host, d time.Duration) {
	w.strike("stranded", h.machine, d)
	for _, peer := range w.machines {
		if peer != w.client.machine && !slices.Contains(h.cell.machines, peer) {
			w.cutLink(h.machine, peer, d)
		}
	}
}

func (w *world) pause() {
	d := w.lasting()
	for _, m := range w.victims() {
		w.strike("paused", m, d)
		m.pausedUntil = max(m.pausedUntil, w.now+d)
	}
}

func (w *world) kill(m *machine, d time.Duration) {
	w.strike("killed", m, d)
	m.process = nil
	w.schedule(d, m.start)
	if w.chance(0.7) {
		m.disk = m.disk.PowerLoss()
	}
}

func (w *world) crash() {
	d := w.lasting()
	for _, m := range w.victims() {
		w.kill(m, d)
	}
}

// crashCell kills all of a cell's workers, and sometimes spoils the disk of one.
func (w *world) crashCell() {
	h := pick(w, w.hosts)
	if w.chance(0.5) {
		w.replaceDisk(h)
	}
	for _, other := range w.hosts {
		if other.cell == h.cell {
			w.kill(other.machine, w.lasting()/4)
		}
	}
}

func (w *world) spoilDisk() { w.replaceDisk(pick(w, w.hosts)) }

// replaceDisk may restart a worker with an old or an empty disk. The promises allow any number of
// empty disks, but only one old one among two or more witnesses.
func (w *world) replaceDisk(h *host) {
	disk, kind := waltest.NewDisk(w.random.Uint64()), "empty disk"
	if panel := h.cell.latest.Panel(); h.backup != nil && panel.Fast && len(panel.Seats) > 1 && panel.Base > h.cell.oldDiskAtBase {
		disk, kind, h.cell.oldDiskAtBase = h.backup, "old disk", panel.Base
	} else if w.chance(0.7) {
		disk = nil
	}
	if disk != nil {
		w.note(kind, "%s", h.name)
		w.restartOn(h, disk, w.lasting()/4)
	}
}

func (w *world) restartOn(h *host, disk *waltest.Disk, after time.Duration) {
	w.kill(h.machine, after)
	h.disk, h.backup, h.previous = disk, nil, 0
	for _, b := range w.truth.minted {
		b.diskLost = b.diskLost || b.inc.worker.host == h
	}
}

// muteThenRestore keeps workers from publishing to a cell for a moment, so that only they know the latest keys.
func (w *world) muteThenRestore() {
	c, d := pick(w, w.cells), min(2*time.Second, w.faultsFor-w.now)
	for _, h := range w.hosts {
		for _, replica := range c.machines {
			w.cutLink(h.machine, replica, 2*maxDelay) // or publishes would be held up, and not lost
		}
	}
	w.strike("unheard by its workers", c.machines[0], d)
	w.schedule(d, func() {
		clear(w.network.cutUntil)
		w.restoreTwoWitnesses(c.latest.Panel())
	})
}

// restoreTwoWitnesses has the third back within 4 s.
func (w *world) restoreTwoWitnesses(panel *nodev1.Panel) {
	seated := slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool {
		return h.worker() == nil || h.backup == nil || !round.Seated(panel, h.worker().info.Boot)
	})
	if !panel.Fast || len(seated) < 3 {
		return
	}
	w.note("two old disks", "%s and %s", seated[0].name, seated[1].name)
	w.restartOn(seated[0], seated[0].backup, 0)
	w.restartOn(seated[1], seated[1].backup, 0)
	w.kill(seated[2].machine, min(w.between(0, 4*time.Second), w.faultsFor-w.now))
}

// backUp copies the disk, as an operator might, to bring it back later.
func (h *host) backUp() {
	if !h.healed {
		h.backup = h.disk.PowerLoss()
		h.schedule(h.between(0, 30*time.Second), h.backUp)
	}
}

func (w *world) slowDisk() {
	h, d := pick(w, w.hosts), w.lasting()
	w.strike("slow disk", h.machine, d)
	h.slowUntil = w.now + d
}

// stallLedgerDisks hangs most or all of a ledger's disks, once they have got over the last stall.
func (w *world) stallLedgerDisks() {
	c, d := pick(w, w.cells), min(w.between(0, 40*time.Second), w.faultsFor-w.now)
	if w.now < c.stalledUntil+2*time.Second || c.life == 0 {
		return
	}
	c.stalledUntil, c.spared = w.now+d, w.random.IntN(2*replicas)
	w.strike("ledger disks stalled", c.machines[0], d)
}

func (w *world) failDisk() {
	h, d := pick(w, w.hosts), w.lasting()
	w.strike("failing disk", h.machine, d)
	disk := h.disk
	disk.SetFailing(true)
	w.schedule(d, func() { disk.SetFailing(false) })
}

// stop asks a worker to stop at once, as SIGINT does.
func (w *world) stop() {
	if worker := pick(w, w.hosts).worker(); worker != nil {
		w.note("stopping", "%s", worker.name)
		worker.stopping = true
	}
}

// drain drains one worker, or all of a cell's. Each comes back some time after it has left.
func (w *world) drain() {
	h, all := pick(w, w.hosts), w.chance(0.5)
	for _, other := range w.hosts {
		if worker := other.worker(); worker != nil && (other == h || all && other.cell == h.cell) {
			w.note("draining", "%s", other.name)
			worker.draining = true
		}
	}
}

// swapAddresses restarts two workers, each at the other's address.
func (w *world) swapAddresses() {
	a, b := pick(w, w.hosts), pick(w, w.hosts)
	w.note("addresses swapped", "%s and %s", a.name, b.name)
	w.swap(a.machine, b.machine)
}

// swap restarts two machines at each other's addresses.
func (w *world) swap(a, b *machine) {
	w.kill(a, w.lasting()/4)
	w.kill(b, w.lasting()/4)
	a.address, b.address = b.address, a.address
	w.network.addresses[a.address], w.network.addresses[b.address] = a, b
}

// worker returns nil unless one is listening.
func (h *host) worker() *worker {
	if h.process == nil {
		return nil
	}
	worker, _ := h.process.serves.(*worker)
	return worker
}
