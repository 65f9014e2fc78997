package store_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/lab/seaweed"
	"github.com/swarmbox/swarmbox/internal/store"
)

func open(t *testing.T, location string) store.Store {
	s, err := store.Open(location)
	require.NoError(t, err)
	return s
}

func list(t *testing.T, s store.Store, folder string) (all []string) {
	require.NoError(t, s.List(t.Context(), folder, func(names []string) error {
		all = append(all, names...)
		return nil
	}))
	return all
}

// testContract is what a collector relies on, whichever the store.
func testContract(t *testing.T, s store.Store) {
	ctx := t.Context()
	data := make([]byte, 9<<20)
	rand.Read(data)
	require.NoError(t, s.MakeFolder(ctx, "a"))
	require.NoError(t, s.MakeFolder(ctx, "a"))
	var notes atomic.Int32
	noted := progress.Listen(ctx, func() { notes.Add(1) })
	require.NoError(t, s.Put(noted, "a", "large", data))
	require.Greater(t, notes.Swap(0), int32(8), "a write shows that it is moving")
	require.NoError(t, s.Get(noted, "a", "large", 0, make([]byte, len(data))))
	require.Greater(t, notes.Load(), int32(1), "so does a read")
	for _, r := range [][2]int{{0, 1}, {0, len(data)}, {4<<20 - 5, 4<<20 + 5}, {len(data) - 1, len(data)}} {
		got := make([]byte, r[1]-r[0])
		require.NoError(t, s.Get(ctx, "a", "large", int64(r[0]), got))
		require.True(t, bytes.Equal(data[r[0]:r[1]], got), "range %v", r)
	}
	require.Error(t, s.Get(ctx, "a", "large", int64(len(data)-1), make([]byte, 2)), "past the end")
	require.Error(t, s.Get(ctx, "a", "missing", 0, make([]byte, 1)))
	got := make([]byte, 10)
	require.Equal(t, store.Short(3), s.Get(ctx, "a", "large", int64(len(data)-3), got))
	require.Equal(t, data[len(data)-3:], got[:3])
	require.Equal(t, store.Short(0), s.Get(ctx, "a", "large", int64(len(data)), got))
	require.Equal(t, store.Short(0), s.Get(ctx, "a", "large", int64(len(data)+100), got))
	require.Equal(t, store.Short(0), s.Get(ctx, "a", "missing", 5, got))

	// More than a page, in a folder whose name starts with the other's.
	require.NoError(t, s.MakeFolder(ctx, "ab"))
	var names []string
	var puts errgroup.Group
	puts.SetLimit(32)
	for i := range 1100 {
		name := fmt.Sprint("small-", i)
		names = append(names, name)
		puts.Go(func() error { return s.Put(ctx, "ab", name, []byte(name)) })
	}
	require.NoError(t, puts.Wait())
	require.ElementsMatch(t, names, list(t, s, "ab"))
	require.Equal(t, []string{"large"}, list(t, s, "a"))
	for where, want := range map[[2]string][]string{{"ab", "small-999"}: {"small-999"}, {"a", "la"}: {"large"}, {"a", "b"}: nil, {"missing", ""}: nil} {
		found, err := s.Find(ctx, where[0], where[1])
		require.NoError(t, err)
		require.ElementsMatch(t, want, found, where)
	}

	require.ErrorIs(t, s.Mark(ctx, "ab", "x.mark", "missing", nil), store.ErrApart)
	require.Equal(t, store.Short(0), s.Get(ctx, "ab", "x.mark", 0, got))
	require.ErrorIs(t, s.Mark(ctx, "ab", "x.mark", "small-1", []string{"x.data"}), store.ErrApart)
	require.NoError(t, s.Put(ctx, "ab", "x.data", []byte("x")))
	require.NoError(t, s.Mark(ctx, "ab", "x.mark", "small-1", []string{"x.data"}))
	require.NoError(t, s.Delete(ctx, "ab", "small-1"))
	require.NoError(t, s.Get(ctx, "ab", "x.mark", 0, got[:1]))

	require.NoError(t, s.PutIfAbsent(ctx, "a", "once", []byte("1")))
	require.NoError(t, s.PutIfAbsent(ctx, "a", "once", []byte("2")))
	require.NoError(t, s.Get(ctx, "a", "once", 0, got[:1]))
	require.Equal(t, "1", string(got[:1]))
	require.NoError(t, s.Delete(ctx, "a", "once"))

	require.NoError(t, s.Delete(ctx, "a", "large"))
	require.NoError(t, s.Delete(ctx, "a", "large"))
	require.Empty(t, list(t, s, "a"))
}

