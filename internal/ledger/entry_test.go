package ledger

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/topology"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func withNewField[M proto.Message](m M) M {
	m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99999, protowire.VarintType), 1))
	return m
}

func encode(t *testing.T, m proto.Message) []byte {
	b, err := proto.Marshal(m)
	require.NoError(t, err)
	return b
}

func TestAReplicaStopsAtWhatOnlyALaterVersionKnows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startLoneLedger(t, Config{}, nil)
		l.found()
		apply := func(commands ...*ledgerv1.Command) func() {
			return func() { l.Apply(encode(t, &ledgerv1.Batch{Commands: commands})) }
		}
		before := l.Snapshot()
		require.Panics(t, apply(&ledgerv1.Command{Expire: &ledgerv1.Expire{}}, withNewField(&ledgerv1.Command{})))
		require.Panics(t, func() { l.Apply(encode(t, withNewField(&ledgerv1.Batch{}))) })
		require.Panics(t, apply(&ledgerv1.Command{Map: &nodev1.ClusterMap{FeatureLevel: topology.FeatureLevel + 1}}))
		require.Equal(t, before, l.Snapshot(), "no part of the entry is applied")
		require.NotPanics(t, apply(&ledgerv1.Command{Join: withNewField(&nodev1.JoinRequest{})}), "a worker must not be able to stop its cell")

		var checkpoint ledgerv1.Checkpoint
		require.NoError(t, checkpoint.UnmarshalVT(before))
		withNewField(checkpoint.Header)
		require.ErrorContains(t, l.Restore(encode(t, &checkpoint)), "a later version")
	})
}
