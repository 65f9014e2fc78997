package wal_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/wal"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
)

const dir = "/log"

func open(t testing.TB, fs wal.FS, dir string) (log *wal.Log, records []string) {
	log, err := wal.Open(fs, dir, func(record []byte) { records = append(records, string(record)) })
	require.NoError(t, err)
	return log, records
}

// write syncs each record on its own.
func write(t testing.TB, log *wal.Log, records ...string) {
	for _, record := range records {
		log.Append([]byte(record))
		require.NoError(t, log.Sync())
	}
}

func paths(t testing.TB, fs wal.FS, dir string) []string {
	names, err := fs.List(dir)
	require.NoError(t, err)
	for i, name := range names {
		names[i] = filepath.Join(dir, name)
	}
	return names
}

func readAll(t testing.TB, log *wal.Log, bufferBytes int) (records []string) {
	for at, durable, _ := log.Bounds(); at < durable; {
		next, err := log.Read(at, make([]byte, bufferBytes), func(_ wal.Pos, record []byte) { records = append(records, string(record)) })
		require.NoError(t, err)
		require.Greater(t, next, at)
		at = next
	}
	return records
}

func TestRotateTrimAndReopenOnARealDisk(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new", "log")
	log, _ := open(t, wal.OS, dir)
	require.Empty(t, paths(t, wal.OS, dir), "an unused log has no file")
	write(t, log, "old")
	cut := log.Rotate()
	want := []string{"", strings.Repeat("x", 5<<20), "last"}
	write(t, log, want...)
	require.NoError(t, log.Trim(cut))
	for _, bufferBytes := range []int{1, 100, 8 << 20} {
		require.True(t, slices.Equal(want, readAll(t, log, bufferBytes)))
	}
	require.NoError(t, log.Close())

	log, got := open(t, wal.OS, dir)
	require.True(t, slices.Equal(want, got))
	require.False(t, log.Damaged())
	require.NoError(t, log.Trim(log.Rotate()))
	require.Empty(t, paths(t, wal.OS, dir))
	require.NoError(t, log.Close())
	log.Append(nil)
	require.ErrorIs(t, log.Sync(), wal.ErrClosed)
}

func TestCallersShareFsyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fsyncs atomic.Int32
		disk := waltest.NewDisk(1)
		disk.Delay = func() { fsyncs.Add(1); time.Sleep(time.Millisecond) }
		log, _ := open(t, disk, dir)
		var callers sync.WaitGroup
		for range 100 {
			callers.Go(func() { write(t, log, "record") })
		}
		callers.Wait()
		require.NoError(t, log.Sync())
		require.LessOrEqual(t, fsyncs.Load(), int32(2))
		_, got := open(t, disk.PowerLoss(), dir)
		require.Len(t, got, 100)
	})
}

func TestDamageIsToldFromATornTail(t *testing.T) {
	flip := func(text string) func([]byte) []byte {
		return func(b []byte) []byte { return bytes.Replace(b, []byte(text), bytes.ToUpper([]byte(text)), 1) }
	}
	cutAt := func(text string) func([]byte) []byte {
		return func(b []byte) []byte { return b[:bytes.Index(b, []byte(text))+1] }
	}
	for name, c := range map[string]struct {
		file    int
		edit    func([]byte) []byte
		missing string
		damaged bool
	}{
		"tail cut short":         {1, cutAt("five"), "five", false},
		"rubbish after the tail": {1, func(b []byte) []byte { return append(b, strings.Repeat("rubbish", 9)...) }, "", false},
		"hole in the last write": {1, flip("four"), "four", false},
		"synced record":          {1, flip("three"), "three", true},
		"synced header":          {1, func(b []byte) []byte { b[0]++; return b }, "three", true},
		"earlier file cut short": {0, cutAt("two"), "two", true},
	} {
		t.Run(name, func(t *testing.T) {
			disk := waltest.NewDisk(1)
			log, _ := open(t, disk, dir)
			write(t, log, "one", "two")
			log.Rotate()
			write(t, log, "three")
			log.Append([]byte("four"))
			write(t, log, "five")
			disk.Edit(paths(t, disk, dir)[c.file], c.edit)

			want := slices.DeleteFunc(strings.Fields("one two three four five"), func(s string) bool { return s == c.missing })
			require.Equal(t, want, readAll(t, log, 1000))
			log, got := open(t, disk, dir)
			require.Equal(t, c.damaged, log.Damaged())
			if c.missing == "four" {
				queue, err := wal.OpenQueue(disk.PowerLoss(), dir)
				require.NoError(t, err)
				require.Equal(t, want, readAll(t, queue, 1000))
				want = want[:3]
			}
			require.Equal(t, want, got)
			write(t, log, "six")
			log, got = open(t, disk, dir)
			require.Equal(t, append(want, "six"), got)
			require.Equal(t, c.damaged, log.Damaged())
		})
	}
}

func TestMissingFileIsDamage(t *testing.T) {
	disk := waltest.NewDisk(1)
	log, _ := open(t, disk, dir)
	for _, record := range []string{"one", "two", "three"} {
		log.Rotate()
		write(t, log, record)
	}
	require.NoError(t, disk.Remove(paths(t, disk, dir)[1]))
	require.Equal(t, []string{"one", "three"}, readAll(t, log, 1000))
	log, _ = open(t, disk, dir)
	require.True(t, log.Damaged())
}

