// Package usage measures, from /proc, the CPU, memory and disk that each role takes on one machine.
package usage

import (
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// Bench is the role of this process: the load, the observer, or both.
const Bench = "bench"

// Everything is not a role, but all that runs: sandboxes, the kernel and other programs too.
const Everything = "everything"

const (
	// sampleEvery bounds the CPU time that is missed when a node is killed.
	sampleEvery = time.Second
	// Only so many samples apart are sizes kept, since disks take a while to measure.
	samplesPerSize = 20
	// listedPerSample is how many processes are listed for each sample, on average. A node that is found late has all its CPU time counted then.
	listedPerSample = 5000
)

// Role is what the processes of one role took. A worker's sandboxes and helpers are not in it.
type Role struct {
	Processes  int     `json:"processes"`
	CPUSeconds float64 `json:"cpu_s"`
	// PeakMiB is the highest sum of their private resident memory.
	PeakMiB float64 `json:"peak_mib"`
}

// A Sample is the CPU time that each role took since the sample before.
type Sample struct {
	UnixMs int64          `json:"unix_ms"`
	CPUMs  map[string]int `json:"cpu_ms"`
	// StolenMs is the CPU time that the hypervisor took meanwhile.
	StolenMs     int    `json:"stolen_ms"`
	AvailableMiB uint64 `json:"available_mib"`
	// Sizes are in some samples only.
	Sizes map[string]Size `json:"sizes,omitempty"`
}

// Size is a role's private resident memory, and what its directories hold.
type Size struct {
	Memory Amount `json:"memory"`
	Disk   Amount `json:"disk"`
}

// An Amount is what all the nodes of a role take, and the largest of them.
type Amount struct {
	TotalMiB   float64 `json:"total_mib"`
	LargestMiB float64 `json:"largest_mib"`
}

func one(mib float64) Amount { return Amount{math.Ceil(mib), math.Ceil(mib)} }

// Plus adds other nodes.
func (a Amount) Plus(o Amount) Amount {
	return Amount{a.TotalMiB + o.TotalMiB, max(a.LargestMiB, o.LargestMiB)}
}

// Max is the most of two measurements of the same nodes.
func (s Size) Max(o Size) Size {
	most := func(a, b Amount) Amount { return Amount{max(a.TotalMiB, b.TotalMiB), max(a.LargestMiB, b.LargestMiB)} }
	return Size{most(s.Memory, o.Memory), most(s.Disk, o.Disk)}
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

	Roles   map[string]Role `json:"roles"`
	Samples []Sample        `json:"samples,omitempty"`
}

// A Meter samples until it is stopped.
type Meter struct {
	fs    procfs.FS
	nodes func() map[int]string
	dirs  map[string]string

	machine Machine
	before  procfs.CPUStat      // at the last sample
	cpuOf   map[process]float64 // at the last sample
	stop    chan struct{}
	stopped chan struct{}
}

type process struct {
	pid     int
	started uint64
}

// Start measures this process, and those whose roles nodes gives by pid. dirs gives the roles of
// directories to measure, if any.
func Start(nodes func() map[int]string, dirs map[string]string) (*Meter, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	m := &Meter{fs: fs, nodes: nodes, dirs: dirs, cpuOf: map[process]float64{}, stop: make(chan struct{}), stopped: make(chan struct{})}
	m.describeMachine()
	m.sample()
	// What they took before now does not count.
	m.machine.Roles, m.machine.Samples[0].CPUMs = map[string]Role{}, nil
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

// measureEverything returns the CPU that the machine has used since it was last measured, and its memory. It notes the rest in sample.
func (m *Meter) measureEverything(sample *Sample) (all Role) {
	if stat, err := m.fs.Stat(); err == nil {
		busy := func(c procfs.CPUStat) float64 { return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ }
		all.CPUSeconds, sample.StolenMs = busy(stat.CPUTotal)-busy(m.before), int(math.Round(1000*(stat.CPUTotal.Steal-m.before.Steal)))
		m.before = stat.CPUTotal
	}
	if memory, _ := m.fs.Meminfo(); memory.MemTotal != nil && memory.MemAvailable != nil {
		m.machine.MemoryMiB, all.PeakMiB = *memory.MemTotal>>10, float64((*memory.MemTotal-*memory.MemAvailable)>>10)
		sample.AvailableMiB = *memory.MemAvailable >> 10
	}
	return all
}

func (m *Meter) sample() {
	nodes := m.nodes()
	nodes[os.Getpid()] = Bench
	sample := Sample{UnixMs: time.Now().UnixMilli(), CPUMs: map[string]int{}}
	now, sizes := map[string]Role{Everything: m.measureEverything(&sample)}, map[string]Size{}
	for pid, role := range nodes {
		if cpuSeconds, mib, ok := m.measure(pid); ok {
			now[role] = now[role].Plus(Role{1, cpuSeconds, mib})
			sizes[role] = Size{Memory: sizes[role].Memory.Plus(one(mib))}
		}
	}
	for role, sum := range now {
		sample.CPUMs[role] = int(math.Round(sum.CPUSeconds * 1000))
		before := m.machine.Roles[role]
		m.machine.Roles[role] = Role{max(before.Processes, sum.Processes), before.CPUSeconds + sum.CPUSeconds, max(before.PeakMiB, sum.PeakMiB)}
	}
	if len(m.machine.Samples)%samplesPerSize == samplesPerSize-1 {
		measureDisks(m.dirs, sizes)
		sample.Sizes = sizes
	}
	m.machine.Samples = append(m.machine.Samples, sample)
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
// There may be tens of thousands of sandboxes among them. So it looks at each process once, and lists them at a bounded cost.
func FindNodes(roles []string) func() map[int]string {
	known, nodes, credit := map[int]string{}, map[int]string{}, 0
	return func() map[int]string {
		if credit += listedPerSample; credit < len(known) {
			return maps.Clone(nodes)
		}
		procs, _ := procfs.AllProcs()
		seen := make(map[int]string, len(procs))
		nodes, credit = map[int]string{}, 0
		for _, proc := range procs {
			role, found := known[proc.PID]
			if !found {
				if args, _ := proc.CmdLine(); len(args) > 1 && slices.Contains(roles, args[1]) {
					role = args[1]
				} else if len(args) > 0 && filepath.Base(args[0]) == "weed" {
					role = "store" // SeaweedFS
				}
			}
			seen[proc.PID] = role
			if role != "" {
				nodes[proc.PID] = role
			}
		}
		known = seen
		return maps.Clone(nodes)
	}
}
