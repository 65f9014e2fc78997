package main

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

// The lines of /proc/meminfo that a sandbox adds to. Together they are all of it: this process's
// share, the helpers, the program, and the kernel's objects, pooled ones included.
var memoryKinds = []string{"AnonPages", "Shmem", "PageTables", "KernelStack", "Slab", "Percpu"}

func memory(b *bench) error {
	before := memoryKB()
	return b.withFleet(1, *idle, func(f *fleet) error {
		if err := f.fill(*idle); err != nil {
			return err
		}
		time.Sleep(2 * time.Second)
		after, total, parts := memoryKB(), 0, []string{}
		for _, kind := range memoryKinds {
			total += after[kind] - before[kind]
			parts = append(parts, fmt.Sprint(kind, " ", (after[kind]-before[kind]) / *idle))
		}
		fmt.Printf("%d idle: %d KB each (%s)\n", *idle, total / *idle, strings.Join(parts, ", "))
		return nil
	})
}

func memoryKB() map[string]int {
	text, _ := os.ReadFile("/proc/meminfo")
	all := map[string]int{}
	for line := range strings.Lines(string(text)) {
		fields := strings.Fields(line)
		all[strings.TrimSuffix(fields[0], ":")], _ = strconv.Atoi(fields[1])
	}
	return all
}
