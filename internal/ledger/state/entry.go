package state

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/topology"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// ReadEntry decodes an entry of the log. It refuses one with a command that this version does not know, which Apply would take
// for a tick of the clock. The requests inside commands are not checked, or any worker could stop its cell.
func ReadEntry(entry []byte) (*ledgerv1.Batch, error) {
	batch := &ledgerv1.Batch{}
	if err := batch.UnmarshalVT(entry); err != nil {
		return nil, err
	}
	for _, c := range batch.Commands {
		if err := cmp.Or(checkKnown(c), topology.CheckLevel(max(c.Map.GetFeatureLevel(), c.ChangeMap.GetFeatureLevel()))); err != nil {
			return nil, err
		}
	}
	return batch, checkKnown(batch)
}

// checkKnown looks only at a message's own fields. One that is reserved is of an earlier version, and means nothing now.
func checkKnown(message proto.Message) error {
	m := message.ProtoReflect()
	for unknown := m.GetUnknown(); len(unknown) > 0; {
		number, _, size := protowire.ConsumeField(unknown)
		if size < 0 || !m.Descriptor().ReservedRanges().Has(number) {
			return fmt.Errorf("field %d of a %s is unknown", number, m.Descriptor().Name())
		}
		unknown = unknown[size:]
	}
	return nil
}
