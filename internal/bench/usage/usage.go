// Package usage measures, from /proc, the CPU and memory that each role takes on one machine.
package usage

import (
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// Bench is the role of this process: the load, the observer, or both.
const Bench = "bench"

// sampleEvery bounds the CPU time that is missed when a node is killed.
const sampleEvery = time.Second

// Role is what the processes of one role took. A worker's sandboxes and helpers are not in it.
type Role struct {
	Processes  int     `json:"processes"`
	CPUSeconds float64 `json:"cpu_s"`
	// PeakMiB is the highest sum of their private resident memory.
	PeakMiB float64 `json:"peak_mib"`
}

// Plus adds the use of other processes.
func (r Role) Plus(o Role) Role {
	return Role{r.Processes + o.Processes, r.CPUSeconds + o.CPUSeconds, r.PeakMiB + o.PeakMiB}
}

// Machine is a machine and what it was used for.
type Machine struct {
	Host      string `json:"host"`
	CPU       string `json:"cpu"`
	Cores     int    `json:"cores"`
	MemoryMiB uint64 `json:"memory_mib"`
	Kernel    string `json:"kernel"`

	Seconds float64 `json:"seconds"`
	// BusyCPUSeconds and PeakUsedMiB count everything: sandboxes, the kernel and other programs.
	BusyCPUSeconds float64         `json:"busy_cpu_s"`
	PeakUsedMiB    uint64          `json:"peak_used_mib"`
	Roles          map[string]Role `json:"roles"`
}

// A Meter samples until it is stopped.
type Meter struct {
	fs    procfs.FS
	nodes func() map[int]string

	machine    Machine
	began      time.Time
	busyBefore float64
	cpuOf      map[process]float64 // at the last sample
	stop       chan struct{}
	stopped    chan struct{}
}

type process struct {
	pid     int
	started uint64
}

// Start measures this process, and those whose roles nodes gives by pid.
func Start(nodes func() map[int]string) (*Meter, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	m := &Meter{fs: fs, nodes: nodes, began: time.Now(), cpuOf: map[process]float64{}, stop: make(chan struct{}), stopped: make(chan struct{})}
	m.describeMachine()
	m.busyBefore = m.busySeconds()
	m.sample()
	m.machine.Roles = map[string]Role{} // what they took before now does not count
	go func() {
		defer close(m.stopped)
		for last := false; !last; m.sample() {
			select {
			case <-time.After(sampleEvery):
			case <-m.stop:
				last = true
			}
		}
	}()
	return m, nil
}

// Stop returns what was used since Start.
func (m *Meter) Stop() Machine {
	close(m.stop)
	<-m.stopped
	m.machine.Seconds = time.Since(m.began).Seconds()
	m.machine.BusyCPUSeconds = m.busySeconds() - m.busyBefore
	return m.machine
}

// describeMachine leaves out whatever it cannot learn.
func (m *Meter) describeMachine() {
	m.machine = Machine{Cores: runtime.NumCPU(), Roles: map[string]Role{}}
	m.machine.Host, _ = os.Hostname()
	if cpus, _ := m.fs.CPUInfo(); len(cpus) > 0 {
		m.machine.CPU = cpus[0].ModelName
	}
	if release, _ := m.fs.SysctlStrings("kernel.osrelease"); len(release) > 0 {
		m.machine.Kernel = release[0]
	}
}

func (m *Meter) busySeconds() float64 {
	stat, _ := m.fs.Stat()
	c := stat.CPUTotal
	return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ
}

func (m *Meter) sample() {
	nodes := m.nodes()
	nodes[os.Getpid()] = Bench
	now := map[string]Role{}
	for pid, role := range nodes {
		if cpuSeconds, mib, ok := m.measure(pid); ok {
			now[role] = now[role].Plus(Role{1, cpuSeconds, mib})
		}
	}
	for role, sum := range now {
		before := m.machine.Roles[role]
		m.machine.Roles[role] = Role{max(before.Processes, sum.Processes), before.CPUSeconds + sum.CPUSeconds, max(before.PeakMiB, sum.PeakMiB)}
	}
	if memory, _ := m.fs.Meminfo(); memory.MemTotal != nil && memory.MemAvailable != nil {
		m.machine.MemoryMiB = *memory.MemTotal >> 10
		m.machine.PeakUsedMiB = max(m.machine.PeakUsedMiB, (*memory.MemTotal-*memory.MemAvailable)>>10)
	}
}

// measure returns the CPU that a process has taken since it was last measured, and its memory.
func (m *Meter) measure(pid int) (cpuSeconds, mib float64, ok bool) {
	proc, err := m.fs.Proc(pid)
	if err != nil {
		return 0, 0, false
	}
	stat, statErr := proc.Stat()
	pages, pagesErr := proc.Statm()
	if statErr != nil || pagesErr != nil {
		return 0, 0, false
	}
	id := process{pid, stat.Starttime}
	cpuSeconds, m.cpuOf[id] = stat.CPUTime()-m.cpuOf[id], stat.CPUTime()
	return cpuSeconds, float64(pages.Resident-pages.Shared) * float64(os.Getpagesize()) / (1 << 20), true
}

// FindNodes returns a function for Start that finds every node on this machine by its command line.
// It looks at each process once, since there may be tens of thousands of sandboxes among them.
func FindNodes(roles []string) func() map[int]string {
	known := map[int]string{}
	return func() map[int]string {
		procs, _ := procfs.AllProcs()
		nodes, seen := map[int]string{}, make(map[int]string, len(procs))
		for _, proc := range procs {
			role, found := known[proc.PID]
			if !found {
				if args, _ := proc.CmdLine(); len(args) > 1 && slices.Contains(roles, args[1]) {
					role = args[1]
				}
			}
			if seen[proc.PID] = role; role != "" {
				nodes[proc.PID] = role
			}
		}
		known = seen
		return nodes
	}
}
