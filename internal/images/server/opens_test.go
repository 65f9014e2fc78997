package server

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/convert"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestOpensThatAreFollowedByReadsEarnGuessesAndAListingDoesNot(t *testing.T) {
	var o opens
	guesses := func(readEvery int64) (count int) {
		for file := int64(1); file <= 1000; file++ {
			if o.noteInode(file) {
				count++
			}
			if file%readEvery == 0 {
				o.noteRead(file)
				o.noteRead(file) // which earns nothing more
			}
		}
		return count
	}
	require.Equal(t, 999, guesses(1))
	require.Equal(t, maxCredit, guesses(2000))
	require.LessOrEqual(t, guesses(10), 100*creditPerRead)
}

func TestTheReadOfAnInodeTellsTheWorkerWhichChunkToExpect(t *testing.T) {
	if os.Geteuid() != 0 || unix.Access(Device, unix.W_OK) != nil {
		t.Skip("it needs root and FUSE")
	}
	const files = 200
	var entries []imagetest.Entry
	for i := range files {
		entries = append(entries, imagetest.File(fmt.Sprintf("file-%03d", i), 0o644, fmt.Sprintf("chunk %03d", i)))
	}
	var whole bytes.Buffer
	writer := convert.NewLayerWriter(&whole, 1<<30)
	require.NoError(t, writer.AddArchive(t.Context(), bytes.NewReader(imagetest.Layer(entries...))))
	layer, err := writer.Close()
	require.NoError(t, err)
	create := func(name string) *os.File {
		file, err := os.Create(t.TempDir() + "/" + name)
		require.NoError(t, err)
		t.Cleanup(func() { file.Close() })
		return file
	}
	cached, chunkBytes := create("layer"), int64(layer.ChunkBytes)/files
	_, err = cached.WriteAt(whole.Bytes()[layer.ChunkBytes:], int64(layer.ChunkBytes))
	require.NoError(t, err)

	var server Server
	defer server.Close()
	var expected sync.Map
	disk, err := server.Open(&Source{
		Image: images.FileOf(&nodev1.ImageManifest{Layers: []*nodev1.ImageLayer{layer}}), Layers: []*os.File{cached}, Tables: create("tables"),
		Fetch: func(_ int, chunks []uint32) error {
			at := int64(chunks[0]) * chunkBytes
			_, err := cached.WriteAt(whole.Bytes()[at:at+chunkBytes], at)
			return err
		},
		Expect: func(_ int, chunks []uint32) { expected.Store(fmt.Sprintf("chunk %03d", chunks[0]), true) }, NoteReads: func(int, []uint32) {},
	})
	require.NoError(t, err)
	defer disk.Close()
	read := func(offset int64, size int64) []byte {
		data := make([]byte, size)
		_, _ = disk.ReadAt(data, offset) // past the end, it has zeros
		return data
	}
	// This does as the kernel would, but reads only every other file.
	const inodesBlockAt, inodeStrideBytes = 1024 + 40, 64 << 10
	inodes, wasRead := int64(binary.LittleEndian.Uint32(read(inodesBlockAt, 4)))*images.BlockBytes, map[any]bool{}
	for slot := int64(20); slot < files; slot += 2 {
		wasRead[string(read(convert.DataOf(read(inodes+slot*inodeStrideBytes, images.BlockBytes)), chunkBytes))] = true
	}
	require.Eventually(t, func() (some bool) {
		for range expected.Range {
			some = true
		}
		return some
	}, time.Minute, 10*time.Millisecond)
	for content := range expected.Range {
		require.Contains(t, wasRead, content)
	}
}
