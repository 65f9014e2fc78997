package linux

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images/server"
)

const loopControl = "/dev/loop-control"

// A volume is a filesystem in a file, on a loop device. It is mounted nowhere that has a name, so when
// the worker and its sandboxes are gone, however that comes about, the kernel frees it all.
type volume struct {
	kind, device string
	options      []string
	root         *os.File // keeps the filesystem open between sandboxes
	number       uint64   // the device's
	statistics   *os.File

	stalls    atomic.Int64
	overdue   atomic.Int64 // how much longer its requests have taken than the slowest sound disk's would
	delayedUs atomic.Int64 // when either last grew
	measured  deviceWork

	fetches    *server.Waits // nil unless it is an image
	fetchedFor time.Duration
}

// The slowest sound disk takes so long for each request, and for each of its sectors: 8 MiB a second.
const slowestRequest, slowestSector = 10 * time.Millisecond, time.Second / (8 << 20 / 512)

// deviceWork is what a device has done since it was made.
type deviceWork struct {
	requests, sectors int64 // completed
	busy              time.Duration
	waiting           bool // requests are in flight
}

// openStatistics returns nil for a filesystem that is not on one block device. The file is kept open, since any path
// through /sys takes a lock for which the making of disks and networks would queue: see sysfs.go.
func openStatistics(device uint64) *os.File {
	file, _ := os.Open(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device)))
	return file
}

// readStatistics returns no fields if the file is nil, or has been closed.
func readStatistics(file *os.File) (fields []string) {
	_ = withFD(file, func(fd int) error {
		var text [256]byte
		size, err := unix.Pread(fd, text[:], 0)
		fields = strings.Fields(string(text[:max(size, 0)]))
		return err
	})
	return fields
}

func (v *volume) close() {
	v.root.Close()
	v.statistics.Close()
}

func (v *volume) measure() {
	if work, known := readDeviceWork(v.statistics); known {
		v.noticeDelays(work)
	}
}

func readDeviceWork(statistics *os.File) (_ deviceWork, known bool) {
	// Documentation/block/stat.rst of Linux has the fields.
	const reads, readSectors, writes, writtenSectors, inFlight, busyMs = 0, 2, 4, 6, 8, 9
	fields := readStatistics(statistics)
	if len(fields) <= busyMs {
		return deviceWork{}, false
	}
	field := func(i int) int64 {
		number, _ := strconv.ParseInt(fields[i], 10, 64)
		return number
	}
	return deviceWork{
		requests: field(reads) + field(writes), sectors: field(readSectors) + field(writtenSectors),
		busy: time.Duration(field(busyMs)) * time.Millisecond, waiting: field(inFlight) > 0,
	}, true
}

// overdueSince is how much longer the device has been busy than the slowest sound disk would have been.
func (now deviceWork) overdueSince(last deviceWork) time.Duration {
	allowed := time.Duration(now.requests-last.requests)*slowestRequest + time.Duration(now.sectors-last.sectors)*slowestSector
	return max(now.busy-last.busy-allowed, 0)
}

// noticeDelays counts a stall if the device has had requests in flight since the last call, and has completed none.
// A sandbox can keep its disk busy, but cannot make it stall, or do little while it is busy.
func (v *volume) noticeDelays(now deviceWork) {
	last := v.measured
	v.measured = now
	if v.hasFetched() {
		return
	}
	stalled, overdue := now.waiting && last.waiting && now.requests == last.requests, now.overdueSince(last)
	if stalled || overdue > 0 {
		v.delayedUs.Store(time.Now().UnixMicro())
	}
	if stalled {
		v.stalls.Add(1)
	}
	v.overdue.Add(int64(overdue))
}

// openVolume mounts a file, which is read-only if the options have "ro".
func openVolume(file *os.File, kind string, options ...string) (*volume, error) {
	device, err := attachLoop(file)
	if err != nil {
		return nil, fmt.Errorf("attach a loop device: %w", err)
	}
	defer device.Close()
	var stat unix.Stat_t
	if err := unix.Fstat(int(device.Fd()), &stat); err != nil {
		return nil, err
	}
	v := &volume{kind: kind, device: device.Name(), number: stat.Rdev, options: options}
	if v.root, err = v.mount(); err != nil {
		return nil, err
	}
	v.statistics = openStatistics(v.number)
	v.measure() // the device's counts include those of its earlier files
	return v, nil
}

// attachLoop returns a device that lets go of the file when it is last closed. It bypasses the file's page
// cache, since the filesystem inside has its own.
func attachLoop(file *os.File) (*os.File, error) {
	control, err := os.Open(loopControl)
	if err != nil {
		return nil, err
	}
	defer control.Close()
	config := unix.LoopConfig{Fd: uint32(file.Fd()), Size: 4096, Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR | unix.LO_FLAGS_DIRECT_IO}}
	for {
		lowest, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return nil, err
		}
		// The kernel names the same device to all who ask until one has it, which takes milliseconds. So the others spread out.
		const longestStep = 128
		for number, step := lowest, 2; ; number, step = number+1+rand.N(step), min(2*step, longestStep) {
			device, err := tryLoop(control, number, &config)
			if errors.Is(err, os.ErrNotExist) && number != lowest { // a container's /dev may show no new devices
				time.Sleep(time.Millisecond)
				break
			}
			if err != unix.EBUSY {
				return device, err
			}
		}
	}
}

// tryLoop makes the device if need be. It fails with EBUSY if another has it, or is about to.
// That is told by a lock on one byte of control, which lasts until that is closed.
func tryLoop(control *os.File, number int, config *unix.LoopConfig) (*os.File, error) {
	name, claim := fmt.Sprint("loop", number), unix.Flock_t{Type: unix.F_WRLCK, Start: int64(number), Len: 1}
	if unix.FcntlFlock(control.Fd(), unix.F_OFD_SETLK, &claim) == unix.EAGAIN || unix.Access("/sys/block/"+name+"/loop", unix.F_OK) == nil {
		return nil, unix.EBUSY
	}
	if unix.Access("/dev/"+name, unix.F_OK) != nil {
		_ = unix.IoctlSetInt(int(control.Fd()), unix.LOOP_CTL_ADD, number) // the open says whether it is there
	}
	device, err := os.OpenFile("/dev/"+name, os.O_RDWR, 0)
	if err == nil {
		if err = unix.IoctlLoopConfigure(int(device.Fd()), config); err == nil {
			return device, nil
		}
		device.Close()
	}
	if errors.Is(err, unix.ENXIO) || err == unix.EINTR { // the first says that it is being detached
		return nil, unix.EBUSY
	}
	return nil, err
}

// mount returns a new mount that is attached nowhere. After the first this is quick, since they share one superblock.
func (v *volume) mount() (*os.File, error) {
	context, err := unix.Fsopen(v.kind, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("fsopen "+v.kind, err)
	}
	defer unix.Close(context)
	err = unix.FsconfigSetString(context, "source", v.device)
	for _, option := range v.options {
		if name, value, hasValue := strings.Cut(option, "="); hasValue {
			err = errors.Join(err, unix.FsconfigSetString(context, name, value))
		} else {
			err = errors.Join(err, unix.FsconfigSetFlag(context, option))
		}
	}
	if err == nil {
		err = unix.FsconfigCreate(context)
	}
	if err != nil {
		return nil, fmt.Errorf("mount %s: %w", v.kind, err)
	}
	fd, err := unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NODEV|unix.MOUNT_ATTR_NOATIME)
	if err != nil {
		return nil, os.NewSyscallError("fsmount", err)
	}
	return os.NewFile(uintptr(fd), v.device), nil
}
