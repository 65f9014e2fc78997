package linux

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/meter"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pulse"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/rootfs"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/scratch"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/supplies"
)

// beginMeter is called once the sandbox has its slot, its disks and its traces.
func (s *startup) beginMeter(spec *sandbox.Spec) {
	p := s.process
	e, traces := p.enclosure, &p.hostFaults.traces
	config := meter.Config{
		Sandbox: meteredProcess{p}, Cgroups: p.slot.Cgroups, LimitCores: float64(spec.CpuMillis) / 1000,
		Used: p.usageBefore.CPU, Throttles: p.slot.SettledThrottles(),
		Host: &e.cpus, RootDevice: e.rootDevices[traces.rootDir],
		Tracer: e.tracer, Account: traces.account, Key: p.traceKey,
	}
	if c := p.storage(); c != nil {
		config.Disk = meter.NewDiskWait(c.Disk.Statistics, c.Pool.Statistics)
		if c.Member != nil {
			config.Disk.JoinGroup(c.Member.Queues)
		}
		if c.Member.MountsVolumes() {
			config.Disk.AddVolumes(c.Member.Disk.Statistics, p.slot.Cgroups)
		}
	}
	if p.container.HasLayers() && config.RootDevice == nil {
		config.RootDevice = p.container.Pool.Statistics
	}
	if c := p.container; c != nil && c.Image != nil {
		config.Image = meter.NewImageWait(c.Image.Disk.Waits, c.Image.Statistics)
	}
	if e.namespace != 0 {
		config.Wakeups = e.wakeups
	}
	p.stalls.Begin(config)
	if c := p.storage(); c != nil {
		c.Disk.OnOverdue.Store(new(p.stalls.NoteSlowDisk))
	}
}

// A meteredProcess is what a meter sees of a sandbox.
type meteredProcess struct{ p *process }

func (m meteredProcess) SharesQuota() bool { return m.p.enclosure.slots.Shared.Covers(m.p.slot) }

func (m meteredProcess) MayPark(used time.Duration) bool {
	return m.p.visits.Load() == 0 && m.p.isSettledAt(used)
}

func (m meteredProcess) NoteParked(isParked bool) {
	if isParked {
		m.p.enclosure.noteAwake(-1)
	} else {
		m.p.enclosure.noteAwake(1)
	}
}

// noteAwake counts the sandboxes that are not parked, for what watches only those.
func (e *enclosure) noteAwake(sandboxes int) {
	e.guard.Pulse.Add(sandboxes)
	e.changes.Pulse.Add(sandboxes)
	e.quotaPulse.Add(sandboxes)
}

// beginPulses gives the guard of lean sandboxes less to do, since they have no sockets, the quickest way to take what it counts.
func (e *enclosure) beginPulses() {
	guardEvery, delay := pulse.Beat/2, time.Duration(0)
	if e.lean {
		guardEvery, delay = pulse.Beat, meter.UsualLookGap
	}
	e.guard.Pulse = pulse.New(guardEvery, supplies.MeasureEvery, delay)
	e.changes.Pulse = pulse.New(rootfs.ReadOpensEvery, supplies.MeasureEvery, delay)
	e.quotaPulse = pulse.New(pulse.Beat, supplies.MeasureEvery, meter.UsualLookGap)
	e.awake.Begin()
}

// openRootDevices returns the statistics of each root's disk, by the root's directory.
func (r *linuxRuntime) openRootDevices() map[string]*os.File {
	devices := map[string]*os.File{}
	for _, dir := range r.rootDirs {
		var stat unix.Stat_t
		if unix.Stat(dir, &stat) != nil {
			continue
		}
		if device := scratch.OpenStatistics(stat.Dev); device != nil {
			devices[dir], r.undo = device, append(r.undo, device.Close)
		}
	}
	return devices
}
