package observer

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/lab/payload"
)

// A holder is a payload whose memory is being measured.
type holder struct {
	root *root
	key  string
}

// MeasureMemory also records, until Close, how much memory each payload holds. It reads all of /proc, so it is for small runs.
func (o *Observer) MeasureMemory() {
	o.measuring.Go(func() {
		firstSeen := map[string]time.Time{}
		for tick := time.Tick(collectInterval); ; {
			select {
			case <-o.stop:
				return
			case <-tick:
				o.measure(o.findHolders(firstSeen))
			}
		}
	})
}

// findHolders returns the payloads by their directories in /proc. Each has its worker's pipe open.
// firstSeen has the other processes, which are soon passed over.
func (o *Observer) findHolders(firstSeen map[string]time.Time) map[string]holder {
	const execsWithin = 2 * time.Second
	holders := map[string]holder{}
	dirs, _ := filepath.Glob("/proc/[0-9]*") // the pattern is good
	for _, dir := range dirs {
		if at, known := firstSeen[dir]; !known {
			firstSeen[dir] = time.Now()
		} else if time.Since(at) > execsWithin {
			continue
		}
		if name, _ := os.ReadFile(dir + "/comm"); string(name) != filepath.Base(payload.Path)+"\n" {
			continue
		}
		pipe, err := os.Stat(dir + "/fd/4")
		command, _ := os.ReadFile(dir + "/cmdline") // it may have ended
		args := strings.Split(string(command), "\x00")
		for _, r := range o.roots {
			if own, _ := r.reports.Stat(); err == nil && len(args) > 1 && os.SameFile(pipe, own) {
				holders[dir] = holder{r, args[1]}
				delete(firstSeen, dir)
			}
		}
	}
	return holders
}

// measure reads each payload twice, and takes the lesser. So one that has died is not added to another that took its room.
func (o *Observer) measure(holders map[string]holder) {
	before := map[string]int64{}
	for dir := range holders {
		before[dir] = residentMiB(dir)
	}
	samples := map[*root]*history.Memory{}
	for dir, h := range holders {
		if samples[h.root] == nil {
			samples[h.root] = &history.Memory{Worker: h.root.worker, At: h.root.clock.Now(), MiB: map[string]int64{}}
		}
		held := samples[h.root].MiB
		held[h.key] = max(held[h.key], min(before[dir], residentMiB(dir))) // a descendant holds nothing
	}
	for r, sample := range samples {
		r.out.Add(sample)
	}
}

func residentMiB(dir string) int64 {
	var size, pages int64
	text, _ := os.ReadFile(dir + "/statm")
	_, _ = fmt.Sscan(string(text), &size, &pages) // a process that has ended holds nothing
	return pages * int64(os.Getpagesize()) >> 20
}
