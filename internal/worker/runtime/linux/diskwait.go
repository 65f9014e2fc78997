package linux

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// A scratch disk shares the host's disk with its neighbours'. While it has requests waiting there, the others' share of
// the queue is taken to be the share of its time that they have cost it.

// queueTimes are how long a device has had any request in flight, and the sum of its requests' times.
type queueTimes struct{ busy, queued time.Duration }

// readQueueTimes returns zeros for a filesystem that is not on one block device.
func readQueueTimes(statistics *os.File) queueTimes {
	const busyMs, queuedMs = 9, 10 // in Documentation/block/stat.rst of Linux
	fields := readStatistics(statistics)
	if len(fields) <= queuedMs {
		return queueTimes{}
	}
	busy, _ := strconv.ParseInt(fields[busyMs], 10, 64)
	queued, _ := strconv.ParseInt(fields[queuedMs], 10, 64)
	return queueTimes{time.Duration(busy) * time.Millisecond, time.Duration(queued) * time.Millisecond}
}

// A diskWait measures the stalls of one sandbox's scratch disk. It is nil for a sandbox that has none.
type diskWait struct {
	ownDevice, hostDevice *os.File // their statistics
	own, host             queueTimes
	busy                  time.Duration // its own disk, between the last two calls
}

func (c *container) newDiskWait() *diskWait {
	if c == nil {
		return nil
	}
	w := &diskWait{ownDevice: c.disk.statistics, hostDevice: c.pool.statistics}
	w.stall()
	return w
}

// stall counts from the last call.
func (w *diskWait) stall() time.Duration {
	if w == nil {
		return 0
	}
	return w.advance(readQueueTimes(w.ownDevice), readQueueTimes(w.hostDevice))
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
	if busy <= 0 || hostBusy <= 0 || hostQueued <= 0 {
		return 0
	}
	ownDepth, hostDepth := max(float64(ownQueued)/float64(busy), 1), float64(hostQueued)/float64(hostBusy)
	return time.Duration(float64(busy) * max(1-ownDepth/hostDepth, 0))
}

// A rootWait measures the stalls of a sandbox whose root is on a disk of the host.
type rootWait struct {
	device  *os.File // its statistics, or nil
	last    deviceWork
	wasInIt bool
}

// openRootDevices returns the statistics of each root's disk, by the root's directory.
func (r *linuxRuntime) openRootDevices() map[string]*os.File {
	devices := map[string]*os.File{}
	for _, dir := range r.rootDirs {
		var stat unix.Stat_t
		if unix.Stat(dir, &stat) != nil {
			continue
		}
		if device := openStatistics(stat.Dev); device != nil {
			devices[dir], r.undo = device, append(r.undo, device.Close)
		}
	}
	return devices
}

func newRootWait(device *os.File) rootWait {
	work, _ := readDeviceWork(device)
	return rootWait{device: device, last: work}
}

// stall counts from the last call. The whole host shares that disk, so its slowness counts only for a sandbox that has or had
// a thread waiting for I/O.
func (w *rootWait) stall(c *cgroups) time.Duration {
	work, known := readDeviceWork(w.device)
	if !known {
		return 0
	}
	return w.advance(work, func() bool { return c.hasThreadIn("D") })
}

func (w *rootWait) advance(work deviceWork, waitsForIO func() bool) time.Duration {
	overdue, wasInIt := work.overdueSince(w.last), w.wasInIt
	w.last, w.wasInIt = work, overdue > 0 && waitsForIO()
	if !w.wasInIt && !wasInIt {
		return 0
	}
	return overdue
}
