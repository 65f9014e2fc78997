package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/claim/round"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// The promises' own figures, rather than the constants of the code under test.
const (
	statusLag  = 5 * time.Second
	lostWithin = 15 * time.Second
)

// truth is what really happened, in true time, and what clients were told.
type truth struct {
	boxes   map[sandbox.ID]*box
	minted  []*box
	told    []*box
	winners map[sandbox.Key][]*box // each key's sandboxes, one after another as they expire
	// forgottenKeys may have had a sandbox that went with a cell's log.
	forgottenKeys map[sandbox.Key]bool
	// The run that is being killed, and when each was last killed.
	killing  string
	killedAt map[string]time.Duration
	// paused has each run whose last call has returned, and began after pausesLostAt.
	paused       map[string]bool
	pausesLostAt time.Duration
	// What became of each call.
	startedBy, refused map[*sandbox.Spec]bool
	holderOf           map[*sandbox.Spec]*box // its key's sandbox, when it was sent or answered
}

func newTruth() truth {
	return truth{
		killedAt: map[string]time.Duration{}, paused: map[string]bool{}, boxes: map[sandbox.ID]*box{}, winners: map[sandbox.Key][]*box{},
		forgottenKeys: map[sandbox.Key]bool{}, startedBy: map[*sandbox.Spec]bool{}, refused: map[*sandbox.Spec]bool{},
		holderOf: map[*sandbox.Spec]*box{},
	}
}

// A box is a candidate, and the sandbox that it may become. A time of zero means never.
type box struct {
	id       sandbox.ID
	spec     *sandbox.Spec // of the call that it was minted for
	key      sandbox.Key
	run      string
	inc      *incarnation
	exitCode int32

	mintedAt, wonAt, startedAt, exitedAt, recordedAt, lostAt time.Duration
	void, abandoned, told, killed                            bool
	// Beyond the promises: its witnesses' maps were given up on before it was published; its
	// worker's disk was replaced.
	keyLost, diskLost bool
	// forgotten is set if it is of an earlier life of its cell, and disowned if a fault had its result refused.
	forgotten, disowned bool
	// Its loss went with a log, after it had been in the feed for a whole result retention.
	lossOutlived bool

	read            apiv1.State // the latest that a read has returned
	readExpired     bool
	results, losses int // in the feed
}

func (b *box) fed() bool { return b.results+b.losses > 0 }

func (b *box) unfinished() bool { return b.read < apiv1.State_exited && !b.readExpired }

func (w *world) minted(id sandbox.ID, spec *sandbox.Spec, inc *incarnation) *box {
	key, run := sandbox.KeyOf(spec), spec.Run
	w.require(w.truth.boxes[id] == nil, "P2", "%s was minted twice", id)
	b := &box{id: id, spec: spec, key: key, run: run, inc: inc, mintedAt: w.now, exitCode: w.random.Int32N(256)}
	w.truth.boxes[id], w.truth.minted = b, append(w.truth.minted, b)
	b.forgotten = inc.life != w.cells[id.Cell].life
	w.note("minted", "%s for key %x on %s", id, key[:4], inc.worker.name)
	return b
}

// expired reports whether a sandbox ended at least the retention ago.
func (w *world) expired(b *box) bool {
	return b.exitedAt != 0 && w.olderThan(b.exitedAt, w.retention) || b.lostAt != 0 && w.olderThan(b.lostAt, w.retention)
}

// olderThan reports whether some clock may show that an age has passed since a time.
func (w *world) olderThan(since, age time.Duration) bool {
	return w.now-since > time.Duration(float64(age)*(1-2*maxDrift))
}

// reused reports whether a key has outlived a sandbox. Until its witnesses have all freed it, a
// create may then be answered with that sandbox, or with a loser, and both read as expired.
func (w *world) reused(key sandbox.Key) bool {
	return !w.keptKey(key) || slices.ContainsFunc(w.truth.winners[key], func(b *box) bool { return w.expired(b) || b.keyLost })
}

// holder returns the sandbox that a key must be answered with, if there is one.
func (w *world) holder(key sandbox.Key) *box {
	for _, b := range w.truth.winners[key] {
		if !w.expired(b) && !b.keyLost && !b.void && w.keptKey(key) {
			return b
		}
	}
	return nil
}

