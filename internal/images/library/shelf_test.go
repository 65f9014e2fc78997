package library

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestASweepDeletesOnlyWhatHasGoneUnused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, ctx := t.TempDir(), t.Context()
		objects, err := store.Open(dir)
		require.NoError(t, err)
		s := newShelf(objects, func() (string, error) { return ".", nil })
		content := make([]byte, chunkBytes+10)
		rand.Read(content)
		put := func(record string) *nodev1.Image {
			image := &nodev1.Image{}
			require.NoError(t, s.put(ctx, record, image, images.Sum{}, bytes.NewReader(content), io.Discard))
			return image
		}
		require.NoError(t, objects.Put(ctx, ".", "results", nil))
		put("digest-used") // whose chunks the next leaves behind
		used, unused := put("digest-used"), put("digest-unused")
		require.NoError(t, s.keep(ctx, unused, "name-of-unused", "digest-unused"))
		for range 8 {
			require.NoError(t, s.keep(ctx, used, "name-of-used", "digest-used"))
			time.Sleep(25 * time.Hour)
		}
		inProgress := &chunkWriter{ctx: ctx, shelf: s, file: &nodev1.ImageFile{MadeS: time.Now().Unix()}}
		_, err = inProgress.Write(content[:chunkBytes])
		require.NoError(t, err)

		require.NoError(t, s.sweep(ctx))
		left, err := os.ReadDir(dir)
		require.NoError(t, err)
		var names []string
		for _, entry := range left {
			names = append(names, entry.Name())
		}
		require.ElementsMatch(t, []string{
			"results", recordPrefix + "digest-used", recordPrefix + "name-of-used", chunksOf(used.File) + "0", chunksOf(used.File) + "1", chunksOf(inProgress.file) + "0",
		}, names)
		tail, err := s.readFrom(ctx, used.File, chunkBytes+3)
		require.NoError(t, err)
		require.Equal(t, content[chunkBytes+3:], tail)
	})
}

// A busyStore refuses the first write of each chunk, and a second write of any other name.
type busyStore struct {
	store.Store
	writes map[string]int
}

func (s busyStore) Put(ctx context.Context, folder, name string, data []byte) error {
	s.writes[name]++
	if strings.HasPrefix(name, chunkPrefix) == (s.writes[name] == 1) {
		return errors.New("slow down")
	}
	return s.Store.Put(ctx, folder, name, data)
}

func TestAStoreThatAsksToSlowDownFailsNoImage(t *testing.T) {
	objects, err := store.Open(t.TempDir())
	require.NoError(t, err)
	s := newShelf(busyStore{objects, map[string]int{}}, func() (string, error) { return ".", nil })
	for _, record := range []string{"first", "second"} {
		image, err := s.lookUp(t.Context(), record)
		require.NoError(t, err)
		require.Nil(t, image)
		require.NoError(t, s.put(t.Context(), record, &nodev1.Image{}, images.Sum{}, strings.NewReader("content"), io.Discard))
	}
}

// pieces are written one at a time.
type pieces [][]byte

func (p pieces) WriteTo(w io.Writer) (int64, error) {
	for _, piece := range p {
		if _, err := w.Write(piece); err != nil {
			return 0, err
		}
	}
	return 0, nil
}

// The listing of a large directory is one write.
func TestAnImageIsStoredWhateverTheSizesOfItsWrites(t *testing.T) {
	objects, err := store.Open(t.TempDir())
	require.NoError(t, err)
	s, image := newShelf(objects, func() (string, error) { return ".", nil }), &nodev1.Image{}
	content := make([]byte, 3*chunkBytes+100)
	rand.Read(content)
	require.NoError(t, s.put(t.Context(), "any", image, images.Sum{}, pieces{content[:7], content[7 : 2*chunkBytes+50], content[2*chunkBytes+50:]}, io.Discard))
	var stored []byte
	for len(stored) < len(content) {
		chunk, err := s.readFrom(t.Context(), image.File, uint64(len(stored)))
		require.NoError(t, err)
		stored = append(stored, chunk...)
	}
	require.True(t, bytes.Equal(content, stored))
}
