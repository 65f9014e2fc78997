package partcache

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/images"
)

func partOf(n, size int) (Key, []byte) {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(data)
	return Key{Layer: images.Sum{byte(n % 3)}, Part: uint32(n)}, data
}

func open(t *testing.T, dir string, maxBytes int64) *Cache {
	c, err := Open(dir, maxBytes)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

// reads fails the test if the cache gives a wrong byte.
func reads(t *testing.T, c *Cache, key Key, data []byte, from, to int) bool {
	into := make([]byte, to-from)
	isHit := c.Read(key, into, int64(from))
	assert.True(t, !isHit || bytes.Equal(data[from:to], into), "wrong bytes")
	return isHit
}

func TestEveryRangeOfEverySizeOutlivesARestart(t *testing.T) {
	dir, sizes := t.TempDir(), []int{1, blockBytes - 1, blockBytes, blockBytes + 1, 100_000, images.PartBytes}
	c := open(t, dir, 1<<30)
	for n, size := range sizes {
		require.NoError(t, c.Put(partOf(n, size)))
	}
	_, err := Open(dir, 1<<30)
	require.ErrorContains(t, err, "another collector")
	c.Close()
	c = open(t, dir, 1<<30)
	for n, size := range sizes {
		key, data := partOf(n, size)
		require.True(t, reads(t, c, key, data, 0, size))
		for range 20 {
			from := rand.N(size)
			require.True(t, reads(t, c, key, data, from, from+1+rand.N(size-from)))
		}
		require.False(t, c.Read(key, make([]byte, 2), int64(size-1)))
	}
}

func TestNoDamageGivesAWrongByte(t *testing.T) {
	const count, size = 4, 3 * blockBytes
	change := func(name string, do func([]byte) []byte) func(*testing.T, string) {
		return func(t *testing.T, dir string) {
			content, err := os.ReadFile(filepath.Join(dir, name))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(dir, name), do(content), 0o600))
		}
	}
	swap := func(b []byte, at, length int) []byte {
		first := bytes.Clone(b[at : at+length])
		copy(b[at:], b[at+length:at+2*length])
		copy(b[at+length:], first)
		return b
	}
	for name, damage := range map[string]func(*testing.T, string){
		"a bit of a part":    change("parts", func(b []byte) []byte { b[sumsBytes+5000] ^= 1; return b }),
		"a bit of a sum":     change("parts", func(b []byte) []byte { b[3] ^= 1; return b }),
		"zeros":              change("parts", func(b []byte) []byte { clear(b); return b }),
		"an empty file":      change("parts", func([]byte) []byte { return nil }),
		"two blocks swapped": change("parts", func(b []byte) []byte { return swap(swap(b, sumsBytes, blockBytes), 0, sumBytes) }),
		"two rows swapped":   change("index", func(b []byte) []byte { return swap(b, 0, rowBytes) }),
		"junk for an index":  change("index", func([]byte) []byte { _, junk := partOf(9, 1001); return junk }),
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			c := open(t, dir, 1<<30)
			for n := range count {
				require.NoError(t, c.Put(partOf(n, size)))
			}
			c.Close()
			damage(t, dir)
			c = open(t, dir, 1<<30)
			key, data := partOf(0, size)
			require.False(t, reads(t, c, key, data, 0, size))
			require.False(t, c.Has(key))
			require.NoError(t, c.Put(key, data))
			require.True(t, reads(t, c, key, data, 0, size))
		})
	}
}

func TestOnlyIdlePartsAreEvictedAndTheDiskIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		dir := t.TempDir()
		c := open(t, dir, 3*bytesOnDisk(size))
		has := func(n int) bool { key, _ := partOf(n, 0); return c.Has(key) }
		for n := range 3 {
			require.NoError(t, c.Put(partOf(n, size)))
		}
		require.ErrorIs(t, c.Put(partOf(3, size)), ErrFull)
		for n := 3; n < 20; n++ {
			time.Sleep(inUseFor)
			require.True(t, has(0))
			require.NoError(t, c.Put(partOf(n, size)))
		}
		require.Equal(t, []bool{true, false, true, true}, []bool{has(0), has(17), has(18), has(19)})

		c.Close()
		require.Equal(t, bytesOnDisk(size), open(t, dir, 2*size).Bytes(), "the bound has been lowered")
		info, err := os.Stat(filepath.Join(dir, "parts"))
		require.NoError(t, err)
		require.Less(t, info.Sys().(*syscall.Stat_t).Blocks*512, int64(2*size))
	})
}

func TestASlotThatIsReusedNeverGivesAnotherPart(t *testing.T) {
	const size = 2 * blockBytes
	c := open(t, "", 1<<30)
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			for range 500 {
				switch key, data := partOf(rand.N(4), size); rand.N(3) {
				case 0:
					assert.NoError(t, c.Put(key, data))
				case 1:
					c.Drop(key)
				default:
					reads(t, c, key, data, 1, size)
				}
			}
		})
	}
	group.Wait()
	require.Equal(t, int64(len(c.entries))*bytesOnDisk(size), c.Bytes())
	require.EqualValues(t, c.slots, len(c.entries)+len(c.free))
}

func TestTheZeroCacheKeepsNothing(t *testing.T) {
	require.ErrorIs(t, new(Cache).Put(partOf(0, 1)), ErrFull)
}
