package images

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"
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
