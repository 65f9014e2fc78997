package tracing

import (
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A program is starved if, over any stretch of its time, it was stalled for 1/StarvedFraction of that and StarvedAfter more.
const StarvedFraction, StarvedAfter = 4, 500 * time.Millisecond

// A StallCount is the kernel's count of the time for which a cgroup's threads were runnable, and had fewer CPUs than they could use.
// It misses no stretch, however short, and no thread. Of threads that wait behind each other or have narrowed their affinity,
// it counts only that one should be running. A nil StallCount counts nothing.
type StallCount struct {
	tallies int
	cgroup  Key
	// SeesSteal says that it includes what a hypervisor steals, which depends on how the kernel was built.
	SeesSteal bool
}

// CountStalls begins to count for the cgroup of the CPU controller at dir. The caller must call End.
func (t *Tracer) CountStalls(dir string, limitCores float64) (*StallCount, error) {
	if t == nil {
		return nil, nil
	}
	var stat unix.Stat_t
	if err := unix.Stat(dir, &stat); err != nil {
		return nil, err
	}
	c, now, cpus := &StallCount{t.host.tallies, *(*Key)(unsafe.Pointer(&stat.Ino)), t.showsSteal}, nowNs(), int64(runtime.NumCPU())
	fresh := tally{beganNs: now, lastNs: now, limitMillis: min(int64(limitCores*1000), cpus*1000), cpus: cpus, starvingNs: int64(StarvedAfter)}
	if err := element(c.tallies, unix.BPF_MAP_UPDATE_ELEM, c.cgroup, &fresh); err != nil {
		return nil, err
	}
	return c, nil
}

// Stalls are a count as of the last time that a thread of its cgroup woke, ran or left a CPU.
type Stalls struct {
	Total     time.Duration
	StarvedAt time.Time // the end of the last stretch that starved it, or zero
}

// Read makes one system call.
func (c *StallCount) Read() (s Stalls) {
	var now tally
	if c != nil {
		_ = element(c.tallies, unix.BPF_MAP_LOOKUP_ELEM, c.cgroup, &now) // it is there until End
	}
	if s.Total = time.Duration(now.stalledNs); now.starvedAtNs != 0 {
		s.StarvedAt = time.Now().Add(-sinceNs(now.starvedAtNs))
	}
	return s
}

// End is called once.
func (c *StallCount) End() {
	if c != nil {
		_ = element[tally](c.tallies, unix.BPF_MAP_DELETE_ELEM, c.cgroup, nil) // it is there
	}
}
