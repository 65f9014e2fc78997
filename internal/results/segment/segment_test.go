package segment

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/lab/protofuzz"
	"github.com/swarmbox/swarmbox/internal/memory/decodecost"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func shipment(run, id string) *nodev1.Shipment {
	result, _ := (&apiv1.Result{Id: id, Run: run, Stdout: []byte("output")}).MarshalVT()
	return &nodev1.Shipment{Exit: &nodev1.Change{Run: run}, Result: result}
}

func sample() ([]byte, []*nodev1.CommitRequest_Entry) {
	return Pack([]*nodev1.ShipRequest{
		{Worker: "w1", Shipments: []*nodev1.Shipment{shipment("b", "w1 b"), shipment("a", "w1 a")}},
		{Worker: "w2", Shipments: []*nodev1.Shipment{shipment("a", "w2 a"), shipment("b", "w2 b")}},
	})
}

// resultsOf returns a segment without its first line and its index.
func resultsOf(data []byte, entries []*nodev1.CommitRequest_Entry) []byte {
	last := entries[len(entries)-1]
	return data[len(magic) : last.Offset+last.Length]
}

func TestEachRunIsOneRangeAndEachResultStandsAlone(t *testing.T) {
	data, entries := sample()
	all, err := Results(resultsOf(data, entries))
	require.NoError(t, err)
	for i, id := range []string{"w1 a", "w2 a", "w1 b", "w2 b"} {
		e := entries[i]
		one, err := Results(data[e.Offset:][:e.Length])
		require.NoError(t, err)
		require.Len(t, one, 1)
		require.Equal(t, []string{id, id, id}, []string{all[i].Id, one[0].Id, e.Worker + " " + e.Exit.Run})
	}
}

func TestAnyFlippedBitOrCutIsNoticed(t *testing.T) {
	data, entries := sample()
	record := data[entries[0].Offset:][:entries[0].Length]
	for bit := range 8 * len(record) {
		damaged := bytes.Clone(record)
		damaged[bit/8] ^= 1 << (bit % 8)
		for _, bad := range [][]byte{damaged, record[:max(1, bit/8)], make([]byte, 1+bit)} {
			_, err := Results(bad)
			require.ErrorIs(t, err, ErrDamaged)
		}
	}
}

func TestAResultIsCompressedOnlyIfThatPaysAndTheIndexHasItsFullSize(t *testing.T) {
	noise := make([]byte, 20<<10)
	rand.Read(noise)
	for shrinks, stdout := range map[bool][]byte{false: noise, true: bytes.Repeat([]byte("PASSED\n"), sandbox.MaxResultBytes/7)} {
		want := &apiv1.Result{Id: "id", Stdout: stdout}
		data, entries := Pack([]*nodev1.ShipRequest{{Shipments: []*nodev1.Shipment{{Result: Encode(want)}}}})
		require.Equal(t, shrinks, len(data) < len(stdout))
		require.EqualValues(t, want.SizeVT(), entries[0].Size)
		got, err := Results(resultsOf(data, entries))
		require.NoError(t, err)
		require.True(t, proto.Equal(want, got[0]))
	}
	_, _, err := Decode(binary.AppendUvarint([]byte{squeezed}, 1<<31))
	require.ErrorContains(t, err, "impossible size")
}

func TestWhatAResultDecodesToIsBoundedAndInItsIndex(t *testing.T) {
	files := func(n int) []byte { return Encode(&apiv1.Result{Files: slices.Repeat([]*apiv1.File{{}}, n)}) }
	_, objectBytes, err := Decode(files(sandbox.MaxFiles))
	require.NoError(t, err)
	_, entries := Pack([]*nodev1.ShipRequest{{Shipments: []*nodev1.Shipment{{Result: files(sandbox.MaxFiles), ObjectBytes: objectBytes}}}})
	require.Greater(t, entries[0].Size, uint32(sandbox.MaxFiles*64))

	bomb := files(1 << 20)
	protofuzz.AllocatesAtMost(t, 2*int64(ExpandedSize(bomb)), func() { _, _, err = Decode(bomb) })
	require.ErrorContains(t, err, "more files")
}

func FuzzResults(f *testing.F) {
	data, _ := sample()
	f.Add(data[len(magic):])
	f.Add(shipment("a", "b").Result)
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = Results(data)
		// Again behind a good checksum, to reach the decoder of results.
		packed, entries := Pack([]*nodev1.ShipRequest{{Shipments: []*nodev1.Shipment{{Result: data}}}})
		var err error
		protofuzz.AllocatesAtMost(t, 4*(int64(ExpandedSize(data))+int64(len(data))+maxObjectBytes), func() { _, err = Results(resultsOf(packed, entries)) })
		if !isSqueezed(data) {
			count, malformed := decodecost.Proto(data, new(apiv1.Result))
			sound := malformed == nil && !count.BadText && count.Bytes <= maxObjectBytes && new(apiv1.Result).UnmarshalVT(data) == nil
			require.Equal(t, sound, err == nil)
		}
	})
}

func FuzzParseName(f *testing.F) {
	f.Add(Name(&nodev1.Segment{BornMs: 1, Nonce: 1<<64 - 1}), int64(0), uint64(0))
	f.Add("probe", int64(1<<50), uint64(7))
	f.Fuzz(func(t *testing.T, name string, bornMs int64, nonce uint64) {
		if s, ok := ParseName(name); ok {
			require.Equal(t, name, Name(s))
		}
		bornMs &= 1<<48 - 1
		s, ok := ParseName(Name(&nodev1.Segment{BornMs: bornMs, Nonce: nonce}))
		require.True(t, ok && s.BornMs == bornMs && s.Nonce == nonce)
	})
}
