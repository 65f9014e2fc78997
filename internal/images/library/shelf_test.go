package library

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A memoryStore is one collector's view of some objects. Each call fails if before does.
type memoryStore struct {
	store.Store
	objects *sync.Map
	before  func(call, name string) error
}

func (s memoryStore) Put(_ context.Context, _, name string, data []byte) error {
	err := s.before("put", name)
	if err == nil {
		s.objects.Store(name, data)
	}
	return err
}

func (s memoryStore) PutIfAbsent(_ context.Context, _, name string, data []byte) error {
	err := s.before("put", name)
	if err == nil {
		s.objects.LoadOrStore(name, data)
	}
	return err
}

func (s memoryStore) Get(_ context.Context, _, name string, offset int64, into []byte) error {
	if err := s.before("get", name); err != nil {
		return err
	}
	found, _ := s.objects.Load(name)
	data, _ := found.([]byte)
	if n := copy(into, data[min(int(offset), len(data)):]); n < len(into) {
		return store.Short(n)
	}
	return nil
}

func (s memoryStore) Delete(_ context.Context, _, name string) error {
	err := s.before("delete", name)
	if err == nil {
		s.objects.Delete(name)
	}
	return err
}

func (s memoryStore) Find(_ context.Context, _, prefix string) (names []string, err error) {
	err = s.before("find", prefix)
	for name := range s.objects.Range {
		if strings.HasPrefix(name.(string), prefix) {
			names = append(names, name.(string))
		}
	}
	return names, err
}

func shelfOn(objects *sync.Map, before func(call, name string) error) *shelf {
	return newShelf(memoryStore{objects: objects, before: before}, func() (string, error) { return ".", nil })
}

func sound(string, string) error { return nil }

type testLayer struct {
	*nodev1.ImageLayer
	file []byte
}

func newLayer(t *testing.T, size int) testLayer {
	var file bytes.Buffer
	w, chunk := images.Writer{To: &file, Plain: true}, make([]byte, min(size, images.ChunkBytes))
	for at := 0; at < size; at += len(chunk) {
		rand.Read(chunk)
		require.NoError(t, w.Add(int64(at), chunk))
	}
	layer, err := w.CloseLayer(nil)
	require.NoError(t, err)
	return testLayer{layer, file.Bytes()}
}

func (l testLayer) put(t *testing.T, s *shelf) error {
	return s.putLayer(t.Context(), l.ImageLayer, bytes.NewReader(l.file))
}

func (l testLayer) check(t *testing.T, s *shelf) error {
	return images.Check(storedLayer{t.Context(), s, l.ImageLayer}, l.ImageLayer)
}

func imageOf(layers ...testLayer) *nodev1.Image {
	manifest := &nodev1.ImageManifest{}
	for _, layer := range layers {
		manifest.Layers = append(manifest.Layers, layer.ImageLayer)
	}
	return &nodev1.Image{File: images.FileOf(manifest)}
}

func keepRoot(t *testing.T, s *shelf, root string, image *nodev1.Image, keep time.Duration) {
	resp, err := (&Library{shelf: s}).KeepImage(t.Context(), &nodev1.KeepImageRequest{Root: root, Image: image, UntilS: time.Now().Add(keep).Unix()})
	require.NoError(t, err)
	require.Empty(t, resp.Missing)
}

func TestASweepDeletesOnlyWhatNothingNamesOrUses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, s := t.Context(), shelfOn(&sync.Map{}, sound)
		put := func() testLayer {
			layer := newLayer(t, 100)
			require.NoError(t, layer.put(t, s))
			return layer
		}
		base, named, unused, snapshot, underSnapshot, running := put(), put(), put(), put(), put(), put()
		require.NoError(t, s.keep(ctx, imageOf(base, unused, underSnapshot, running), listed{record: "name-of-unused"}))
		keepRoot(t, s, "snapshot", imageOf(underSnapshot, snapshot), 30*24*time.Hour)
		w := &sweeper{shelf: s}
		for range 8 * 24 {
			require.NoError(t, s.keep(ctx, imageOf(base, named), listed{record: "name-of-used"}))
			require.NoError(t, s.hold(ctx, []*nodev1.ImageLayer{running.ImageLayer}))
			require.NoError(t, w.sweep(ctx))
			time.Sleep(sweepEvery)
		}
		for i, layer := range []testLayer{base, named, snapshot, underSnapshot, running} {
			require.NoError(t, layer.check(t, s), i)
		}
		require.Error(t, unused.check(t, s))

		for range 5 {
			time.Sleep(30 * 24 * time.Hour)
			require.NoError(t, w.sweep(ctx))
		}
		left, _ := s.find(ctx, "")
		require.Empty(t, left)
	})
}

