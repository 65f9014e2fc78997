package library

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A fillingStore can be given a limit on its bytes.
type fillingStore struct {
	memoryStore
	limit atomic.Int64
}

func (s *fillingStore) usedBytes() (sum int64) {
	for _, data := range s.objects.Range {
		sum += int64(len(data.([]byte)))
	}
	return sum
}

func (s *fillingStore) Put(ctx context.Context, folder, name string, data []byte) error {
	if limit := s.limit.Load(); limit > 0 && s.usedBytes()+int64(len(data)) > limit {
		return syscall.ENOSPC
	}
	return s.memoryStore.Put(ctx, folder, name, data)
}

// A sweptStore has two collectors that sweep it, on synctest's clock.
type sweptStore struct {
	fillingStore
	t     *testing.T
	shelf *shelf // one collector's
	stop  func()
}

func newSweptStore(t *testing.T, before func(call, name string) error) *sweptStore {
	s := &sweptStore{t: t, stop: func() {}, shelf: shelfOn(nil, sound)}
	s.memoryStore = memoryStore{objects: &sync.Map{}, before: before}
	s.restart()
	return s
}

// restart brings the collectors back at new addresses.
func (s *sweptStore) restart() {
	s.stop()
	ctx, stop := context.WithCancel(s.t.Context())
	s.stop = stop
	for range 2 {
		s.shelf = &shelf{store: &s.fillingStore, folder: s.shelf.folder, encoder: s.shelf.encoder, decoder: s.shelf.decoder}
		go s.shelf.sweepLoop(ctx, fmt.Sprint(rand.Uint64()), slog.New(slog.DiscardHandler))
	}
}

func (s *sweptStore) newLayer() testLayer {
	layer := newLayer(s.t, 100)
	require.NoError(s.t, layer.put(s.t, s.shelf))
	return layer
}

func (s *sweptStore) has(layer testLayer) bool {
	_, found := s.objects.Load(partAt(layer.ImageLayer, 0))
	return found
}

// use is a worker that has a sandbox in a layer for some time.
func (s *sweptStore) use(layer testLayer, lasts time.Duration) {
	for end := time.Now().Add(lasts); time.Now().Before(end); time.Sleep(5 * time.Minute) {
		_ = s.shelf.hold(s.t.Context(), []*nodev1.ImageLayer{layer.ImageLayer})
	}
}

// freedWithin has room for a hold, the grace, and the pauses between sweeps.
const freedWithin = 12 * time.Hour

func TestSweepsFreeWhatIsDeadAndNothingLiveWhileCollectorsRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, random := newSweptStore(t, sound), rand.New(rand.NewPCG(1, 1))
		type snapshot struct {
			layers []testLayer
			until  time.Time
		}
		var live []snapshot
		var all []testLayer
		neededUntil := map[*nodev1.ImageLayer]time.Time{}
		running, built := s.newLayer(), s.newLayer()
		setTag(t, s.shelf, imageOf(built), "")
		for turn := range 100 {
			live = slices.DeleteFunc(live, func(old snapshot) bool { return !time.Now().Before(old.until) })
			fork := snapshot{[]testLayer{s.newLayer()}, time.Now().Add(8 * time.Hour)}
			if all = append(all, fork.layers[0]); len(live) > 0 && random.IntN(2) == 0 {
				fork.layers = slices.Concat(live[random.IntN(len(live))].layers, fork.layers)
			}
			keepRoot(t, s.shelf, fmt.Sprint("snapshot", turn), imageOf(fork.layers...), time.Until(fork.until))
			live = append(live, fork)
			for _, layer := range fork.layers {
				neededUntil[layer.ImageLayer] = fork.until
			}
			s.use(running, 30*time.Minute)
			s.restart()
			require.True(t, s.has(running) && s.has(built))
			for i, layer := range all {
				if dead := time.Since(neededUntil[layer.ImageLayer]); dead < 0 || dead > freedWithin {
					require.Equal(t, dead < 0, s.has(layer), "layer %d at turn %d", i, turn)
				}
			}
		}
	})
}

func TestABuiltImageLastsForAsLongAsItIsUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSweptStore(t, sound)
		built := s.newLayer()
		setTag(t, s.shelf, imageOf(built), "key")
		for range 3 {
			time.Sleep(keepFor - touchEvery)
			require.True(t, findTag(t, s.shelf) != nil && s.has(built))
		}
		time.Sleep(keepFor + freedWithin)
		require.False(t, findTag(t, s.shelf) != nil || s.has(built))
		left, _ := s.shelf.find(t.Context(), recordPrefix)
		require.Empty(t, left)
	})
}

func TestAFullStoreFreesDeadLayersAndNoneThatItCouldNotHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSweptStore(t, sound)
		running, expiring := s.newLayer(), s.newLayer()
		keepRoot(t, s.shelf, "snapshot", imageOf(expiring), 7*time.Hour)
		s.use(running, 9*time.Hour)
		require.True(t, s.has(expiring))
		for range 24 * 12 {
			synctest.Wait()
			s.limit.Store(s.usedBytes()) // results take any room that comes free
			s.use(running, 5*time.Minute)
		}
		require.False(t, s.has(expiring))
		require.True(t, s.has(running))
	})
}

