package scratch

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
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

const LoopControl = "/dev/loop-control"

// A Volume is a filesystem in a file, on a loop device. It is mounted nowhere that has a name, so when
// the worker and its sandboxes are gone, however that comes about, the kernel frees it all.
type Volume struct {
	kind, Device string
	options      []string
	Root         *os.File // keeps the filesystem open between sandboxes
	Number       uint64   // the device's
	Statistics   *os.File

	Stalls    atomic.Int64
	Overdue   atomic.Int64 // how much longer its requests have taken than the slowest sound disk's would
	DelayedUs atomic.Int64 // when either last grew
	measured  DeviceWork
	// OnOverdue is told each time that Overdue grows. The sandbox that has a scratch disk sets it.
	OnOverdue atomic.Pointer[func(by time.Duration)]

	Fetches    *server.Waits // nil unless it is an image
	fetchedFor time.Duration
}

// The slowest sound disk takes so long for each request, and for each of its sectors: 8 MiB a second.
const SlowestRequest, slowestSector = 10 * time.Millisecond, time.Second / (8 << 20 / 512)

// DeviceWork is what a device has done since it was made.
type DeviceWork struct {
	Requests, Sectors int64 // completed
	Busy              time.Duration
	ReadTime          time.Duration // the sum of its completed reads' times
	Waiting           bool          // requests are in flight
}

// OpenStatistics returns nil for a filesystem that is not on one block device. The file is kept open, since any path
// through /sys takes a lock for which the making of disks and networks would queue: see ../kernel/sysfs.go.
func OpenStatistics(device uint64) *os.File {
	file, _ := os.Open(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device)))
	return file
}

// ReadStatistics returns no fields if the file is nil, or has been closed.
func ReadStatistics(file *os.File) []string { return strings.Fields(kernel.ReadAgain(file)) }

func (v *Volume) Close() {
	v.Root.Close()
	v.Statistics.Close()
}

func (v *Volume) Measure() {
	if work, known := ReadDeviceWork(v.Statistics); known {
		v.NoticeDelays(work)
	}
}

func ReadDeviceWork(statistics *os.File) (_ DeviceWork, known bool) {
	// Documentation/block/stat.rst of Linux has the fields.
	const reads, readSectors, readMs, writes, writtenSectors, inFlight, busyMs = 0, 2, 3, 4, 6, 8, 9
	fields := ReadStatistics(statistics)
	if len(fields) <= busyMs {
		return DeviceWork{}, false
	}
	field := func(i int) int64 {
		number, _ := strconv.ParseInt(fields[i], 10, 64)
		return number
	}
	return DeviceWork{
		Requests: field(reads) + field(writes), Sectors: field(readSectors) + field(writtenSectors),
		Busy: time.Duration(field(busyMs)) * time.Millisecond, Waiting: field(inFlight) > 0,
		ReadTime: time.Duration(field(readMs)) * time.Millisecond,
	}, true
}

// OverdueSince is how much longer the device has been busy than the slowest sound disk would have been.
func (now DeviceWork) OverdueSince(last DeviceWork) time.Duration {
	allowed := time.Duration(now.Requests-last.Requests)*SlowestRequest + time.Duration(now.Sectors-last.Sectors)*slowestSector
	return max(now.Busy-last.Busy-allowed, 0)
}

// NoticeDelays counts a stall if the device has had requests in flight since the last call, and has completed none.
// A sandbox can keep its disk busy, but cannot make it stall, or do little while it is busy.
func (v *Volume) NoticeDelays(now DeviceWork) {
	last := v.measured
	v.measured = now
	if v.hasFetched() {
		return
	}
	stalled, overdue := now.Waiting && last.Waiting && now.Requests == last.Requests, now.OverdueSince(last)
	if stalled || overdue > 0 {
		v.DelayedUs.Store(time.Now().UnixMicro())
	}
	if stalled {
		v.Stalls.Add(1)
	}
	v.Overdue.Add(int64(overdue))
	if tell := v.OnOverdue.Load(); tell != nil && overdue > 0 {
		go (*tell)(overdue) // so that it holds up no other disk's measure
	}
}

// OpenVolume mounts a file, which is read-only if the options have "ro". It bypasses the file's page cache, since the filesystem inside has its own.
func OpenVolume(file *os.File, kind string, options ...string) (*Volume, error) {
	device, err := attachLoop(file, unix.LO_FLAGS_DIRECT_IO)
	if err != nil {
		return nil, fmt.Errorf("attach a loop device: %w", err)
	}
	defer device.Close()
	return mountDevice(device, kind, options)
}

// AttachEarly returns a read-only loop device for a file that has yet to be written, since attaching a file syncs it.
// It reads through the file's page cache.
func AttachEarly(file *os.File) (*os.File, error) { return attachLoop(file, unix.LO_FLAGS_READ_ONLY) }

// OpenAttached mounts such a device, once its file is whole.
func OpenAttached(device *os.File, kind string) (*Volume, error) {
	fd := int(device.Fd())
	if err := errors.Join(unix.IoctlSetInt(fd, unix.LOOP_SET_CAPACITY, 0), unix.IoctlSetInt(fd, unix.BLKFLSBUF, 0)); err != nil { // udev may have read it
		return nil, fmt.Errorf("renew a loop device: %w", err)
	}
	return mountDevice(device, kind, []string{"ro"})
}

func mountDevice(device *os.File, kind string, options []string) (_ *Volume, err error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(device.Fd()), &stat); err != nil {
		return nil, err
	}
	v := &Volume{kind: kind, Device: device.Name(), Number: stat.Rdev, options: options}
	if v.Root, err = v.Mount(); err != nil {
		return nil, err
	}
	v.Statistics = OpenStatistics(v.Number)
	v.Measure() // the device's counts include those of its earlier files
	return v, nil
}

// attachLoop returns a device that lets go of the file when it is last closed.
func attachLoop(file *os.File, flags uint32) (*os.File, error) {
	control, err := os.Open(LoopControl)
	if err != nil {
		return nil, err
	}
	defer control.Close()
	config := unix.LoopConfig{Fd: uint32(file.Fd()), Size: 4096, Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR | flags}}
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

// Mount returns a new mount that is attached nowhere. After the first this is quick, since they share one superblock.
func (v *Volume) Mount() (*os.File, error) {
	return Mount(v.kind, v.Device, v.options...)
}

// Mount returns a mount of a device or a file that is attached nowhere.
func Mount(kind, source string, options ...string) (*os.File, error) {
	context, err := unix.Fsopen(kind, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("fsopen "+kind, err)
	}
	defer unix.Close(context)
	err = unix.FsconfigSetString(context, "source", source)
	for _, option := range options {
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
		return nil, fmt.Errorf("mount %s: %w", kind, err)
	}
	fd, err := unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NODEV|unix.MOUNT_ATTR_NOATIME)
	if err != nil {
		return nil, os.NewSyscallError("fsmount", err)
	}
	return os.NewFile(uintptr(fd), source), nil
}

// hasFetched reports whether a read has waited for a fetch since the last call. That is no fault of the host's disk.
func (v *Volume) hasFetched() bool {
	if v.Fetches == nil {
		return false
	}
	before := v.fetchedFor
	v.fetchedFor, _ = v.Fetches.Waited()
	return v.fetchedFor > before
}
