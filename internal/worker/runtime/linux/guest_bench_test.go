package linux_test

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// BenchmarkBackends runs each program natively, under gVisor and under runsc alone, in turns. docs/gvisor.md has its figures.
func BenchmarkBackends(b *testing.B) {
	kernels := findGVisor(b)
	open := func(config linux.Config) *runtimetest.Harness {
		return runtimetest.Enclose(b, open(b, config), time.Hour)
	}
	native, guests := open(linux.Config{}), open(linux.Config{Kernels: kernels})
	for _, c := range []struct{ name, script string }{
		{"start", "true"},
		{"unittest", `python3 -c 'print("import unittest\nclass T(unittest.TestCase):", *(f" def test{n}(self): sorted(range(9999))" for n in range(2000)), sep="\n")' >t.py; python3 -m unittest -q t`},
		{"build", `for n in $(seq 20); do printf '#include <stdio.h>\nint f%d(void) { return puts(""); }\n' $n >$n.c; gcc -O2 -c $n.c; done; gcc -shared *.o`},
	} {
		b.Run(c.name, func(b *testing.B) {
			var took [3]time.Duration
			var peakMiB [2]float64
			for b.Loop() {
				for i, h := range []*runtimetest.Harness{native, guests} {
					began := time.Now()
					result := h.Run(&sandbox.Spec{Command: []string{"sh", "-ec", c.script}, CpuMillis: 4000})
					took[i], peakMiB[i] = took[i]+time.Since(began), result.GetUsage().GetPeakMemoryMib()
					runtimetest.RequireEnding(b, result, apiv1.Reason_completed, 0)
				}
				began := time.Now()
				alone := exec.Command(kernels[0].Dir()+"/runsc", "--root="+b.TempDir(), "--ignore-cgroups", "--network=none", "do", "-cwd="+b.TempDir(), "sh", "-ec", c.script)
				alone.Env = []string{"PATH=/usr/bin:/bin"}
				output, err := alone.CombinedOutput()
				took[2] += time.Since(began)
				require.NoError(b, err, "%s", output)
			}
			for i, name := range []string{"native", "gvisor", "runsc"} {
				b.ReportMetric(took[i].Seconds()*1000/float64(b.N), name+"-ms")
			}
			b.ReportMetric(peakMiB[0], "native-MiB")
			b.ReportMetric(peakMiB[1], "gvisor-MiB")
		})
	}
}
