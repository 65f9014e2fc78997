package spool

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/swarmbox/swarmbox/internal/wal"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// RefusedSuffix names the directory, beside a spool's own, that keeps the results which its ledger refused.
// That is a spool too, so an operator can put it in the other's place to have them shipped again.
const RefusedSuffix = "-refused"

// setAside keeps the results of incarnations that the ledger does not know, so that later ones can be shipped.
func (s *Spool) setAside(shipments []*nodev1.Shipment, refused []uint32) error {
	if len(refused) == 0 {
		return nil
	}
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
	slog.Error("the ledger does not know the incarnations that recorded some results, so they are in no feed: the cell has been "+
		"rebuilt or has accepted a loss, or this disk is another cluster's or was away too long", "incarnations", refused, "kept_in", dir)
	return errors.Join(log.Sync(), log.Close())
}