func (w *world) won(b *box) {
	if holder := w.holder(b.key); b.wonAt == 0 {
		if holder != nil {
			w.require(false, "P3", "key %x has both %s and %s", b.key[:4], holder.id, b.id)
		}
		if len(w.truth.winners[b.key]) > 0 {
			w.note("key used again", "%x", b.key[:4])
		}
		b.wonAt, w.truth.winners[b.key] = w.now, append(w.truth.winners[b.key], b)
	}
}

func (w *world) started(b *box) {
	w.note("started", "%s", b.id)
	w.require(!b.void && !b.abandoned, "once", "%s started after its worker had dropped it", b.id)
	for _, earlier := range w.truth.winners[b.key] {
		again := earlier != b && earlier.spec == b.spec && earlier.startedAt != 0 && !earlier.keyLost && w.keptKey(b.key)
		w.require(!again, "once", "one call started both %s and %s", earlier.id, b.id)
	}
	b.startedAt, w.truth.startedBy[b.spec] = w.now, true
	w.require(!w.truth.refused[b.spec], "P5", "%s started from a call that was refused", b.id)
	if b.keyLost { // it has won again, among the new witnesses
		b.keyLost, b.wonAt = false, 0
		w.truth.winners[b.key] = slices.DeleteFunc(w.truth.winners[b.key], func(other *box) bool { return other == b })
	}
	w.won(b)
	if given := w.truth.holderOf[b.spec]; given != nil && given != b && !given.keyLost && w.keptKey(b.key) {
		w.require(false, "once", "a call that could find %s started %s", given.id, b.id)
	}
	w.require(b.read < apiv1.State_lost, "P9", "%s started after it read lost", b.id)
}

// wasAnswered takes the winner of a call. A scheduler gives a doubtful one out only if its ledger has a record of it.
func (w *world) wasAnswered(spec *sandbox.Spec, winner *nodev1.Binding) {
	b := w.truth.boxes[givenID(winner)]
	switch {
	case b == nil:
	case b.void:
		w.require(winner.Doubtful || b.keyLost || !w.keptKey(b.key), "P1", "%s won after its worker had dropped it, and is not in doubt", b.id)
	case !w.expired(b):
		w.truth.holderOf[spec] = b
	}
}

// wasRefused takes a 429, which says that the call started nothing and that the key was free.
func (w *world) wasRefused(spec *sandbox.Spec, sentAt time.Duration) {
	w.note("refused", "%s", spec.Key)
	w.truth.refused[spec] = true
	w.require(!w.truth.startedBy[spec], "P5", "key %s was refused after the call had started it", spec.Key)
	w.told(sandbox.KeyOf(spec), sandbox.ID{}, sentAt)
}

func (w *world) voided(b *box) {
	w.require(!b.told || b.keyLost || w.reused(b.key), "P1", "a client was given %s, and its worker dropped it", b.id)
	b.void = true
}

func (w *world) abandoned(b *box) {
	w.note("abandoned", "%s", b.id)
	b.abandoned = true
}

// mayRun reports whether a sandbox can be alive, or yet start. A loser cannot, and its lease may have abandoned it since.
func (b *box) mayRun() bool { return b.inc.enclosed() && !b.abandoned && !b.void }

// told takes the answer to a create or a look-up. The zero ID says that the key is free.
func (w *world) told(key sandbox.Key, id sandbox.ID, sentAt time.Duration) {
	w.note("told", "key %x is %s, asked at %v", key[:4], id, sentAt)
	b := w.truth.boxes[id]
	if holder := w.holder(key); holder != nil && holder.wonAt < sentAt {
		w.require(b == holder, "P3", "key %x has %s, and was answered with %s", key[:4], holder.id, id)
	}
	switch {
	case b == nil:
	case b.key != key:
		w.require(false, "P3", "key %x was answered with %s, which is another key's", key[:4], id)
	case b.void:
		w.require(w.reused(key), "P1", "a client was given %s, which its worker had dropped", id)
		w.note("answered with a loser", "%s", id)
	case !b.told:
		w.won(b)
		b.told, w.truth.told = true, append(w.truth.told, b)
	}
}

