package images

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// example returns a pack with an empty blob, a short last chunk, and slots that lie across chunks, and the disk that it stands for.
func example(t *testing.T) (name Sum, pack, disk []byte) {
	const slot, stride, slots = 100, 256, 3000
	plain, spread := make([]byte, 2*ChunkBytes+10), make([]byte, slot*slots)
	random := rand.NewChaCha8([32]byte{})
	_, _ = random.Read(plain)
	_, _ = random.Read(spread)
	of := func(data []byte) func(io.Writer) error {
		return func(w io.Writer) error { _, err := w.Write(data); return err }
	}
	p, err := NewPack(Blob{Write: of(plain)}, Blob{Write: of(nil)}, Blob{Write: of(spread), SlotBytes: slot, StrideBytes: stride})
	require.NoError(t, err)
	var out bytes.Buffer
	_, err = p.WriteTo(&out)
	require.NoError(t, err)
	require.EqualValues(t, p.Bytes, out.Len())
	disk = slices.Clone(plain)
	for piece := range slices.Chunk(spread, slot) {
		disk = append(append(disk, piece...), make([]byte, stride-slot)...)
	}
	return p.Sum, out.Bytes(), disk
}

func TestAnyPartOfADiskCanBeRead(t *testing.T) {
	name, pack, want := example(t)
	require.NoError(t, Check(bytes.NewReader(pack), name))
	disk, err := OpenDisk(bytes.NewReader(pack), name, &Recent{})
	require.NoError(t, err)
	require.EqualValues(t, len(want), disk.Bytes())
	for range 300 {
		at := rand.IntN(len(want))
		got := bytes.Repeat([]byte{1}, rand.IntN(2*ChunkBytes))
		n, err := disk.ReadAt(got, int64(at))
		require.Equal(t, at+len(got) > len(want), err == io.EOF)
		require.True(t, bytes.Equal(want[at:min(at+len(got), len(want))], got[:n]), "at %d", at)
	}
}

func TestNoDamagedByteIsPassedOn(t *testing.T) {
	name, pack, want := example(t)
	for at := 0; at < len(pack); at += 1 + at/8 {
		flipped := slices.Clone(pack)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, pack[:at]} {
			require.Error(t, Check(bytes.NewReader(damaged), name), "at %d", at)
			disk, err := OpenDisk(bytes.NewReader(damaged), name, &Recent{})
			if err != nil {
				continue
			}
			for range 2 { // the second time it must not come from what is kept
				got := make([]byte, len(want))
				n, err := disk.ReadAt(got, 0)
				require.ErrorIs(t, err, ErrDamaged, "at %d", at)
				require.True(t, bytes.Equal(want[:n], got[:n]))
			}
		}
	}
}
