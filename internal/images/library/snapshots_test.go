package library

import (
	"context"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/store"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestASnapshotIsLostOrDeletedThoughThatOutlastsEveryCall(t *testing.T) {
	for _, remove := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const roundTrip = time.Second
			l := &Library{shelf: shelfOn(&sync.Map{}, func(string, string) error { time.Sleep(roundTrip); return nil })}
			req := &nodev1.FindSnapshotRequest{Name: sandbox.ExitSnapshotName(sandbox.ID{Incarnation: 1, Seq: 1}), Abandoned: true, Remove: remove}
			if remove {
				keepRoot(t, l.shelf, sandbox.SnapshotRoot(req.Name), imageOf(), time.Hour)
			}
			ask := func() (*nodev1.FoundSnapshot, error) {
				ctx, cancel := context.WithTimeout(t.Context(), 3*roundTrip/2) // enough to begin a look-up's reads
				defer cancel()
				return l.FindSnapshot(ctx, req)
			}
			_, _ = ask()
			found, err := ask()
			require.NoError(t, err)
			require.Equal(t, apiv1.Snapshot_lost, found.State)
		})
	}
}

var testSnapshot = sandbox.ExitSnapshotName(sandbox.ID{Incarnation: 1, Seq: 1})

func findAbandoned(t *testing.T, s *shelf) (apiv1.Snapshot_State, error) {
	found, err := (&Library{shelf: s}).FindSnapshot(t.Context(), &nodev1.FindSnapshotRequest{Name: testSnapshot, Abandoned: true})
	return found.GetState(), err
}

func TestASnapshotIsFoundThoughItsFirstRecordCannotBeRead(t *testing.T) {
	objects, root := &sync.Map{}, sandbox.SnapshotRoot(testSnapshot)
	keepRoot(t, shelfOn(objects, sound), root, imageOf(), keepFor)
	s := shelfOn(objects, func(_, name string) error {
		if name == recordPrefix+rootPrefix+root+rootCopies[0] {
			return syscall.EIO
		}
		return nil
	})
	state, err := findAbandoned(t, s)
	require.NoError(t, err)
	require.Equal(t, apiv1.Snapshot_stored, state)

	objects.Delete(recordPrefix + rootPrefix + root + rootCopies[1])
	_, err = findAbandoned(t, s)
	require.ErrorContains(t, err, syscall.EIO.Error(), "the first may yet be read")
}

func TestSweepsLeaveASnapshotThatWasCalledLostInAnUnfinishedCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, root := newSweptStore(t, sound), sandbox.SnapshotRoot(testSnapshot)
		requireState := func(want apiv1.Snapshot_State) {
			t.Helper()
			state, err := findAbandoned(t, s.shelf)
			require.NoError(t, err)
			require.Equal(t, want, state)
		}
		lookUpWithout := func(record string, want apiv1.Snapshot_State) {
			for _, suffix := range rootCopies {
				if data, found := s.objects.LoadAndDelete(recordPrefix + record + suffix); found {
					defer s.objects.Store(recordPrefix+record+suffix, data)
				}
			}
			requireState(want)
		}
		layer := s.newLayer()
		keepRoot(t, s.shelf, root, imageOf(layer), 2*tombstoneLasts)
		lookUpWithout(rootPrefix+root, apiv1.Snapshot_lost)
		time.Sleep(lostKeptFor - time.Hour)
		requireState(apiv1.Snapshot_lost)
		lookUpWithout(tombstonePrefix+root, apiv1.Snapshot_stored)

		time.Sleep(freedWithin)
		require.False(t, s.has(layer))
	})
}

// An unconditionalStore takes a conditional write as a plain one.
type unconditionalStore struct{ store.Store }

func (s unconditionalStore) PutIfAbsent(ctx context.Context, folder, name string, data []byte) error {
	return s.Put(ctx, folder, name, data)
}

func TestAWriteThatTheStoreHoldsUpChangesNoSnapshotsState(t *testing.T) {
	for held, want := range map[string]apiv1.Snapshot_State{doubtPrefix: apiv1.Snapshot_stored, fatePrefix: apiv1.Snapshot_stored, tombstonePrefix: apiv1.Snapshot_lost} {
		for _, conditional := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				objects := &sync.Map{}
				s := shelfOn(objects, sound)
				slow := shelfOn(objects, func(call, name string) error {
					if call == "put" && strings.HasPrefix(name, recordPrefix+held) {
						time.Sleep(2 * doubtLasts)
					}
					return nil
				})
				if !conditional {
					s.store, slow.store = unconditionalStore{s.store}, unconditionalStore{slow.store}
				}
				var burial sync.WaitGroup
				burial.Go(func() { _, _ = findAbandoned(t, slow) })
				synctest.Wait()
				keepRoot(t, s, sandbox.SnapshotRoot(testSnapshot), imageOf(), keepFor)
				time.Sleep(doubtLasts + time.Second)
				for range 2 {
					state, err := findAbandoned(t, s)
					require.NoError(t, err, held)
					require.Equal(t, want, state, held)
					burial.Wait()
				}
			})
		}
	}
}

// The burial's claim lands between a reader's look at the fate and its own claim.
func TestOnlyTheFirstClaimOfASnapshotsFateHolds(t *testing.T) {
	objects, root := &sync.Map{}, sandbox.SnapshotRoot(testSnapshot)
	other := shelfOn(objects, sound)
	why, err := shelfOn(objects, func(call, _ string) (err error) {
		if call == "put" {
			_, err = other.claimFate(t.Context(), root, sandbox.Lost("with its worker"))
		}
		return err
	}).claimFate(t.Context(), root, nil)
	require.NoError(t, err)
	require.Equal(t, apiv1.Error_lost, why.GetCode())
}
