package meter

import (
	"os"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/scratch"
)

// A scratch disk shares the host's disk with its neighbours'. While it has requests waiting there, the others' share of
// the queue is taken to be the share of its time that they have cost it.

// queueTimes are how long a device has had any request in flight, and the sum of its requests' times.
type queueTimes struct{ busy, queued time.Duration }

func readQueueTimes(statistics *os.File) (t queueTimes) {
	t.busy, t.queued = scratch.ReadQueueTimes(statistics)
	return t
}

// A diskWait measures the stalls of one sandbox's scratch disk. It is nil for a sandbox that has none.
type diskWait struct {
	ownDevice, hostDevice *os.File // their statistics
	own, host             queueTimes
	busy                  time.Duration   // its own disk, between the last two calls
	volumes               *volumesWait    // nil unless it mounts a group's
	group                 *scratch.Queues // its group's disks, or nil
	groupQueued           time.Duration
}

// A volumesWait adds the work of a group's volumes to that of one service's own disk, in the intervals in which that service
// waits for I/O. So the two disks are never each other's neighbours.
type volumesWait struct {
	device      *os.File
	waitsForIO  func() bool
	last, added queueTimes
}

// AddVolumes takes the statistics of their disk.
func (w *diskWait) AddVolumes(device *os.File, c *cgroup.Group) {
	w.volumes = &volumesWait{device: device, waitsForIO: func() bool { return c.HasThreadIn("D") }, last: readQueueTimes(device)}
}

// JoinGroup keeps the other services of a group from counting as neighbours. One of them could otherwise starve
// a service that it depends on, and so escape its verdict.
func (w *diskWait) JoinGroup(group *scratch.Queues) {
	group.Add(w.ownDevice)
	w.group, w.groupQueued = group, group.Queued()
}

func (w *diskWait) end() {
	if w != nil && w.group != nil {
		w.group.Remove(w.ownDevice)
	}
}

// add takes the times of the service's own disk and of the volumes', and what it last returned.
func (v *volumesWait) add(own, volumes, before queueTimes) queueTimes {
	busy, queued := volumes.busy-v.last.busy, volumes.queued-v.last.queued
	if v.last = volumes; busy > 0 && v.waitsForIO() {
		ownBusy := own.busy + v.added.busy - before.busy
		v.added = queueTimes{v.added.busy + max(busy-ownBusy, 0), v.added.queued + queued}
	}
	return queueTimes{own.busy + v.added.busy, own.queued + v.added.queued}
}

// NewDiskWait takes the statistics of a scratch disk, and of the host's disk below it.
func NewDiskWait(own, host *os.File) *diskWait {
	w := &diskWait{ownDevice: own, hostDevice: host}
	w.stall()
	return w
}

// stall counts from the last call.
func (w *diskWait) stall() time.Duration {
	if w == nil {
		return 0
	}
	own := readQueueTimes(w.ownDevice)
	if w.volumes != nil {
		own = w.volumes.add(own, readQueueTimes(w.volumes.device), w.own)
	}
	return w.advance(own, readQueueTimes(w.hostDevice))
}

// isIdle rules out a thread that sleeps until its asynchronous I/O is done.
func (w *diskWait) isIdle() bool {
	if w == nil {
		return true
	}
	work, known := scratch.ReadDeviceWork(w.ownDevice)
	return known && !work.Waiting
}

func (w *diskWait) lastBusy() time.Duration {
	if w == nil {
		return 0
	}
	return max(w.busy, 0)
}

func (w *diskWait) advance(own, host queueTimes) time.Duration {
	busy, ownQueued := own.busy-w.own.busy, own.queued-w.own.queued
	hostBusy, hostQueued := host.busy-w.host.busy, host.queued-w.host.queued
	w.own, w.host, w.busy = own, host, busy
	var siblingsQueued time.Duration
	if w.group != nil {
		all := w.group.Queued()
		siblingsQueued, w.groupQueued = max(all-w.groupQueued-ownQueued, 0), all
	}
	if busy <= 0 || hostBusy <= 0 || hostQueued <= 0 {
		return 0
	}
	ownDepth, hostDepth := max(float64(ownQueued)/float64(busy), 1), float64(hostQueued)/float64(hostBusy)
	ownDepth += float64(siblingsQueued) / float64(hostBusy)
	return time.Duration(float64(busy) * max(1-ownDepth/hostDepth, 0))
}

// NoteSlowDisk takes how much of the last second its scratch disk was busy for beyond the slowest sound disk.
// That needs no neighbour, so it is in no share of the queue, and it can fall between two looks.
func (m *Meter) NoteSlowDisk(overdue time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if overdue <= negligibleStall || m.cgroups == nil || m.paused || m.holds > 0 || !m.cgroups.HasThreadIn("D") {
		return
	}
	m.Parking.unpark()
	now := time.Now()
	for _, t := range m.timeouts {
		if from := now.Add(-overdue); from.After(t.began) {
			t.noteStall(t.stall(m, from), from)
		}
	}
	m.stalled += overdue
	for _, t := range m.timeouts {
		t.forIO += overdue
		t.noteStall(t.stall(m, now), now)
	}
}

// A rootWait measures the stalls of a sandbox whose root is on a disk of the host.
type rootWait struct {
	device  *os.File // its statistics, or nil
	last    scratch.DeviceWork
	wasInIt bool
}

func newRootWait(device *os.File) rootWait {
	work, _ := scratch.ReadDeviceWork(device)
	return rootWait{device: device, last: work}
}

// stall counts from the last call. The whole host shares that disk, so its slowness counts only for a sandbox that has or had
// a thread waiting for I/O.
func (w *rootWait) stall(c *cgroup.Group) time.Duration {
	work, known := scratch.ReadDeviceWork(w.device)
	if !known {
		return 0
	}
	return w.advance(work, func() bool { return c.HasThreadIn("D") })
}

func (w *rootWait) advance(work scratch.DeviceWork, waitsForIO func() bool) time.Duration {
	overdue, wasInIt := work.OverdueSince(w.last), w.wasInIt
	w.last, w.wasInIt = work, overdue > 0 && waitsForIO()
	if !w.wasInIt && !wasInIt {
		return 0
	}
	return overdue
}