func (c *cell) panelChanged(old, panel *nodev1.Panel) {
	c.note("panel", "cell %d, epoch %d, base %d, fast %v, closing %v: %v", c.number, panel.Epoch, panel.Base, panel.Fast, panel.Closing, panel.SeatNames())
	c.ambush()
	if panel.Inherits() && len(panel.Seats) > 0 {
		c.forgetUnknownKeys(panel)
	}
	if !panel.Rebuild || panel.Base == old.Base || panel.Inherits() {
		return
	}
	c.note("maps given up on", "cell %d", c.number)
	for _, b := range c.truth.minted {
		if c.mayHold(b.key) && !c.published(b) {
			b.keyLost = true
		}
	}
}

// An expectation is what a read must show, as of when it was sent.
type expectation struct {
	atLeast, unlessStale apiv1.State
	expired, overdue     bool
	silence              time.Duration
}

func (w *world) expect(b *box) expectation {
	e := expectation{atLeast: b.read, expired: b.readExpired, silence: w.now - b.inc.heardAt}
	e.overdue = e.silence > lostWithin
	if b.recordedAt != 0 && w.now-b.recordedAt > statusLag {
		e.unlessStale = apiv1.State_exited
	} else if b.startedAt != 0 && w.now-b.startedAt > statusLag {
		e.unlessStale = apiv1.State_running
	}
	return e
}

func (w *world) wasRead(b *box, e expectation, status *nodev1.Status) {
	if b.forgotten {
		state := status.Sandbox.GetState()
		w.require(state != apiv1.State_lost || !b.mayRun(), "P9", "%s read lost before its fence", b.id)
		w.require(state != apiv1.State_exited || b.exitedAt != 0 && status.Sandbox.GetExitCode() == b.exitCode, "P10", "%s did not exit as it read", b.id)
		b.readExpired = b.readExpired || !b.inc.enclosed()
		return
	}
	switch status.Error.GetCode() {
	case apiv1.Error_expired:
		b.readExpired = true
		w.require(w.expired(b) || b.void, "P6", "%s read as expired, and it exited at %v", b.id, b.exitedAt)
		return
	case apiv1.Error_unavailable:
		w.require(w.cells[b.id.Cell].disturbed(), "P9", "a sound ledger could not say what became of %s", b.id)
		return
	}
	state := status.Sandbox.GetState()
	w.require(status.Error == nil, "P6", "%s read as %v", b.id, status.Error)
	w.require(!e.expired && state >= e.atLeast, "P6", "%s read %s after %s", b.id, state, e.atLeast)
	w.require(state < apiv1.State_exited || b.read < apiv1.State_exited || state == b.read, "P6", "%s read both exited and lost", b.id)
	w.require(state >= e.unlessStale || status.Sandbox.GetStale(), "P7", "%s read %s, over 5 s behind and not stale", b.id, state)
	w.require(state >= apiv1.State_exited || !e.overdue, "P9", "%s read %s when its worker had been cut off for %v", b.id, state, e.silence)
	w.require(status.Error != nil || (status.Sandbox.ExitCode != nil) == (state == apiv1.State_exited), "P6", "%s read %s with the wrong kind of exit code", b.id, state)
	switch state {
	case apiv1.State_running:
		w.require(b.startedAt != 0, "P6", "%s read running, and never started", b.id)
	case apiv1.State_exited:
		w.require(b.exitedAt != 0 && status.Sandbox.GetExitCode() == b.exitCode, "P10", "%s did not exit as it read", b.id)
	case apiv1.State_lost:
		w.require(!b.mayRun(), "P9", "%s read lost before its fence", b.id)
	}
	b.read = max(b.read, state)
}

func (w *world) fedLoss(id sandbox.ID, run string) {
	w.note("fed a loss", "%s", id)
	b := w.truth.boxes[id]
	b.losses++
	if b.lostAt == 0 || !w.expired(b) { // a new life may report it again, after its key has been freed
		b.lostAt = w.now
	}
	w.require(b.run == run && b.losses == 1 && b.results == 0, "P10", "the loss of %s came twice, after its result, or to another run", id)
	w.require(!b.mayRun(), "P9", "%s was fed as lost before its fence", id)
}

func (w *world) fedResult(result *apiv1.Result, run string) {
	id, err := sandbox.ParseID(result.Id)
	must(err)
	w.note("fed a result", "%s", id)
	b := w.truth.boxes[id]
	b.results++
	w.require(b.run == run && b.results == 1, "P10", "the result of %s came twice, or to another run", id)
	w.require(b.exitedAt != 0 && result.ExitCode == b.exitCode, "P10", "%s did not exit as its result says", id)
}

