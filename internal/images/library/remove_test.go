package library

import (
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestRemovingATagLeavesADigestThatWasPulledByItself(t *testing.T) {
	s := newSite(t)
	l, digest := s.newLibrary(), s.push("any")
	byDigest := &nodev1.PrepareImageRequest{Image: s.registry.Host + "/task@" + digest, Recheck: true}
	require.NotNil(t, s.pull(l).Image)
	require.NotNil(t, s.settle(l, byDigest).Image)
	require.NoError(t, l.Remove(t.Context(), &apiv1.RemoveImageRequest{Image: s.tag}))

	s.registry.Close()
	require.Equal(t, digest, s.settle(s.newLibrary(), byDigest).Image.GetDigest())
	require.Nil(t, s.pull(s.newLibrary()).Image)
}

func TestALateCopyOfARemovalUndoesNoLaterPull(t *testing.T) {
	s := newSite(t)
	l, digest := s.newLibrary(), s.push("any")
	refused, done := &apiv1.RemoveImageRequest{Image: s.tag, Key: "1"}, &apiv1.RemoveImageRequest{Image: s.tag, Key: "2"}
	require.ErrorContains(t, l.Remove(t.Context(), refused), "has not been pulled")
	s.pull(l)
	require.NoError(t, l.Remove(t.Context(), done))
	s.pull(l)

	require.ErrorContains(t, s.newLibrary().Remove(t.Context(), refused), "has not been pulled")
	require.NoError(t, s.newLibrary().Remove(t.Context(), done))
	s.registry.Close()
	require.Equal(t, digest, s.pull(s.newLibrary()).Image.GetDigest())
}

const tagRoot = "built-tag"

// setTag removes the tag if the image is nil.
func setTag(t *testing.T, s *shelf, image *nodev1.Image, key string) {
	_, err := (&Library{ctx: t.Context(), shelf: s}).BuildStep(t.Context(), &nodev1.BuildStepRequest{Root: tagRoot, Replace: true, Parent: image, Key: key})
	require.NoError(t, err)
}

func findTag(t *testing.T, s *shelf) *nodev1.Image {
	found, err := (&Library{shelf: s}).BuildStep(t.Context(), &nodev1.BuildStepRequest{Root: tagRoot, IsNamed: true})
	require.NoError(t, err)
	return found.Image
}

func imageFor(user string) *nodev1.Image {
	return &nodev1.Image{File: imageOf().File, Config: &apiv1.ImageConfig{User: user}}
}

func TestALateCopyOfARemovalOrAMoveUndoesNoLaterBuild(t *testing.T) {
	s := shelfOn(&sync.Map{}, sound)
	for key, earlier := range map[string]*nodev1.Image{"removal": nil, "move": imageFor("earlier")} {
		setTag(t, s, earlier, key)
		setTag(t, s, imageFor("later"), "after the "+key)
		setTag(t, s, earlier, key)
		require.Equal(t, "later", findTag(t, s).GetConfig().GetUser())
	}
}

func TestALookUpThatRenewsATagUndoesNoChangeToIt(t *testing.T) {
	for _, next := range []*nodev1.Image{nil, imageFor("new")} {
		synctest.Test(t, func(t *testing.T) {
			objects := &sync.Map{}
			other := shelfOn(objects, sound)
			setTag(t, other, imageFor("old"), "")
			time.Sleep(2 * touchEvery)
			var change sync.Once
			findTag(t, shelfOn(objects, func(call, _ string) error {
				if call == "put" {
					change.Do(func() { setTag(t, other, next, "") })
				}
				return nil
			}))
			require.Equal(t, next.GetConfig().GetUser(), findTag(t, other).GetConfig().GetUser())
		})
	}
}

func TestARemovalFromAFullStoreSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := &sync.Map{}
		setTag(t, shelfOn(objects, sound), imageFor("any"), "build")
		full := shelfOn(objects, func(call, _ string) error {
			if call == "put" {
				return syscall.ENOSPC
			}
			return nil
		})
		setTag(t, full, nil, "removal")
		require.Nil(t, findTag(t, full))
	})
}

func TestALateCopyOfARemovalFromAFullStoreUndoesNoLaterBuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		s := shelfOn(&sync.Map{}, func(call, _ string) error {
			if call == "put" && isFull.Load() {
				return syscall.ENOSPC
			}
			return nil
		})
		first := &Library{ctx: t.Context(), shelf: s}
		remove := func() {
			_, err := first.BuildStep(t.Context(), &nodev1.BuildStepRequest{Root: tagRoot, Replace: true, Key: "removal"})
			require.NoError(t, err)
		}
		isFull.Store(true)
		remove()
		time.Sleep(time.Hour)
		isFull.Store(false)
		setTag(t, s, imageFor("later"), "build")
		remove()
		require.NotNil(t, findTag(t, s), "through the same collector")
		time.Sleep(2 * recordPauses.Longest)
		setTag(t, s, nil, "removal")
		require.NotNil(t, findTag(t, s), "through another")
	})
}

func TestATagDoesNotGoBackWhileItsFirstCopyCannotBeRead(t *testing.T) {
	objects, object := &sync.Map{}, recordPrefix+rootPrefix+tagRoot
	setTag(t, shelfOn(objects, sound), imageFor("old"), "")
	late, _ := objects.Load(object + rootCopies[1])
	setTag(t, shelfOn(objects, sound), imageFor("new"), "")
	objects.Store(object+rootCopies[1], late)
	l := &Library{shelf: shelfOn(objects, func(_, name string) error {
		if name == object+rootCopies[0] {
			return syscall.EIO
		}
		return nil
	})}
	_, err := l.BuildStep(t.Context(), &nodev1.BuildStepRequest{Root: tagRoot, IsNamed: true})
	require.ErrorContains(t, err, syscall.EIO.Error())
}

func TestALateRemovalUndoesNoBuildThoughItsKeyDiedWithItsCollector(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := &sync.Map{}
		removal := &nodev1.BuildStepRequest{Root: tagRoot, Replace: true, Key: "removal", BeganUs: time.Now().UnixMicro()}
		remove := func(s *shelf) error {
			_, err := (&Library{ctx: t.Context(), shelf: s}).BuildStep(t.Context(), removal)
			return err
		}
		require.NoError(t, remove(shelfOn(objects, func(call, _ string) error {
			if call == "put" {
				return syscall.ENOSPC
			}
			return nil
		})))
		next := shelfOn(objects, sound)
		setTag(t, next, imageFor("later"), "build")
		err := remove(next)
		require.NotNil(t, findTag(t, next))

		removal.BeganUs = apiv1.ErrorOf(err).GetSchedulerTimeUs()
		require.NoError(t, remove(next), "a caller that is still there dates it again")
		require.Nil(t, findTag(t, next))
	})
}

func TestARemovalFromBeforeAPullLeavesIt(t *testing.T) {
	s := newSite(t)
	l, digest := s.newLibrary(), s.push("any")
	s.pull(l)
	err := l.Remove(t.Context(), &apiv1.RemoveImageRequest{Image: s.tag, Key: "1", BeganUs: time.Now().Add(-time.Hour).UnixMicro()})
	require.Equal(t, apiv1.Error_conflict, apiv1.ErrorOf(err).GetCode())
	s.registry.Close()
	require.Equal(t, digest, s.pull(s.newLibrary()).Image.GetDigest())
}
