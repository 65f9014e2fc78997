package spool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/wal/waltest"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestAgeIsThatOfTheOldestUnshippedResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, err := Open(waltest.NewDisk(1), dir)
		require.NoError(t, err)
		defer s.Close()
		var ends []int64
		for i := range 2 {
			s.Record(&nodev1.Shipment{Exit: &nodev1.Change{Seq: 1}}, func() {})
			require.Equal(t, time.Duration(i)*time.Minute, s.Age())
			ends = append(ends, s.shipped.Load()+s.Bytes())
			time.Sleep(time.Minute)
		}
		for i, end := range ends {
			s.shipped.Store(end)
			require.Equal(t, time.Duration(1-i)*time.Minute, s.Age())
		}
	})
}
