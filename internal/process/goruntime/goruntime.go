// Package goruntime fits the Go runtime to a process that wakes thousands of times a second for very little.
//
// Left alone, the runtime wakes a second thread whenever a goroutine hands work to another, collects a
// small heap many times a second, and grows each new goroutine's stack by copying. Together those cost
// more than the work. So a process gets threads and spare heap in proportion to what it has lately used
// (plan.go), and its goroutines are used again (goroutines.go).
package goruntime

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// The plan is updated as messages arrive, so a burst is noticed at once. A timer runs only until the plan has shrunk, so an idle
// process does no work.
const (
	// lookEveryBytes of messages make it worth a look. Each counts for messageBytes more than its size.
	lookEveryBytes, messageBytes = 1 << 20, 32 << 10
	// leastLookGap is long enough to measure CPU over.
	leastLookGap = 50 * time.Millisecond
)

var (
	started atomic.Bool
	work    atomic.Int64 // since it was last worth a look
	look    = make(chan struct{}, 1)
)

// Options says what sort of process this is.
type Options struct {
	// Blocks is set if it waits in system calls, such as fsync, which take a thread but no CPU.
	Blocks bool
	// Crowded is set if a machine may have a thousand like it, whose spare heaps would add up.
	Crowded bool
}

// Start takes charge of the whole process, until stop puts it back as it was. GOMAXPROCS becomes the
// most threads that it may have. If GOGC is set, the heap is left alone.
func Start(options Options) (stop func()) {
	CalmMonitor(usualSlack)
	if options.Crowded {
		go mapCodeInHugePages() // which may first read it from a disk
	}
	started.Store(true)
	gcPercent := debug.SetGCPercent(100)
	debug.SetGCPercent(gcPercent)
	p := newPlan(options, runtime.GOMAXPROCS(0), gcPercent, measure())
	was, fixedGC := p.setting, os.Getenv("GOGC") != ""
	apply := func(from, to setting) {
		if to.threads != from.threads {
			runtime.GOMAXPROCS(to.threads)
		}
		if to.gcPercent != from.gcPercent && !fixedGC {
			debug.SetGCPercent(to.gcPercent)
		}
	}

	stopping := make(chan struct{})
	go func() {
		calm := time.NewTimer(shrinkAfter)
		defer calm.Stop()
		for {
			select {
			case <-look:
			case <-calm.C:
			case <-stopping:
				apply(p.setting, was)
				stopping <- struct{}{}
				return
			}
			if from := p.setting; time.Since(p.last.at) >= leastLookGap {
				p.update(measure())
				apply(from, p.setting)
			}
			if p.setting != (setting{1, p.leastGCPercent}) {
				calm.Reset(shrinkAfter)
			}
		}
	}()
	return func() {
		started.Store(false)
		stopping <- struct{}{}
		<-stopping
	}
}

// Received is told of each message that the process is sent.
func Received(bytes int) {
	if work.Add(int64(bytes+messageBytes)) >= lookEveryBytes {
		work.Store(0)
		select {
		case look <- struct{}{}:
		default:
		}
	}
}

func measure() usage {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return usage{at: time.Now(), cpu: cpuUsed(), allocated: samples[0].Value.Uint64(), live: samples[1].Value.Uint64()}
}