// A sandbox chooses its own output, and could print a frame for exactly the position it will have.
// This needs the real filesystem, since a simulated one's salts follow from its seed.
func TestRecordCannotForgeAFrame(t *testing.T) {
	logOf := func(records ...string) (path string, content []byte) {
		dir := t.TempDir()
		log, _ := open(t, wal.OS, dir)
		write(t, log, records...)
		require.NoError(t, log.Close())
		path = paths(t, wal.OS, dir)[0]
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return path, content
	}
	const headerBytes = 20
	_, forgery := logOf("", "forged")
	path, content := logOf(string(forgery[headerBytes:]), "honest")
	content[0]++
	require.NoError(t, os.WriteFile(path, content, 0o600))
	_, got := open(t, wal.OS, filepath.Dir(path))
	require.Equal(t, []string{"honest"}, got)
}

func TestSyncedRecordsSurviveAnySequenceOfFaults(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runFaults(t, seed)
		})
	}
}

func runFaults(t *testing.T, seed uint64) {
	random, disk := rand.New(rand.NewPCG(seed, 1)), waltest.NewDisk(seed)
	var snapshot *waltest.Disk // taken in the middle of a Sync
	var snapshotWants []string
	var synced, unsynced []string // since the last trim
	log, _ := open(t, disk, dir)
	for step := range 200 {
		disk.Delay = func() { snapshot, snapshotWants = disk.PowerLoss(), synced }
		switch n := random.IntN(20); {
		case n < 8:
			record := fmt.Sprintf("%03d%s", step, strings.Repeat("x", random.IntN(200)))
			log.Append([]byte(record))
			unsynced = append(unsynced, record)
		case n < 14:
			if log.Sync() == nil {
				synced, unsynced = append(synced, unsynced...), nil
			}
		case n == 14:
			disk.SetFailing(random.IntN(2) == 0)
		case n == 15:
			disk.SetFreeBytes([]int64{random.Int64N(300), 1 << 30}[random.IntN(2)])
		case n == 16:
			log.Rotate()
		case n == 17 && len(unsynced) == 0:
			_ = log.Trim(log.Rotate())
			synced = nil
		case n > 17:
			disk = disk.PowerLoss()
			if n == 19 && snapshot != nil {
				disk, synced = snapshot, snapshotWants
			}
			var got []string
			log, got = open(t, disk, dir)
			require.False(t, log.Damaged())
			require.Subset(t, got, synced)
			if n == 18 && len(got) > 0 {
				appended := append(synced, unsynced...)
				require.Subset(t, got, appended[:1+slices.Index(appended, got[len(got)-1])], "not a prefix")
			}
			require.True(t, slices.IsSorted(got))
			require.Len(t, slices.Compact(slices.Clone(got)), len(got), "a record is repeated")
			require.Equal(t, got, readAll(t, log, 1+random.IntN(500)))
			synced, unsynced, snapshot = got, nil, nil
		}
	}
}

// FuzzOpen splices arbitrary bytes into a log. Nothing may be replayed that was not written.
func FuzzOpen(f *testing.F) {
	f.Add(uint8(0), uint8(0), []byte("rubbish"))
	f.Add(uint8(23), uint8(4), []byte{255, 255, 255, 255})
	f.Add(uint8(30), uint8(200), make([]byte, 64))
	f.Fuzz(func(t *testing.T, at, cut uint8, insert []byte) {
		disk := waltest.NewDisk(1)
		log, _ := open(t, disk, dir)
		want := []string{"one", "two", "three"}
		write(t, log, want...)
		disk.Edit(paths(t, disk, dir)[0], func(b []byte) []byte {
			return slices.Replace(b, min(int(at), len(b)), min(int(at)+int(cut), len(b)), insert...)
		})
		require.Subset(t, want, readAll(t, log, 1+int(cut)))
		log, got := open(t, disk, dir)
		require.Subset(t, want, got)
		write(t, log, "four")
		_, again := open(t, disk, dir)
		require.Equal(t, append(got, "four"), again)
	})
}

// BenchmarkSync is what a witness waits for: a small record, made durable.
func BenchmarkSync(b *testing.B) {
	log, _ := open(b, wal.OS, b.TempDir())
	defer log.Close()
	record := strings.Repeat("x", 200)
	for b.Loop() {
		write(b, log, record)
	}
}

func TestARestartDoesNotReplayWhatAFailedSyncLeftInTheCache(t *testing.T) {
	disk := waltest.NewDisk(1)
	log, _ := open(t, disk, "log")
	write(t, log, "durable")
	disk.SetFailing(true)
	log.Append([]byte("dropped"))
	require.Error(t, log.Sync())
	disk.SetFailing(false)

	log, records := open(t, disk, "log") // the process was killed, and the machine stayed up
	write(t, log, "later")
	log, afterPowerLoss := open(t, disk.PowerLoss(), "log")
	require.Equal(t, append(records, "later"), afterPowerLoss)
	require.False(t, log.Damaged())
}

func TestWhatIsReplayedFromACopyIsDurable(t *testing.T) {
	original := waltest.NewDisk(0)
	log, _ := open(t, original, dir)
	records := []string{strings.Repeat("a", 1000), strings.Repeat("b", 1000)}
	for _, record := range records {
		log.Rotate()
		write(t, log, record)
	}
	copied := waltest.NewDisk(1)
	for _, path := range paths(t, original, dir) {
		original.Edit(path, func(content []byte) []byte {
			file, err := copied.Create(path)
			require.NoError(t, err)
			_, err = file.WriteAt(content, 0) // and no fsync, as with cp
			require.NoError(t, err)
			return content
		})
	}
	open(t, copied, dir)
	_, replayed := open(t, copied.PowerLoss(), dir)
	require.Equal(t, records, replayed)
}