func TestDirectory(t *testing.T) {
	testContract(t, open(t, filepath.Join(t.TempDir(), "new", "store")))
}

func TestVanishedDirectoryFailsUntilItIsBack(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "store")
	s := open(t, "file://"+dir)
	require.NoError(t, s.MakeFolder(t.Context(), "a"))
	require.NoError(t, os.Rename(dir, dir+".away"))
	require.Error(t, s.Put(t.Context(), "a", "x", []byte("x")))
	require.NoDirExists(t, dir)
	require.NoError(t, os.Rename(dir+".away", dir))
	require.NoError(t, s.Put(t.Context(), "a", "x", []byte("x")))
}

func TestADirectoryKeepsTheOldObjectUntilTheNewIsWhole(t *testing.T) {
	s := open(t, t.TempDir())
	require.NoError(t, s.Put(t.Context(), ".", "x", []byte("old")))
	isOld := func() {
		got := make([]byte, 4)
		require.Equal(t, store.Short(3), s.Get(t.Context(), ".", "x", 0, got))
		require.Equal(t, "old", string(got[:3]))
		require.Equal(t, []string{"x"}, list(t, s, "."))
	}
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	require.Error(t, s.Put(progress.Listen(ctx, func() { isOld(); giveUp() }), ".", "x", make([]byte, 1<<20)))
	isOld()
}

func TestADirectoryFreesWhatADeadWriterLeft(t *testing.T) {
	dir := t.TempDir()
	left := filepath.Join(dir, ".put-X")
	require.NoError(t, os.WriteFile(left, nil, 0o600))
	require.NoError(t, os.Chtimes(left, time.Time{}, time.Now().Add(-2*time.Hour)))
	require.Empty(t, list(t, open(t, dir), "."))
	require.NoFileExists(t, left)
}

func TestS3(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "tester")
	t.Setenv("AWS_SECRET_ACCESS_KEY", rand.Text())
	binary, err := seaweed.Build()
	require.NoError(t, err)
	server := &seaweed.Server{Binary: binary, Dir: t.TempDir()}
	require.NoError(t, server.Start(t.Context()))
	t.Cleanup(server.Kill)
	s := open(t, server.URL())

	t.Run("contract", func(t *testing.T) { testContract(t, s) })
	t.Run("wrong secret", func(t *testing.T) {
		t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
		require.Error(t, open(t, server.URL()).Put(t.Context(), "c", "x", []byte("x")))
	})
	t.Run("hung", func(t *testing.T) {
		require.NoError(t, server.Pause())
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, s.Put(ctx, "c", "x", make([]byte, 1<<20)), context.DeadlineExceeded)
		require.NoError(t, server.Resume())
	})
	t.Run("killed", func(t *testing.T) {
		require.NoError(t, s.Put(t.Context(), "c", "kept", []byte("kept")))
		server.Kill()
		require.Error(t, s.Put(t.Context(), "c", "x", []byte("x")))
		require.NoError(t, server.Start(t.Context()))
		got := make([]byte, 4)
		require.NoError(t, s.Get(t.Context(), "c", "kept", 0, got))
		require.Equal(t, "kept", string(got))
	})
}

func TestBadLocations(t *testing.T) {
	for _, location := range []string{
		"", "gs://bucket", "s3://", "file://host/dir", "s3://bucket?endpoint=host:1",
		"s3://bucket?colour=red", "s3://key:secret@bucket", "s3://%",
	} {
		_, err := store.Open(location)
		require.Error(t, err, location)
		require.NotContains(t, err.Error(), "secret")
	}
}