// Before each call of a sweep in turn, another collector takes up the layer that it is about to delete. The sweeper may die there.
func TestASweepNeverTakesALayerThatHasJustBeenTakenUp(t *testing.T) {
	for step := range int32(2 * 12) {
		synctest.Test(t, func(t *testing.T) {
			objects, layer, dies := &sync.Map{}, newLayer(t, partBytes), step%2 == 1
			other := shelfOn(objects, sound)
			require.NoError(t, layer.put(t, other))
			time.Sleep(holdFor + time.Second)

			var callsLeft atomic.Int32
			callsLeft.Store(1 << 30)
			taken := errDoomed
			w := &sweeper{shelf: shelfOn(objects, func(string, string) error {
				left := callsLeft.Add(-1)
				if left == -1 {
					taken = layer.put(t, other)
				}
				if left < 0 && dies {
					return errors.New("dead")
				}
				return nil
			})}
			require.NoError(t, w.sweep(t.Context()))
			time.Sleep(sweepGrace)
			callsLeft.Store(step / 2)
			_ = w.sweep(t.Context())
			require.True(t, step/2 < 11 || callsLeft.Load() >= 0, "the steps no longer cover a sweep")
			if taken != nil {
				require.Equal(t, errDoomed, taken)
				time.Sleep(doomLasts)
				require.NoError(t, layer.put(t, other))
			}
			require.NoError(t, layer.check(t, other), "at step %d", step)
		})
	}
}

func TestAStoreThatAsksToSlowDownFailsNoLayer(t *testing.T) {
	var tried, written sync.Map
	objects := &sync.Map{}
	s := shelfOn(objects, func(call, name string) error { // it refuses the first write of each part, and a second of anything
		if call != "put" {
			return nil
		}
		if _, again := tried.Swap(name, true); !again && strings.HasPrefix(name, layerPrefix) {
			return errors.New("slow down")
		}
		if _, again := written.Swap(name, true); again {
			return fmt.Errorf("%s has been written already", name)
		}
		return nil
	})
	layer := newLayer(t, 3*partBytes)
	for _, record := range []string{"first", "second"} {
		image, err := s.lookUp(t.Context(), record)
		require.NoError(t, err)
		require.Nil(t, image)
		require.NoError(t, layer.put(t, s))
		stored := make([]byte, len(layer.file)-7)
		_, err = storedLayer{t.Context(), s, layer.ImageLayer}.ReadAt(stored, 7)
		require.NoError(t, err)
		require.True(t, slices.Equal(layer.file[7:], stored))

		objects.Store(partAt(layer.ImageLayer, 0), make([]byte, partBytes)) // which the next round repairs
		written.Delete(partAt(layer.ImageLayer, 0))
	}
}

func TestASweepNeverTakesTheLayersOfANameThatIsUsedAfterItsMarking(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects, layer := &sync.Map{}, newLayer(t, 100)
		other := shelfOn(objects, sound)
		use := func() error { return other.keep(t.Context(), imageOf(layer), listed{record: "name"}) }
		require.NoError(t, errors.Join(layer.put(t, other), use()))
		time.Sleep(keepFor + time.Second)
		reads := 0
		w := &sweeper{shelf: shelfOn(objects, func(_, name string) error {
			if name == recordPrefix+"name" {
				if reads++; reads == 3 { // each sweep has marked
					return use()
				}
			}
			return nil
		})}
		require.NoError(t, w.sweep(t.Context()))
		time.Sleep(sweepGrace)
		require.NoError(t, w.sweep(t.Context()))
		require.NoError(t, layer.check(t, other))
	})
}
