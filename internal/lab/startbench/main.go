// Command startbench measures the bare linux runtime, with all of its containment on and no
// cluster around it. Run it as root on a quiet machine: `make bench-runtime`.
//
//	startbench rate     starts a second, beside crun, runc and bubblewrap
//	startbench burst    time to running for 300 starts at once, on an empty host and on a full one
//	startbench memory   what an idle sandbox costs, kernel included
//	startbench fence    how long a full, busy host takes to kill all of its sandboxes
//	startbench launch   time to running and CPU, as a host of many workers fills and then stays full
//	startbench latency  one sandbox, and one exec, with nothing else going on
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	goruntime "runtime"
	"runtime/debug"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/payload"
)

var (
	lean      = flag.Bool("lean", false, "measure lean sandboxes")
	inImage   = flag.Bool("image", false, "run the sandboxes in an image that is cached")
	spares    = flag.Int("spares", 0, "slots that each runtime keeps ready, if not the default")
	shared    = flag.Int64("shared-cpu-millis", 0, "as a worker's")
	seconds   = flag.Float64("seconds", 5, "rate: how long each contender runs")
	atOnce    = flag.Int("at-once", 2*goruntime.NumCPU(), "rate: sandboxes in flight")
	rivals    = flag.Bool("rivals", true, "rate: run crun, runc and bubblewrap too")
	burst     = flag.Int("burst", 300, "burst: starts at once")
	workers   = flag.Int("workers", 30, "burst, fence, launch: runtimes that share the full host")
	live      = flag.Int("live", 10_000, "burst, fence, launch: sandboxes on the full host")
	spinners  = flag.Int("spinners", 3*goruntime.NumCPU(), "fence, and the kills of launch: other programs that want a whole CPU")
	perSecond = flag.Int("per-second", 533, "launch: starts a second")
	mixed     = flag.Bool("mixed", false, "launch: three shapes, and not one")
	holds     = flag.Int("holds", 4, "launch: how many times to replace half of the sandboxes")
	idle      = flag.Int("idle", 1000, "memory: sandboxes to measure")
)

var measures = map[string]func(*bench) error{"rate": rate, "burst": bursts, "memory": memory, "fence": fences, "launch": launch, "latency": latency}

func main() {
	flag.Parse()
	debug.SetGCPercent(800) // our own heap is so small that it would be collected every hundred results
	names := flag.Args()
	if len(names) == 0 {
		// Memory is first, because a host that has been full makes larger cgroups until it is rebooted.
		names = []string{"memory", "rate", "burst"}
	}
	if err := run(names); err != nil {
		log.Fatal(err)
	}
}

func run(names []string) error {
	dir, err := os.MkdirTemp("", "startbench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	b := &bench{dir: dir}
	if err := payload.Build(dir + payload.Path); err != nil {
		return err
	}
	release, _ := os.ReadFile("/proc/sys/kernel/osrelease")
	fmt.Printf("real sandboxes (lean: %t, in an image: %t), %d CPUs, Linux %s\n", *lean, *inImage, goruntime.NumCPU(), strings.TrimSpace(string(release)))
	for _, name := range names {
		measure, ok := measures[name]
		if !ok {
			return fmt.Errorf("there is no measure named %q", name)
		}
		if err := measure(b); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

// The two programs: one writes 20 KB and exits, and one sleeps.
var (
	brief   = payload.Spec{Key: "brief", ResultBytes: 20_000}
	sleeper = payload.Spec{Key: "sleeper", Lifetime: time.Hour}
)
