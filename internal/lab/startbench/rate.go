package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// rate runs the same program from start to collected output, in a closed loop.
func rate(b *bench) error {
	var ours float64
	err := b.withFleet(1, *atOnce, func(f *fleet) (err error) {
		ours, err = measureRate("swarmbox", *atOnce, f.runBrief)
		return err
	})
	if err != nil || !*rivals {
		return err
	}
	rivals, err := b.prepareRivals()
	if err != nil {
		return err
	}
	for _, rival := range rivals {
		var best float64
		for _, atOnce := range []int{max(1, *atOnce/4), *atOnce} { // each is taken at its best
			theirs, err := measureRate(rival.name, atOnce, rival.run)
			if err != nil {
				return err
			}
			best = max(best, theirs)
		}
		fmt.Printf("swarmbox is %.1f times %s\n", ours/best, rival.name)
	}
	return nil
}

func measureRate(name string, atOnce int, run func() (stdout []byte, err error)) (float64, error) {
	var count atomic.Int64
	began, cpuBefore := time.Now(), hostCPU()
	err := each(atOnce, atOnce, func(int) error {
		for ; time.Since(began) < sandbox.Seconds(*seconds); count.Add(1) {
			if stdout, err := run(); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			} else if len(stdout) != brief.ResultBytes {
				return fmt.Errorf("%s returned %d bytes of %d", name, len(stdout), brief.ResultBytes)
			}
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	perSecond := float64(count.Load()) / time.Since(began).Seconds()
	time.Sleep(time.Second) // the kernel frees namespaces later, and that counts
	cpuMs := (hostCPU() - cpuBefore).Seconds() * 1000 / float64(count.Load())
	fmt.Printf("%-20s %3d at once: %6.0f starts/s, %6.2f ms of CPU each\n", name, atOnce, perSecond, cpuMs)
	return perSecond, nil
}

// hostCPU is the time that every CPU has been busy, so it includes the kernel's own threads.
func hostCPU() (busy time.Duration) {
	stat, _ := os.ReadFile("/proc/stat")
	fields := strings.Fields(string(stat))
	for _, column := range []int{1, 2, 3, 6, 7} { // user, nice, system, irq, softirq
		ticks, _ := strconv.Atoi(fields[column])
		busy += time.Duration(ticks) * 10 * time.Millisecond
	}
	return busy
}
