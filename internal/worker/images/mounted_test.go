package images

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Its sandboxes may have read the wrong bytes, and the kernel may still have them in its cache.
func TestAMountedImageStaysDamagedThoughABackupIsCopiedOverIt(t *testing.T) {
	path, right, fetchedAt := filepath.Join(t.TempDir(), "image"), []byte("right"), time.Now().Add(-time.Hour)
	restore := func() {
		require.NoError(t, os.WriteFile(path, right, 0o600))
		require.NoError(t, os.Chtimes(path, fetchedAt, fetchedAt))
	}
	restore()
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	sum := sha256.Sum256(right)
	m, err := newMountedFile(file, &nodev1.ImageFile{Sha256: sum[:]})
	require.NoError(t, err)
	require.False(t, m.hasChanged())

	require.NoError(t, os.WriteFile(path, []byte("wrong"), 0o600))
	require.True(t, m.hasChanged())
	restore()
	require.True(t, m.hasChanged())
}

// mountedNote returns a file as it is once it has been fetched and mounted.
func mountedNote(t *testing.T) (*mountedFile, string) {
	path, fetchedAt := filepath.Join(t.TempDir(), "image"), time.Now().Add(-time.Hour)
	require.NoError(t, os.WriteFile(path, []byte("right"), 0o600))
	require.NoError(t, os.Chtimes(path, fetchedAt, fetchedAt))
	file, err := os.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	sum := sha256.Sum256([]byte("right"))
	m, err := newMountedFile(file, &nodev1.ImageFile{Sha256: sum[:]})
	require.NoError(t, err)
	return m, path
}

// A sandbox may have read the wrong bytes in between.
func TestAWriteThatIsPutRightStillCounts(t *testing.T) {
	m, path := mountedNote(t)
	require.NoError(t, os.WriteFile(path, []byte("wrong"), 0o600))
	require.NoError(t, os.WriteFile(path, []byte("right"), 0o600))
	require.True(t, m.hasChanged())

	// A writer that reads the file in the same tick of the clock leaves the times that a touch does.
	m, path = mountedNote(t)
	require.NoError(t, os.WriteFile(path, []byte("wrong"), 0o600))
	require.NoError(t, os.WriteFile(path, []byte("right"), 0o600))
	tick := time.Now()
	require.NoError(t, os.Chtimes(path, tick, tick))
	require.True(t, m.hasChanged())
}

func TestAScrubFindsDamageThatTheFilesTimesDoNotShow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := Open(Config{Dir: t.TempDir()})
		require.NoError(t, err)
		defer c.Close()
		add := func(name string) *entry {
			c.mu.Lock()
			defer c.mu.Unlock()
			e := c.add(name)
			e.file, _ = mountedNote(t)
			e.state, e.users, e.unmount = ready, 1, func() {}
			return e
		}
		sound, unreadable, inUse, usedLately := add("sound"), add("unreadable"), add("in use"), add("used lately")
		unreadable.file.file.Close()
		// To the cache, that is the same as other bytes on the disk.
		inUse.file.wanted.Sha256[0]++
		usedLately.file.wanted.Sha256[0]++
		c.release(usedLately)
		require.False(t, inUse.file.hasChanged())

		time.Sleep(scrubEvery + time.Second)
		require.False(t, sound.file.hasChanged())
		require.False(t, unreadable.file.damaged.Load())
		require.True(t, inUse.file.hasChanged())
		require.True(t, usedLately.file.hasChanged())
	})
}
