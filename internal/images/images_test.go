package images

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// example returns a layer with chunks that compress, that do not, that are short and that are zeros, and its unpacked bytes.
func example(t *testing.T) (layer *nodev1.ImageLayer, file, unpacked []byte) {
	var out bytes.Buffer
	w := Writer{To: &out}
	for i := range 60 {
		data := make([]byte, []int{ChunkBytes, ChunkBytes, 10, 5000}[i%4])
		for j := range len(data) * (i % 3) / 2 {
			data[j] = byte(rand.Int())
		}
		require.NoError(t, w.Add(int64(len(unpacked)), data))
		unpacked = slices.Concat(unpacked, data, make([]byte, -len(data)&(BlockBytes-1)))
	}
	layer, err := w.CloseLayer([]byte("entries"))
	require.NoError(t, err)
	require.EqualValues(t, out.Len(), FileBytes(layer))
	return layer, out.Bytes(), unpacked
}

func TestAnyPartOfADiskCanBeRead(t *testing.T) {
	const slot, stride, slots = 100, 256, 3000
	layer, file, unpacked := example(t)
	require.NoError(t, Check(bytes.NewReader(file), layer))
	index, err := ReadIndex(bytes.NewReader(file), layer)
	require.NoError(t, err)
	require.Equal(t, "entries", string(index.Entries))
	plain := Blob{Chunks: index.Chunks, File: bytes.NewReader(file), Bytes: int64(len(unpacked))}
	spread, want := plain, slices.Clone(unpacked)
	spread.Bytes, spread.SlotBytes, spread.StrideBytes = slots*stride, slot, stride
	for piece := range slices.Chunk(unpacked[:slot*slots], slot) {
		want = append(append(want, piece...), make([]byte, stride-slot)...)
	}
	disk := NewDisk(plain, Blob{}, spread)
	require.EqualValues(t, len(want), disk.Bytes())
	for range 300 {
		at := rand.IntN(len(want))
		got := bytes.Repeat([]byte{1}, rand.IntN(4*ChunkBytes))
		n, err := disk.ReadAt(got, int64(at))
		require.Equal(t, at+len(got) > len(want), err == io.EOF)
		require.True(t, bytes.Equal(want[at:min(at+len(got), len(want))], got[:n]), "at %d", at)
	}
}

func TestNoDamagedByteIsPassedOn(t *testing.T) {
	layer, file, want := example(t)
	for at := 0; at < len(file); at += 1 + (len(file)-at)/3 {
		flipped := slices.Clone(file)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, file[:at]} {
			reader := bytes.NewReader(damaged)
			require.ErrorIs(t, Check(reader, layer), ErrDamaged, "at %d", at)
			index, err := ReadIndex(reader, layer)
			if err != nil {
				continue
			}
			for i := range recent {
				recent[i].data = nil
			}
			blob, got := Blob{Chunks: index.Chunks, File: reader, Bytes: int64(len(want))}, make([]byte, len(want))
			for _, blob.Fetch = range []func(int, int) error{nil, func(int, int) error { return nil }} { // nor from what is kept, nor after a fetch that fails to mend it
				n, err := NewDisk(blob).ReadAt(got, 0)
				require.ErrorIs(t, err, ErrDamaged, "at %d", at)
				require.True(t, bytes.Equal(want[:n], got[:n]))
			}
			blob.Fetch = func(int, int) error { reader.Reset(file); return nil }
			_, err = NewDisk(blob).ReadAt(got, 0)
			require.NoError(t, err)
			require.True(t, bytes.Equal(want, got))
		}
	}
}
