package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/topology"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

const (
	recordBytes                 = 63
	resultLostFlag, expiredFlag = 1, 2
	adoptedFlag, guessedFlag    = 4, 8
	expiryNotedFlag, pausedFlag = 16, 32
)

// Checkpoint encodes the whole state.
func (s *State) Checkpoint() []byte {
	c := &ledgerv1.Checkpoint{Header: s.head, Logged: s.sortedLogged(), Tail: encodeTail(s.tail)}
	for _, number := range s.Incarnations() {
		inc := s.incarnations[number]
		c.Incarnations = append(c.Incarnations, &ledgerv1.IncarnationCheckpoint{
			Incarnation: inc.Incarnation, Records: inc.records.encode(), Abandoned: inc.abandoned.encode(),
			Labels: inc.labels, Adoptions: inc.sortedAdoptions(),
		})
	}
	s.runNames.Scan(func(name string) bool { // in the order that is quickest to restore
		c.Runs = append(c.Runs, s.runs[name].Run)
		return true
	})
	b, _ := c.MarshalVT() // it cannot fail
	return b
}

// Restore is the inverse of Checkpoint. Each worker's silence is counted on from what was logged of it.
func Restore(cfg Config, checkpoint []byte, now time.Time) (*State, error) {
	var c ledgerv1.Checkpoint
	if err := c.UnmarshalVT(checkpoint); err != nil {
		return nil, fmt.Errorf("reading a checkpoint: %w", err)
	}
	if c.Header.GetPanel() == nil || c.Header.Counts == nil {
		return nil, errors.New("reading a checkpoint: it has no header")
	}
	if err := cmp.Or(checkKnown(&c), checkKnown(c.Header), topology.CheckLevel(c.Header.Map.GetFeatureLevel())); err != nil {
		return nil, fmt.Errorf("a later version of Swarmbox wrote this checkpoint: %w", err)
	}
	s := New(cfg)
	s.head = c.Header
	s.advanceClock(&ledgerv1.Batch{ClockMs: s.head.ClockMs}, now)
	for _, segment := range s.head.Segments {
		s.segments[nameOf(segment.Name)] = true
	}
	for _, segment := range s.head.Spent {
		s.spent[nameOf(segment)] = true
	}
	for _, run := range c.Runs {
		s.addRun(run)
	}
	if err := s.restoreTail(c.Tail); err != nil {
		return nil, fmt.Errorf("reading a checkpoint: %w", err)
	}
	for i, cancel := range s.head.Cancels {
		s.indexCancel(cancel, s.head.CancelsDropped+uint64(i)+1)
	}
	for _, b := range c.Logged {
		s.logged[sandbox.KeyFrom(b.Key)] = b
	}
	for _, saved := range c.Incarnations {
		records, recordsOK := decodeTable(saved.Records)
		abandoned, abandonedOK := decodeTable(saved.Abandoned)
		if saved.Incarnation.GetWorker() == nil || saved.Incarnation.Last == nil || len(saved.Incarnation.Arrivals) == 0 ||
			!recordsOK || !abandonedOK || !validSets(saved.Incarnation) ||
			s.incarnations[saved.Incarnation.Worker.Incarnation] != nil {
			return nil, errors.New("reading a checkpoint: an incarnation is incomplete or repeated")
		}
		inc := &incarnation{Incarnation: saved.Incarnation, labels: saved.Labels}
		inc.resumeCounts(now)
		inc.appliedAt = slices.Repeat([]time.Time{now}, len(inc.Arrivals))
		inc.records, inc.abandoned = records, abandoned
		for _, a := range saved.Adoptions {
			inc.noteAdoption(adoption{a.Seq, a.Run})
		}
		s.addIncarnation(inc)
		if !inc.Ended {
			s.live = append(s.live, inc)
			s.countKilling(inc, 1)
		}
	}
	if last, found := s.numbers.Max(); found && s.incarnations[last].Suspect && s.settledSeats() == 0 {
		s.awaitOrphans() // which a checkpoint does not keep
	}
	if err := s.check(c.Runs); err != nil {
		return nil, fmt.Errorf("reading a checkpoint: %w", err)
	}
	for _, run := range s.runs {
		s.noteIfIdle(run)
	}
	return s, nil
}

// KeepClock carries a replica's clock over from the state that a restored one replaces. It has run
// on through whatever put the replica behind, and without it old publishes would look recent.
func (s *State) KeepClock(replaced *State) {
	if !replaced.clockZero.IsZero() && replaced.clockZero.Before(s.clockZero) {
		s.clockZero = replaced.clockZero
	}
}

// check makes sure that whatever a restored state refers to is there.
func (s *State) check(runs []*ledgerv1.Run) error {
	records := map[uint32]uint64{}
	for _, inc := range s.incarnations {
		for r := range inc.records.all() {
			if s.runsByNumber[r.run] == nil || uint64(r.segment) > uint64(s.head.SegmentsDropped)+uint64(len(s.head.Segments)) {
				return errors.New("a sandbox's run or segment is missing")
			}
			records[r.run]++
		}
		for seq := range inc.UnnotedLosses.All() {
			if inc.records.get(seq) == nil {
				return errors.New("a lost sandbox is missing")
			}
		}
	}
	for _, run := range runs {
		if run.Counts == nil || run.Records != records[run.Number] || s.runs[run.Name].Run != run || s.runsByNumber[run.Number].Run != run {
			return fmt.Errorf("run %.64q is inconsistent", run.Name)
		}
	}
	awaited := slices.Concat(s.head.Recovery.GetRecovering(), s.head.Recovery.GetInDoubt())
	if slices.ContainsFunc(awaited, func(number uint32) bool { return s.incarnations[number] == nil }) {
		return errors.New("a recovering incarnation is missing")
	}
	if slices.ContainsFunc(s.head.Cancels, func(c *ledgerv1.Cancel) bool { return c.Request == nil }) {
		return errors.New("a cancellation is blank")
	}
	return nil
}

var le = binary.LittleEndian

func (r *record) appendTo(b []byte) []byte {
	b = append(le.AppendUint64(le.AppendUint64(b, r.seq), r.specHash), r.key[:]...)
	for _, n := range [...]uint32{r.run, r.segment, r.offset, r.length, r.closedS, uint32(r.exitCode), r.size} {
		b = le.AppendUint32(b, n)
	}
	var flags byte
	if r.resultLost {
		flags |= resultLostFlag
	}
	if r.expired {
		flags |= expiredFlag
	}
	if r.expiryNoted {
		flags |= expiryNotedFlag
	}
	if r.adopted {
		flags |= adoptedFlag
	}
	if r.guessed {
		flags |= guessedFlag
	}
	if r.paused {
		flags |= pausedFlag
	}
	return append(b, r.stateByte, r.reason, flags)
}

func decodeRecord(b []byte) record {
	return record{
		seq: le.Uint64(b), specHash: le.Uint64(b[8:]), key: sandbox.KeyFrom(b[16:]),
		run: le.Uint32(b[32:]), segment: le.Uint32(b[36:]), offset: le.Uint32(b[40:]), length: le.Uint32(b[44:]),
		closedS: le.Uint32(b[48:]), exitCode: int32(le.Uint32(b[52:])),
		size: le.Uint32(b[56:]), stateByte: b[60], reason: b[61], resultLost: b[62]&resultLostFlag != 0, expired: b[62]&expiredFlag != 0,
		adopted: b[62]&adoptedFlag != 0, guessed: b[62]&guessedFlag != 0, expiryNoted: b[62]&expiryNotedFlag != 0, paused: b[62]&pausedFlag != 0,
	}
}
