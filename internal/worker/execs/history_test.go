package execs

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestAHistoryGivesUpWhatSaysLeast(t *testing.T) {
	var h History
	run := func(count int, arg string, outputBytes int, code int32) []*apiv1.CommandRecord {
		for range count {
			e := h.add(shortened([]string{"sh", arg, arg, arg}), time.Now())
			h.note(e, &apiv1.ExecEvent{Stdout: make([]byte, outputBytes)})
			h.note(e, &apiv1.ExecEvent{Exit: &apiv1.ExecEvent_Exit{
				ExitCode: code, Reason: apiv1.Reason_completed, MemoryKills: 1 << 30, Unscorable: "starved",
				Usage: &apiv1.Usage{CpuS: 1, PeakMemoryMib: 1, StalledS: 1, FrozenS: 1, QueuedS: 1, Starved: true},
			}})
		}
		records := h.Records()
		require.LessOrEqual(t, (&apiv1.Result{Commands: records}).SizeVT(), MaxHistoryBytes)
		require.EqualValues(t, h.count, records[len(records)-1].Number)
		return records
	}
	endless := h.add([]string{"server"}, time.Now())
	run(1, "fails", 1<<20, 1)
	records := run(300, "ls", 1<<20, 0)
	require.Len(t, records, 302, "output gives way before any command does")
	require.True(t, records[2].OutputDropped)
	for _, kept := range []int{1, 302 - wholeRecords, 301} {
		require.Len(t, records[kept].LastOutput, recordedOutputBytes)
	}

	records = run(5000, "ls", 10, 0)
	require.Equal(t, []uint32{1, 2}, []uint32{records[0].Number, records[1].Number}, "successes give way before failures do")
	require.Greater(t, len(records), 700)

	records = run(100, strings.Repeat("é", 50000), 1<<20, -1)
	require.Greater(t, len(records), wholeRecords)
	h.note(endless, &apiv1.ExecEvent{Stdout: []byte("late")})
	require.Len(t, h.Records(), len(records), "a command that has been dropped may still print")
}