func (w *world) wasSetAside(id sandbox.ID) {
	w.note("set aside", "%s", id)
	b := w.truth.boxes[id]
	w.require(b.disowned, "P10", "the result of %s was refused, and its ledger knows its incarnation", id)
}

// demandProgress runs once every fault has healed.
func (w *world) demandProgress() {
	w.eventually("recovery", w.unrecovered)
	for range 3 {
		w.eventually("P3", w.retry(recent(w, w.client.keys), false))
	}
	w.eventually("P5", w.retry(w.client.newKey(), true))
	w.eventually("P10", w.undelivered)
	w.eventually("P10", w.unread)
	w.eventually("expiry", w.unfreed)
	if w.Long { // the last results are kept for a retention, and the index file that lists them for another
		w.runUntil(w.now+w.resultRetention, w.failed)
		old := map[string]bool{}
		for _, c := range w.cells {
			for name := range c.store {
				old[name] = true
			}
		}
		w.runUntil(w.now+w.resultRetention, w.failed)
		w.eventually("expiry", func() string { return w.unswept(old) })
	}
	for _, c := range w.cells {
		c.lastCompared = len(c.log) + 1
	}
	w.eventually("replicas agree", w.uncompared)
}

// eventually runs until nothing is missing.
func (w *world) eventually(promise string, missing func() string) {
	for deadline := w.now + recoverWithin; !w.failed(); w.runUntil(w.now+time.Second, w.failed) {
		what := missing()
		if what == "" {
			return
		}
		w.require(w.now < deadline, promise, "long after the last fault, %s", what)
	}
}

func (w *world) uncompared() string {
	for _, c := range w.cells {
		for _, m := range c.machines {
			if m.process.serves.(*replica).applied < c.lastCompared {
				return m.name + " is behind"
			}
		}
	}
	return ""
}

func (w *world) unrecovered() string {
	if w.reshaping {
		return "keys are still moving"
	}
	for _, h := range w.hosts {
		if worker := h.worker(); worker == nil || worker.current == nil || worker.draining || worker.stopping {
			return h.name + " is not serving"
		}
	}
	for _, c := range w.cells {
		if !c.latest.Panel().Fast {
			return fmt.Sprintf("cell %d has no fast path", c.number)
		}
	}
	return ""
}

// retry sends a create until it is answered.
func (w *world) retry(req request, mustStart bool) func() string {
	var b *box
	return func() string {
		if b != nil && (b.startedAt != 0 || !mustStart) {
			return ""
		}
		w.client.Go(func() { w.client.create(req, func(id sandbox.ID) { b = w.truth.boxes[id] }) })
		return fmt.Sprintf("key %x gets no sandbox", req.key[:4])
	}
}

func (w *world) undelivered() string {
	for _, b := range w.truth.minted {
		switch {
		case b.recordedAt != 0 && !b.diskLost && b.results == 0:
			return fmt.Sprintf("the result of %s has not come", b.id)
		case b.told && !b.void && !b.keyLost && !b.lossOutlived && w.keptKey(b.key) && b.results+b.losses == 0:
			return fmt.Sprintf("%s is not in its feed", b.id)
		}
	}
	return ""
}

// unfreed looks for a key that is still held although its sandbox's record has expired.
func (w *world) unfreed() string {
	for _, h := range w.hosts {
		k, panel := h.worker(), h.cell.latest.Panel()
		if !round.Seated(panel, k.info.Boot) {
			continue
		}
		var lookups []*nodev1.Binding
		for _, req := range w.client.keys {
			lookups = append(lookups, &nodev1.Binding{Key: req.key[:]})
		}
		for _, b := range k.witness.Claim(round.NewBallot(panel, lookups).Request(&nodev1.Seat{Boot: k.info.Boot}), k.clock()).Held {
			if b.Id != nil && w.truth.boxes[sandbox.IDOf(b.Id)].fed() && w.cells[b.Id.Cell].latest.Status(sandbox.IDOf(b.Id), time.Time{}).Error.GetCode() == apiv1.Error_expired {
				return fmt.Sprintf("%s still holds key %x for %s", h.name, b.Key[:4], sandbox.IDOf(b.Id))
			}
		}
	}
	return ""
}