func TestALongOutageOfTheStoreCostsNoLayerThatIsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var down atomic.Bool
		s := newSweptStore(t, func(string, string) error {
			if down.Load() {
				return errors.New("down")
			}
			return nil
		})
		layer := s.newLayer()
		time.Sleep(holdFor + sweepGrace/2) // so it has seemed to be garbage
		s.use(layer, time.Minute)
		down.Store(true)
		s.use(layer, 2*freedWithin)
		down.Store(false)
		time.Sleep(2 * sweepEvery) // its worker is slow to get through
		require.True(t, s.has(layer))
	})
}

func TestOneObjectThatKeepsFailingStopsNoSweep(t *testing.T) {
	for _, failing := range []string{"get record-root-kept.a", "get record-name", "get record-hold-", "delete record-hold-", "get sweeper"} {
		synctest.Test(t, func(t *testing.T) {
			var broken atomic.Bool
			s := newSweptStore(t, func(call, name string) error {
				if broken.Load() && strings.HasPrefix(call+" "+name, failing) {
					return syscall.EIO
				}
				return nil
			})
			kept, pulled, dead := s.newLayer(), s.newLayer(), s.newLayer()
			keepRoot(t, s.shelf, "kept", imageOf(kept), keepFor)
			require.NoError(t, s.shelf.keep(t.Context(), imageOf(pulled), listed{record: "name"}, listed{record: "digest"}))
			broken.Store(true)
			time.Sleep(freedWithin)
			require.True(t, s.has(kept) && s.has(pulled) && !s.has(dead), failing)
		})
	}
}

func TestASnapshotWhoseRecordCannotBeReadKeepsItsLayers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var broken atomic.Bool
		s := newSweptStore(t, func(_, name string) error {
			if broken.Load() && strings.HasPrefix(name, recordPrefix+rootPrefix) {
				return syscall.EIO
			}
			return nil
		})
		kept := s.newLayer()
		keepRoot(t, s.shelf, "kept", imageOf(kept), keepFor)
		broken.Store(true)
		time.Sleep(2 * freedWithin)
		require.True(t, s.has(kept))
	})
}

func TestABuiltImageWhoseLastUseCannotBeReadKeepsItsLayers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var broken atomic.Bool
		s := newSweptStore(t, func(call, name string) error {
			if broken.Load() && call == "get" && name == recordPrefix+usePrefix+tagRoot+rootCopies[0] {
				return syscall.EIO
			}
			return nil
		})
		built := s.newLayer()
		setTag(t, s.shelf, imageOf(built), "key")
		for range 2 {
			time.Sleep(keepFor - touchEvery)
			require.NotNil(t, findTag(t, s.shelf))
		}
		broken.Store(true)
		dead := s.newLayer()
		time.Sleep(2 * freedWithin)
		require.True(t, s.has(built))
		require.False(t, s.has(dead))
	})
}

func TestASandboxThatStartsWhileTheStoreIsFullKeepsItsLayers(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newSweptStore(t, sound)
			layer := s.newLayer()
			keepRoot(t, s.shelf, "image", imageOf(layer), 24*time.Hour)
			time.Sleep(23 * time.Hour)
			if isRemoved {
				require.NoError(t, (&Library{shelf: s.shelf}).DropRoots(t.Context(), "image"))
			}
			for range 12 * 12 {
				synctest.Wait()
				s.limit.Store(s.usedBytes())
				s.use(layer, 5*time.Minute)
			}
			s.limit.Store(0)
			time.Sleep(2 * sweepEvery) // its worker is slow to get through
			require.True(t, s.has(layer), "removed: %v", isRemoved)
			time.Sleep(freedWithin)
			require.False(t, s.has(layer))
		})
	}
}

// Each deletion of the old record in turn is held up for all of the build.
func TestASweepLeavesATagThatIsBuiltAgainMeanwhile(t *testing.T) {
	for _, suffix := range rootCopies {
		synctest.Test(t, func(t *testing.T) {
			deleting := make(chan struct{})
			noteDeletion := sync.OnceFunc(func() { close(deleting) })
			s := newSweptStore(t, func(call, name string) error {
				if call == "delete" && strings.HasPrefix(name, recordPrefix+rootPrefix) {
					if strings.HasSuffix(name, suffix) {
						noteDeletion()
					}
					time.Sleep(2 * time.Second)
				}
				return nil
			})
			setTag(t, s.shelf, imageFor("old"), "")
			<-deleting
			setTag(t, s.shelf, imageFor("new"), "")
			time.Sleep(freedWithin)
			require.Equal(t, "new", findTag(t, s.shelf).GetConfig().GetUser(), suffix)
		})
	}
}
