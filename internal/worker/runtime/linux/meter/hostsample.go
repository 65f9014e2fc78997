package meter

import (
	"bytes"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// A cpuSample is one reading of /proc/stat.
type cpuSample struct {
	at   time.Time
	Cpus []CPUTimes
}

// CPUTimes are what one CPU has done since the host began.
type CPUTimes struct {
	number             int
	work, idle, stolen time.Duration
}

// readCPUTimes returns none if it fails, and then every wait is believed.
func readCPUTimes() []CPUTimes {
	text, _ := kernel.ReadAll("/proc/stat")
	return parseCPUTimes(text)
}

// parseCPUTimes takes a tenth of the time of a parser for the whole file, which proc_stat(5) describes.
func parseCPUTimes(text []byte) (cpus []CPUTimes) {
	const number, user, nice, system, idle, ioWait, irq, softIRQ, steal = 0, 1, 2, 3, 4, 5, 6, 7, 8
	_, text, _ = bytes.Cut(text, []byte("\n")) // their sum
	for line := range bytes.Lines(text) {
		line, isCPU := bytes.CutPrefix(line, []byte("cpu"))
		if !isCPU {
			break
		}
		var fields [steal + 1]time.Duration
		at := 0
		for _, c := range line {
			if '0' <= c && c <= '9' {
				fields[at] = fields[at]*10 + time.Duration(c-'0')
			} else if at++; at == len(fields) {
				break
			}
		}
		work := fields[user] + fields[nice] + fields[system] + fields[irq] + fields[softIRQ]
		cpus = append(cpus, CPUTimes{int(fields[number]), work * hostTick, (fields[idle] + fields[ioWait]) * hostTick, fields[steal] * hostTick})
	}
	return cpus
}
