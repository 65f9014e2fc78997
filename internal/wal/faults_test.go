package wal_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/wal"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
)

func openQueue(t *testing.T, disk *waltest.Disk) *wal.Log {
	log, err := wal.OpenQueue(disk, dir)
	require.NoError(t, err)
	return log
}

func TestAQueueKeepsIntactRecordsThroughRestartsOnAFullDisk(t *testing.T) {
	for _, want := range [][]string{{"two", "three"}, {"zero", "two", "three"}} {
		disk := waltest.NewDisk(1)
		log := openQueue(t, disk)
		write(t, log, want[:len(want)-2]...)
		log.Append([]byte("one"))
		log.Append([]byte("two"))
		write(t, log, "three")
		disk.Edit(paths(t, disk, dir)[0], func(b []byte) []byte { return bytes.Replace(b, []byte("one"), []byte("ONE"), 1) })
		disk.SetFreeBytes(0)
		for range 3 {
			disk = disk.PowerLoss()
			log = openQueue(t, disk)
			require.Equal(t, want, readAll(t, log, 1000))
		}
		disk.SetFreeBytes(1 << 20)
		write(t, log, "four")
		require.Equal(t, append(want, "four"), readAll(t, openQueue(t, disk.PowerLoss()), 1000))
	}
}

func TestATrimThatFailsLeavesNoHole(t *testing.T) {
	disk := waltest.NewDisk(1)
	log, _ := open(t, disk, dir)
	writeFiles := func() (lastFile wal.Pos) {
		for range 4 {
			lastFile = log.Rotate()
			write(t, log, "a record")
		}
		return lastFile
	}
	before := writeFiles()
	disk.SetFailing(true)
	require.Error(t, log.Trim(before))
	disk.SetFailing(false)
	require.NoError(t, log.Trim(writeFiles()))
	log, records := open(t, disk.PowerLoss(), dir)
	require.False(t, log.Damaged())
	require.Len(t, records, 1)
}

// blockRecords returns records that each take one block of 4 KiB, with their frames.
func blockRecords(n int) (records []string) {
	for i := range n {
		records = append(records, fmt.Sprint(i)+strings.Repeat(".", 4096-20-1))
	}
	return records
}

func TestABadBlockCostsOnlyItsOwnRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, records := waltest.NewDisk(1), blockRecords(5)
		log := openQueue(t, disk)
		write(t, log, records...)
		path, others := paths(t, disk, dir)[0], slices.Delete(slices.Clone(records), 2, 3)
		fails := func() {
			_, err := log.Read(0, make([]byte, 1<<20), func(wal.Pos, []byte) {})
			require.Error(t, err)
		}

		for range 2 { // a disk that is away for a moment costs nothing
			disk.SetUnreadable(path, 0, 1<<20)
			fails()
			time.Sleep(5 * time.Second)
			fails()
			disk.SetUnreadable(path, 0, 0)
			require.Equal(t, records, readAll(t, log, 1<<20))
			time.Sleep(time.Minute)
		}

		disk.SetUnreadable(path, 2*4096+100, 2*4096+101)
		fails()
		time.Sleep(10 * time.Second)
		require.Equal(t, others, readAll(t, log, 1<<20))
		require.NoError(t, log.Trim(log.Rotate()))

		log, replayed := open(t, disk, dir)
		require.True(t, log.Damaged())
		require.Equal(t, others, replayed)
		disk.SetUnreadable(path, 0, 0)
		require.Equal(t, records, readAll(t, openQueue(t, disk), 1<<20), "the file is kept, in case the block comes back")
	})
}

func TestAnUnreadableTailIsDamage(t *testing.T) {
	for _, from := range []int{0, 4096} {
		disk := waltest.NewDisk(1)
		log, _ := open(t, disk, dir)
		write(t, log, blockRecords(2)...)
		path := paths(t, disk, dir)[0]
		disk.SetUnreadable(path, from, 1<<20)
		log, _ = open(t, disk, dir)
		require.True(t, log.Damaged())

		disk.SetUnreadable(path, 0, 0)
		log, records := open(t, disk, dir)
		require.False(t, log.Damaged())
		require.Len(t, records, 2)
	}
}

func TestADiskThatIsAwayForLongCostsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, records := waltest.NewDisk(1), blockRecords(5)
		log := openQueue(t, disk)
		write(t, log, records...)
		path := paths(t, disk, dir)[0]
		disk.SetUnreadable(path, 0, 1<<20)
		disk.SetFailing(true)
		for range 60 {
			_, err := log.Read(0, make([]byte, 1<<20), func(wal.Pos, []byte) {})
			require.Error(t, err)
			time.Sleep(time.Second)
		}
		disk.SetUnreadable(path, 0, 0)
		disk.SetFailing(false)
		require.Equal(t, records, readAll(t, log, 1<<20))

		// A disk that is only full is not away. It may be full because of the bad block.
		disk.SetFreeBytes(0)
		disk.SetUnreadable(path, 0, 1)
		_, err := log.Read(0, make([]byte, 1<<20), func(wal.Pos, []byte) {})
		require.Error(t, err)
		time.Sleep(10 * time.Second)
		require.Equal(t, records[1:], readAll(t, log, 1<<20))
	})
}

func TestADiskThatTakesWritesAndFailsEveryReadCostsNothing(t *testing.T) {
	for _, freeBytes := range []int64{1 << 30, 0} {
		synctest.Test(t, func(t *testing.T) {
			disk, records := waltest.NewDisk(1), blockRecords(5)
			log := openQueue(t, disk)
			write(t, log, records...)
			disk.SetFreeBytes(freeBytes)
			disk.SetReadsFailing(true)
			for range 60 {
				_, err := log.Read(0, make([]byte, 1<<20), func(wal.Pos, []byte) {})
				require.Error(t, err)
				time.Sleep(time.Second)
			}
			disk.SetReadsFailing(false)
			require.Equal(t, records, readAll(t, log, 1<<20))
		})
	}
}
