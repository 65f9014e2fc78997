package collector

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// copyStore returns a store that has the cell's ID, and none of what is written from now on.
func (c *cell) copyStore(t *testing.T) (objects store.Store, id string) {
	objects, folder := otherStore(t)
	id = filepath.Join(folder, idPrefix+c.id())
	require.NoError(t, os.WriteFile(id, []byte(idText), 0o600))
	return objects, id
}

func TestAnOldCopyOfTheStoreLosesNothingUntilAnOperatorSaysSo(t *testing.T) {
	c := newCell(t)
	require.NoError(t, c.start(t).await(true).ship("a"))
	objects, id := c.copyStore(t)
	astray := c.startOn(t, objects).await(true)
	require.NoError(t, astray.ship("later"))
	_, err := astray.Read(t.Context(), c.committed()[0])
	require.ErrorContains(t, err, "old copy")

	require.NoError(t, os.Truncate(id, 0))
	require.Eventually(t, func() bool {
		resp, err := astray.Read(t.Context(), c.committed()[0])
		return err == nil && len(resp.Data) == 0
	}, patience, poll)
}

func TestAMarkIsSweptEvenIfItsSegmentHasGone(t *testing.T) {
	id := &nodev1.Segment{BornMs: 1, Nonce: 2, Folder: 3}
	c := newCell(t)
	require.NoError(t, c.start(t).await(true).ship("a"))
	require.NoError(t, c.objects.Put(t.Context(), "cell-0", markOf(segment.Name(id)), nil))
	c.windowShut.Store(true)
	marks := func() []string {
		paths, _ := filepath.Glob(filepath.Join(c.dir, "cell-0", "*."+markSuffix))
		return paths
	}
	require.Eventually(t, func() bool { return len(marks()) == 1 }, patience, poll)
	require.Equal(t, markOf(c.stored()[0]), marks()[0])
}

// A balancer sends each call to the next of two stores.
type balancer struct {
	store.Store
	other store.Store
	calls atomic.Int32
}

func (b *balancer) next() store.Store {
	if b.calls.Add(1)%2 == 0 {
		return b.other
	}
	return b.Store
}

func (b *balancer) Put(ctx context.Context, folder, name string, data []byte) error {
	return b.next().Put(ctx, folder, name, data)
}

func (b *balancer) Get(ctx context.Context, folder, name string, offset int64, into []byte) error {
	return b.next().Get(ctx, folder, name, offset, into)
}

func (b *balancer) Find(ctx context.Context, folder, prefix string) ([]string, error) {
	return b.next().Find(ctx, folder, prefix)
}

func (b *balancer) Mark(ctx context.Context, folder, mark, anchor string, marked []string) error {
	return b.next().Mark(ctx, folder, mark, anchor, marked)
}

// A routerByName sends the calls for objects of one kind to a second store.
type routerByName struct {
	store.Store
	other  store.Store
	suffix string
}

func (r routerByName) to(name string) store.Store {
	if strings.HasSuffix(name, r.suffix) {
		return r.other
	}
	return r.Store
}

func (r routerByName) Put(ctx context.Context, folder, name string, data []byte) error {
	return r.to(name).Put(ctx, folder, name, data)
}

func (r routerByName) Get(ctx context.Context, folder, name string, offset int64, into []byte) error {
	return r.to(name).Get(ctx, folder, name, offset, into)
}

type cannotCopy struct{ store.Store }

func (cannotCopy) Mark(context.Context, string, string, string, []string) error {
	return errors.ErrUnsupported
}

func TestASegmentIsConfirmedOnlyInTheCellsStore(t *testing.T) {
	c := newCell(t)
	c.start(t).await(true).kill()
	other, _ := otherStore(t)
	for suffix, id := range map[string]*nodev1.Segment{".segment": {Nonce: 1}, ".piece-1": {Nonce: 2}, ".index": {Nonce: 3, Index: true}, ".notes": {Nonce: 4, Notes: true}} {
		router := routerByName{c.objects, other, suffix}
		for _, objects := range []store.Store{router, cannotCopy{router}} {
			writer := readerOf(t, objects)
			writer.latest.CellId = c.id()
			require.ErrorIs(t, writer.putSegment(t.Context(), id, make([]byte, 2*pieceBytes), true), store.ErrApart, suffix)
		}
	}
}

func TestABalancerBetweenTwoStoresMakesNothingReadAsLost(t *testing.T) {
	c := newCell(t)
	require.NoError(t, c.start(t).await(true).ship("a"))
	empty, _ := otherStore(t)
	old, _ := c.copyStore(t)
	for _, other := range []store.Store{empty, old} {
		b, extent := &balancer{Store: c.objects, other: other}, c.committed()[0]
		reader := readerOf(t, b)
		reader.latest.CellId = c.id()
		for i := range int32(8) {
			b.calls.Store(i)
			resp, err := reader.Read(t.Context(), extent)
			require.True(t, err != nil || len(resp.Data) == int(extent.Length))
		}
	}
}

func TestABalancerThatAlternatesWithAnEmptyStoreGetsNoSegment(t *testing.T) {
	c := newCell(t)
	c.start(t).await(true).kill()
	empty, _ := otherStore(t)
	for i := range int32(2) {
		b := &balancer{Store: c.objects, other: empty}
		b.calls.Store(i)
		writer := readerOf(t, b)
		writer.latest.CellId = c.id()
		require.Error(t, writer.putSegment(t.Context(), &nodev1.Segment{Nonce: uint64(i)}, []byte("x"), false))
	}
}

// A strayingStore sends some of the calls for segments to a second store, at random. It keeps only which store has each.
type strayingStore struct {
	store.Store
	mu     sync.Mutex
	random *rand.Rand
	strays bool
	isIn   map[string]int
}

// next returns 1 for the second store. The caller holds mu.
func (s *strayingStore) next() int {
	if s.strays && s.random.IntN(5) == 0 {
		return 1
	}
	return 0
}

func (s *strayingStore) Put(_ context.Context, _, name string, _ []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isIn[name] = s.next()
	return nil
}

func (s *strayingStore) Get(_ context.Context, _, name string, _ int64, _ []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !strings.HasPrefix(name, idPrefix) && s.next() != s.isIn[name] {
		return store.Short(0)
	}
	return nil
}

func (s *strayingStore) Find(_ context.Context, _, prefix string) (names []string, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	asked := s.next()
	for name, in := range s.isIn {
		if in == asked && strings.HasPrefix(name, prefix) {
			names = append(names, name)
		}
	}
	return names, nil
}

func TestABalancerThatHasShownItselfGetsNoSegmentConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &strayingStore{random: rand.New(rand.NewPCG(1, 1)), strays: true, isIn: map[string]int{}}
		writer, shown := readerOf(t, cannotCopy{s}), false
		for nonce := range uint64(500) {
			id := &nodev1.Segment{Nonce: nonce}
			err := writer.putSegment(t.Context(), id, []byte("x"), false)
			require.False(t, shown && err == nil && s.isIn[segment.Name(id)] == 1, "segment %d is in the second store", nonce)
			shown = shown || err != nil
		}
		require.True(t, shown)
		s.strays = false
		require.NoError(t, writer.putSegment(t.Context(), &nodev1.Segment{}, []byte("x"), false))
	})
}
