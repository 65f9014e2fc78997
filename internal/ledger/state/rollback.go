package state

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A ledger whose disks have all been restored from a backup cannot tell that by itself. So it gives its workers and collectors receipts,
// which they keep on their disks or in the store, and show again. A receipt names an entry of the log by its number, and by the last process to have
// begun proposing entries by then. A log can go back only if all its replicas restart, and then its next entry is from a new
// process. So a log that was rolled back never matches a later receipt again, however long it has run since.

const (
	// A receipt is a life, its rank, an entry's number and a boot, and then their signature.
	// Without that, one worker could stop its cell.
	receiptBodyBytes, signatureBytes = 4 * 8, 16
	// maxFirstEntries bounds the header. A receipt from before the oldest that is kept proves nothing.
	maxFirstEntries = 256
	// skippedRanks puts the life that follows a rollback above all that accepted losses can have begun in the lost history.
	skippedRanks = 1 << 16
	// receiptsComeWithin is how long a worker that is running takes to reach a ledger that is back.
	receiptsComeWithin = 2 * timing.PublishEvery
	// earlierWorkersComeWithin keeps an ordinary restart from asking for consent. A worker that comes later still ends the wait.
	earlierWorkersComeWithin = timing.LostWithin
)

func (s *State) countEntry(boot uint64) {
	h := s.head
	h.Entries++
	for _, first := range slices.Backward(h.FirstEntries) {
		if first.GetBoot() == boot {
			return
		}
	}
	h.FirstEntries = append(h.FirstEntries, &ledgerv1.FirstEntry{Boot: boot, Entry: h.Entries})
	h.FirstEntries = h.FirstEntries[max(0, len(h.FirstEntries)-maxFirstEntries):]
}

// latestBootAt returns the last process to have begun proposing by an entry, or false if that is no longer known.
func (s *State) latestBootAt(entry uint64) (uint64, bool) {
	for _, first := range slices.Backward(s.head.FirstEntries) {
		if first.GetEntry() <= entry {
			return first.GetBoot(), true
		}
	}
	return 0, false
}

func (s *State) signature(body []byte) []byte {
	mac := hmac.New(sha256.New, s.head.Secret)
	mac.Write(body)
	return mac.Sum(nil)[:signatureBytes]
}

// Receipt vouches for all that has been applied.
func (s *State) Receipt() []byte {
	boot, _ := s.latestBootAt(s.head.Entries)
	var body []byte
	for _, n := range [...]uint64{s.Life(), s.head.LifeRank, s.head.Entries, boot} {
		body = le.AppendUint64(body, n)
	}
	return append(body, s.signature(body)...)
}

// Lacks reports whether a receipt vouches for an entry that has not been applied, in the present life or a later one.
// On a replica that is behind, that may be yet to come.
func (s *State) Lacks(receipt []byte) bool {
	if len(receipt) != receiptBodyBytes+signatureBytes {
		return false
	}
	life, rank, entry := le.Uint64(receipt), rankOf(receipt), le.Uint64(receipt[16:])
	boot, known := s.latestBootAt(entry)
	lacks := rank > s.head.LifeRank || life == s.Life() && (entry > s.head.Entries || known && boot != le.Uint64(receipt[24:]))
	return lacks && s.Signed(receipt)
}

// TiesWith reports whether a receipt is of another life with the same rank, as when two losses were accepted from the same disk.
// This life must then take a higher rank, or the other's disks could come back and no receipt would show it.
func (s *State) TiesWith(receipt []byte) bool {
	return len(receipt) == receiptBodyBytes+signatureBytes && rankOf(receipt) == s.head.LifeRank && le.Uint64(receipt) != s.Life() && s.Signed(receipt)
}

// Signed is false for a forged receipt, and for one from before or after a rebuild.
func (s *State) Signed(receipt []byte) bool {
	return len(receipt) == receiptBodyBytes+signatureBytes && hmac.Equal(receipt[receiptBodyBytes:], s.signature(receipt[:receiptBodyBytes]))
}

