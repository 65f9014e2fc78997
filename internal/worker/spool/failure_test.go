package spool

import (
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

// A hungDisk finishes no fsync while its gate is full.
type hungDisk struct {
	*waltest.Disk
	gate chan struct{}
}

func (d hungDisk) Create(path string) (wal.File, error) {
	file, err := d.Disk.Create(path)
	return hungFile{file, d.gate}, err
}

type hungFile struct {
	wal.File
	gate chan struct{}
}

func (f hungFile) Sync() error {
	f.gate <- struct{}{}
	<-f.gate
	return f.File.Sync()
}

func TestADiskThatHoldsOneWriteIsGivenUpAfterTwoMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := hungDisk{waltest.NewDisk(1), make(chan struct{}, 1)}
		s, err := Open(disk, dir)
		require.NoError(t, err)
		defer s.Close()
		disk.gate <- struct{}{}
		defer func() { <-disk.gate }()
		s.Record(&nodev1.Shipment{Exit: &nodev1.Change{Seq: 1}}, func() {})
		time.Sleep(time.Hour) // as if the worker were paused
		for began := time.Now(); time.Since(began) < hungAfter-stalledAfter; time.Sleep(time.Second) {
			require.NoError(t, s.Failed())
		}
		require.ErrorContains(t, s.Failed(), "has not returned")
	})
}
