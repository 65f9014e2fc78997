package spool

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/wal"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// RefusedSuffix names the directory, beside a spool's own, that keeps the results which its ledger refused.
// They are offered again after each join.
const RefusedSuffix = "-refused"

// Joined tells the spool of its worker's new incarnation. All that it has so far is an earlier one's.
func (s *Spool) Joined(incarnation uint32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.incarnation, s.offerRefused = incarnation, true
	_, _, s.earlierEnd = s.log.Bounds()
	env.Wake(s.recorded)
}

// HasEarlier reports whether some result of an earlier incarnation has yet to be shipped.
func (s *Spool) HasEarlier() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	isEarlier := func(p postponed) bool { return p.incarnation != s.incarnation }
	return s.offerRefused || s.offering || slices.ContainsFunc(s.postponed, isEarlier) || s.shipped.Load() < int64(s.earlierEnd)
}

// HasRefused reports whether any result is set aside. It knows that once HasEarlier is false.
func (s *Spool) HasRefused() bool { return s.hasRefused.Load() }

// setAside keeps the results of incarnations that the ledger does not know, so that later ones can be shipped.
func (s *Spool) setAside(shipments []*nodev1.Shipment, refused []uint32) error {
	if len(refused) == 0 {
		return nil
	}
	s.hasRefused.Store(true)
	dir := s.dir + RefusedSuffix
	log, err := wal.OpenQueue(s.fs, dir)
	if err != nil {
		return fmt.Errorf("setting refused results aside: %w", err)
	}
	for _, sh := range shipments {
		if slices.Contains(refused, sh.Incarnation) {
			record, _ := sh.MarshalVT() // it cannot fail
			log.Append(record)
		}
	}
	slog.Error("the ledger does not know the incarnations that recorded some results as this worker's, so they are in no feed: "+
		"this disk may be an old copy. They are offered again after each join", "incarnations", refused, "kept_in", dir)
	return errors.Join(log.Sync(), log.Close())
}

// offerRefusedAgain acts on a join, if there has been one. Only the shipper calls it, so nothing is set aside meanwhile.
func (s *Spool) offerRefusedAgain() {
	s.mu.Lock()
	due := s.offerRefused
	s.offerRefused, s.offering = false, due
	s.mu.Unlock()
	if !due {
		return
	}
	moved, err := s.takeBackRefused()
	if err != nil {
		slog.Error("cannot offer refused results again", "kept_in", s.dir+RefusedSuffix, "error", err)
	}
	s.hasRefused.Store(err != nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.offering = false
	if moved {
		_, _, s.earlierEnd = s.log.Bounds()
		env.Wake(s.appended)
	}
}

// takeBackRefused moves what was set aside to the end of the spool. It deletes nothing until that is durable.
func (s *Spool) takeBackRefused() (moved bool, err error) {
	dir := s.dir + RefusedSuffix
	names, err := s.fs.List(dir)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(names) == 0 {
		return false, nil
	}
	refused, err := wal.OpenQueue(s.fs, dir)
	if err != nil {
		return false, err
	}
	defer refused.Close()
	buffer := make([]byte, bufferBytes)
	for at, end, _ := refused.Bounds(); at < end; {
		at, err = refused.Read(at, buffer, func(_ wal.Pos, record []byte) {
			s.log.Append(record)
			moved = true
		})
		if err := errors.Join(err, s.log.Sync()); err != nil {
			return moved, err
		}
	}
	if err := refused.Trim(refused.Rotate()); err != nil {
		return moved, err
	}
	names, err = s.fs.List(dir)
	if len(names) > 0 {
		return moved, fmt.Errorf("%v cannot be read in full", names)
	}
	return moved, err
}