// receiptIn returns the receipt that a command shows, if any.
func receiptIn(c *ledgerv1.Command) []byte {
	switch {
	case c.Join != nil:
		return c.Join.Receipt
	case c.Publish != nil:
		return c.Publish.GetRequest().GetReceipt()
	}
	return c.Receipt
}

func rankOf(receipt []byte) uint64 { return le.Uint64(receipt[8:]) }

// nextLifeRank is above that of any receipt whose loss the operator has accepted.
func (s *State) nextLifeRank() uint64 {
	if s.RolledBack() {
		return max(s.head.LifeRank, s.head.ShownLifeRank) + skippedRanks
	}
	return s.head.LifeRank + 1
}

// RolledBack reports whether the cell has stopped, until an operator accepts that its log has lost entries.
func (s *State) RolledBack() bool { return s.head.RolledBack }

// AwaitsReceipt reports whether a replica that has just started should not believe its state yet, since no worker has had the time
// to show a rollback.
func (s *State) AwaitsReceipt(now time.Time) bool {
	return s.HasHadWorkers() && (!s.HasCaughtUp() || s.heardWorkerAt.Before(s.caughtUpAt) && now.Sub(s.caughtUpAt) < receiptsComeWithin)
}

// HeardEarlierWorker reports whether a worker that was in the cell before this replica started has since shown no rollback.
// A new worker's receipts prove nothing. It is also true if there was no such worker.
func (s *State) HeardEarlierWorker() bool { return s.heardEarlierWorker }

// PredatesReplica reports whether an incarnation is from before this replica started.
func (s *State) PredatesReplica(incarnation uint32) bool { return incarnation < s.firstNewIncarnation }

// hearWorker is for a join or a publish that has been applied.
func (s *State) hearWorker(earlier bool, now time.Time) {
	s.heardWorkerAt = now
	s.heardEarlierWorker = s.heardEarlierWorker || earlier && s.HasCaughtUp()
}

// Vouches reports whether a worker that asks to join could show a rollback. While the log has live incarnations, only their workers
// can: one that had left before a backup was made knows nothing of what came after. Nor does one that was cut off by then.
func (s *State) Vouches(req *nodev1.JoinRequest) bool {
	if s.Joined(req) != nil { // it has yet to hear the answer, so nothing can have come after
		return true
	}
	serving := s.serving()
	isLive := slices.ContainsFunc(serving, func(inc *incarnation) bool {
		outlastedIt := func(other *incarnation) bool { return other.renewedAt.Sub(inc.renewedAt) > timing.QuietAfter }
		return inc.Worker.Name == req.Worker.GetName() && !slices.ContainsFunc(serving, outlastedIt)
	})
	return s.Signed(req.Receipt) && (isLive || len(serving) == 0)
}

// AwaitsEarlierWorker reports whether the log has live incarnations from before this replica started, and none has been heard since.
// They may have started sandboxes of which neither this log nor the store knows.
func (s *State) AwaitsEarlierWorker() bool {
	isEarlier := func(inc *incarnation) bool { return !inc.Retired && s.PredatesReplica(inc.number()) }
	return !s.HasCaughtUp() || !s.heardEarlierWorker && slices.ContainsFunc(s.live, isEarlier)
}

// EarlierWorkersAreGone reports whether it has waited so long for them that an operator should be asked.
func (s *State) EarlierWorkersAreGone(now time.Time) bool {
	return s.HasCaughtUp() && s.AwaitsEarlierWorker() && now.Sub(s.caughtUpAt) > earlierWorkersComeWithin
}

func (s *State) acceptRollback(c *ledgerv1.Command) {
	a := c.AcceptRollback
	if !s.RolledBack() && !a.Unproven || a.Life != s.Life() || a.NextLife == 0 {
		return
	}
	s.head.RolledBack = true
	s.beginLife(a.NextLife, s.Generation())
	s.head.StoreMark = a.NextLife
	if !c.AwaitsMark && len(s.head.StoredFoundings) > 0 {
		s.head.StoredFoundings = append(s.head.StoredFoundings, a.NextLife)
	}
}
