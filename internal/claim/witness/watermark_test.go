package witness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/wal/waltest"
)

func TestOnlyADiskThatReachesItsLastRunsWatermarkIsWhole(t *testing.T) {
	const path = "/memory/watermark"
	for _, fault := range []string{"none", "old disk", "old disk that has grown", "reboot", "ran elsewhere"} {
		t.Run(fault, func(t *testing.T) {
			disk, memory := waltest.NewDisk(1), waltest.NewDisk(2)
			start := func(boot uint64, memory *waltest.Disk) *Witness {
				w := open(t, disk, boot)
				require.NoError(t, w.KeepWatermark(memory, path))
				return w
			}
			w := start(11, memory)
			panel := panelOf(2, nil, w)
			settle(t, w, panel, nil)
			backup := disk.PowerLoss()
			if fault == "ran elsewhere" {
				disk = disk.PowerLoss()
				w = start(21, waltest.NewDisk(3))
				panel = panelOf(3, fast(panel), w)
				settle(t, w, panel, nil, w)
				backup = disk.PowerLoss()
			}
			vote(t, fast(panel), 5, w)

			switch fault {
			case "none":
			case "reboot":
				memory = waltest.NewDisk(3)
			case "old disk that has grown":
				disk = backup
				grown := start(31, memory)
				for range 10 {
					require.NoError(t, grown.stampWith(panel.Epoch))
				}
			default:
				disk = backup
			}
			disk = disk.PowerLoss()
			restarted := start(41, memory)
			m := merge(panelOf(4, fast(panel), restarted), restarted)
			require.True(t, m.Complete())
			require.Equal(t, fault != "none", m.FromDisks())
		})
	}
}
