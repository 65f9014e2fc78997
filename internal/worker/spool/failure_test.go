package spool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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
