package linux_test

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/lab/payload"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// BenchmarkStart times a static program that writes 20 KB, in each kind of start. Pin it to quiet cores, whose busy time it counts.
func BenchmarkStart(b *testing.B) {
	// The second root has /sys, and as many mounts as the default one.
	static, full := b.TempDir(), b.TempDir()
	for _, root := range []string{static, full} {
		require.NoError(b, payload.Build(root+payload.Path))
		require.NoError(b, unix.Mkfifo(root+"/alive", 0o644))
	}
	require.NoError(b, os.Mkdir(full+"/usr", 0o755))
	command := payload.Spec{Key: "key", ResultBytes: 20000}.Command()
	var runs atomic.Int64
	for _, kind := range []struct {
		name   string
		change func(*sandbox.Spec)
	}{
		{"static-root", func(s *sandbox.Spec) { s.Root = "static" }},
		{"full-root", func(*sandbox.Spec) {}},
		{"with-a-file", func(s *sandbox.Spec) { s.Files = []*apiv1.File{{Path: "file"}} }},
		{"new-run", func(s *sandbox.Spec) { s.Run = fmt.Sprint(runs.Add(1)) }},
		{"command", nil},
	} {
		b.Run(kind.name, func(b *testing.B) {
			r, err := linux.Open(linux.Config{Dir: b.TempDir(), Slots: 128, Roots: map[string]string{"static": static, "full": full}})
			require.NoError(b, err)
			b.Cleanup(func() { require.NoError(b, r.Close()) })
			h := runtimetest.Enclose(b, r, time.Hour)
			b.SetParallelism(2)
			before := busyTime()
			b.ResetTimer()
			b.RunParallel(func(turns *testing.PB) {
				if kind.change == nil {
					for s := h.Begin(&sandbox.Spec{Root: "full", Idle: true, TimeoutS: 3600}); turns.Next(); {
						require.Len(b, s.Do(&apiv1.ExecRequest{Command: command}).Stdout, 20000)
					}
					return
				}
				for turns.Next() {
					spec := runtimetest.Command(command...)
					spec.Root = "full"
					kind.change(spec)
					require.Len(b, h.Run(spec).Stdout, 20000)
				}
			})
			b.StopTimer()
			time.Sleep(200 * time.Millisecond) // the kernel frees much later
			b.ReportMetric(float64((busyTime()-before).Microseconds())/float64(b.N), "cpu-µs/op")
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "op/s")
		})
	}
}

// busyTime is that of the cores that we may use.
func busyTime() (busy time.Duration) {
	var ours unix.CPUSet
	_ = unix.SchedGetaffinity(0, &ours)
	stat, _ := os.ReadFile("/proc/stat")
	for _, line := range strings.Split(string(stat), "\n")[1:] {
		var cpu, user, nice, system, idle, waiting, irq, softIRQ int
		if _, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d", &cpu, &user, &nice, &system, &idle, &waiting, &irq, &softIRQ); err == nil && ours.IsSet(cpu) {
			busy += time.Duration(user+nice+system+irq+softIRQ) * 10 * time.Millisecond
		}
	}
	return busy
}
