package spool

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/wal"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestADiskIsGivenUpOnlyAfterAMinuteOfErrors(t *testing.T) {
	for fault, inflict := range map[string]func(*waltest.Disk){
		"full":   func(d *waltest.Disk) { d.SetFreeBytes(0) },
		"writes": func(d *waltest.Disk) { d.SetFailing(true) },
		"reads":  func(d *waltest.Disk) { d.SetReadsFailing(true) },
	} {
		synctest.Test(t, func(t *testing.T) {
			disk := waltest.NewDisk(1)
			s, err := Open(disk, dir)
			require.NoError(t, err)
			defer s.Close()
			inflict(disk)
			s.Record(&nodev1.Shipment{Exit: &nodev1.Change{Seq: 1}}, func() {})
			for began := time.Now(); time.Since(began) < 2*failedAfter; time.Sleep(time.Second) {
				_, _ = s.readBatch(make([]byte, 1<<10), 1<<10)
				require.True(t, time.Since(began) >= failedAfter || s.Failed() == nil, fault)
			}
			require.Equal(t, fault == "full", s.Failed() == nil, fault)
		})
	}
}

// A slowDisk takes so long over each fsync.
type slowDisk struct {
	*waltest.Disk
	takes *atomic.Int64
}

func (d slowDisk) Create(path string) (wal.File, error) {
	file, err := d.Disk.Create(path)
	return slowFile{file, d.takes}, err
}

type slowFile struct {
	wal.File
	takes *atomic.Int64
}

func (f slowFile) Sync() error {
	time.Sleep(time.Duration(f.takes.Load()))
	return f.File.Sync()
}

func openOnASlowDisk(t *testing.T, takes time.Duration) *Spool {
	disk := slowDisk{waltest.NewDisk(1), new(atomic.Int64)}
	s, err := Open(disk, dir)
	require.NoError(t, err)
	t.Cleanup(s.Close)
	disk.takes.Store(int64(takes))
	return s
}

func TestADiskThatIsSlowWithABacklogIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := openOnASlowDisk(t, hungAfter/3), time.Now()
		for range 8 {
			s.Record(&nodev1.Shipment{Exit: &nodev1.Change{Seq: 1}, Result: make([]byte, 2<<20)}, func() {})
		}
		for ; s.Unsynced() > 0; time.Sleep(time.Second) {
			require.NoError(t, s.Failed())
		}
		require.Greater(t, time.Since(began), hungAfter*3/2)
	})
}

func TestADiskThatHoldsOneWriteIsGivenUpAfterTwoMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openOnASlowDisk(t, 24*time.Hour)
		s.Record(&nodev1.Shipment{Exit: &nodev1.Change{Seq: 1}}, func() {})
		time.Sleep(time.Hour) // as if the worker were paused
		for began := time.Now(); time.Since(began) < hungAfter-stalledAfter; time.Sleep(time.Second) {
			require.NoError(t, s.Failed())
		}
		require.ErrorContains(t, s.Failed(), "has not returned")
	})
}
