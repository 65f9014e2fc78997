package linux

import (
	"os"
	"time"
)

// A cpuMeter reads a cgroup's CPU time through a file that stays open, which costs a fraction of opening it each time.
type cpuMeter struct {
	*os.File // nil if there is none to read
	label    string
	unit     time.Duration
}

func openCPUMeter(c *cgroups) (m cpuMeter) {
	switch {
	case c == nil:
	case c.v2:
		m.File, _ = os.Open(c.cpuDir() + "/cpu.stat")
		m.label, m.unit = "usage_usec ", time.Microsecond
	default:
		m.File, _ = os.Open(c.dirs[c.usageAt] + "/cpuacct.usage")
		m.unit = time.Nanosecond
	}
	return m
}

func (m cpuMeter) used() (_ time.Duration, known bool) {
	var count int64
	known = scanAfter(m.File, m.label, &count)
	return time.Duration(count) * m.unit, known
}
