package rootfs

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pulse"
)

// The host can change a root while sandboxes run in it, as an upgrade of its packages does. A sandbox is lost if it opens
// or closes a file or directory that has changed since it began. Changes to anything else leave it alone.
// The kernel reports each open and each last close in a root, and the file's time of change tells the rest.
// That time moves in the kernel's ticks, so a change in a sandbox's first few milliseconds counts as one before it.

const (
	// ReadOpensEvery keeps room in the kernel's queue, whose bound is fs.fanotify.max_queued_events: 16,384 by default.
	ReadOpensEvery = pulse.Beat
	// opensPerRead bounds the descriptors that a read makes.
	opensPerRead = 16
	// maxLastCloses bounds the descriptors that are held to be closed in the background.
	maxLastCloses = 64
	// descriptorPatience is how long a verdict waits for the worker to have one.
	descriptorPatience = 5 * time.Second
	eventBytes         = int(unsafe.Sizeof(unix.FanotifyEventMetadata{}))
)

// Changes follows the roots of one enclosure.
type Changes struct {
	Pulse *pulse.Pulse

	mu    sync.Mutex
	opens *os.File // a fanotify group; nil if there are no views
	// latest has, for each mount's ID, the latest time of change of what was opened there. An ID is used again, but
	// what it had before is older than its new sandbox.
	latest map[int32]int64
	// writable has the overlays of each root's writable form.
	writable []map[string]string
	// held has one descriptor for each mount during a read, and closing has a token for each of those until it is closed.
	held    map[int32]int
	closing chan struct{}
	// missedNs is when an event was last found to be missing.
	missedNs int64
	// readThrough is a time before which every event has been read. Verdicts that wait together share one read, since
	// sandboxes can keep the queue full.
	readThrough time.Time
}

// A Watch is one sandbox's part of a Changes.
type Watch struct {
	Root    *Root
	Mounts  []int32
	BeganNs int64
	// sweptNs is the Changes' missedNs when the root was last swept for this sandbox.
	sweptNs int64
}

func NewWatch(r *Root) Watch {
	now := time.Now().UnixNano()
	return Watch{Root: r, BeganNs: now, sweptNs: now}
}

func (w *Watch) TakeMounts(body []byte) {
	for id := range slices.Chunk(body[:len(body)&^3], 4) {
		w.Mounts = append(w.Mounts, int32(binary.NativeEndian.Uint32(id)))
	}
}

func (c *Changes) Begin(opens *os.File, roots []*Root) {
	c.opens, c.latest, c.held, c.closing = opens, map[int32]int64{}, map[int32]int{}, make(chan struct{}, maxLastCloses)
	for _, r := range roots {
		c.writable = append(c.writable, r.Writable.Overlays())
	}
}

func (c *Changes) Run(ctx context.Context) {
	for c.opens != nil && c.Pulse.Await(ctx) {
		c.mu.Lock()
		c.readOpens()
		c.mu.Unlock()
	}
}

// Check fails if a change can have reached a sandbox.
func (c *Changes) Check(w *Watch) error {
	if len(w.Mounts) == 0 {
		return nil
	}
	latestNs, missedNs, err := c.latestIn(w.Mounts)
	if err == nil && latestNs < w.BeganNs && missedNs > w.sweptNs {
		latestNs, err = w.Root.Sweep.latestChange(w.Root.Writable.Overlays(), missedNs)
		w.sweptNs = missedNs
	}
	switch {
	case err != nil:
		return fmt.Errorf("its worker cannot tell whether its root has changed: %w", err)
	case latestNs >= w.BeganNs:
		return errors.New("its root changed on the host while it ran")
	}
	return nil
}

func (c *Changes) latestIn(mounts []int32) (latestNs, missedNs int64, err error) {
	asked := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	for began := time.Now(); !c.readThrough.After(asked) && !c.readOpens(); time.Sleep(ReadOpensEvery) {
		if time.Since(began) > descriptorPatience {
			return 0, 0, unix.EMFILE
		}
	}
	for _, id := range mounts {
		latestNs = max(latestNs, c.latest[id])
	}
	return latestNs, c.missedNs, nil
}

// readOpens reads only what is queued now, so that no sandbox can keep it going. It fails if the worker has no descriptor to spare.
func (c *Changes) readOpens() (done bool) {
	defer c.closeHeld()
	began := time.Now()
	raw, _ := c.opens.SyscallConn() // fails only for nil
	_ = raw.Control(func(group uintptr) {
		var events [opensPerRead]unix.FanotifyEventMetadata
		queued, _ := unix.IoctlGetInt(int(group), unix.TIOCINQ) // FIONREAD, which cannot fail here
		left := queued / eventBytes
		room := spareDescriptors(group, min(left, opensPerRead))
		for left > 0 && room > 0 {
			// An event whose file cannot be opened is dropped, and that is reported only if it is the first of a read.
			want := min(left, room)
			size, _ := unix.Read(int(group), unsafe.Slice((*byte)(unsafe.Pointer(&events)), want*eventBytes))
			got := max(size, 0) / eventBytes
			if got < want {
				c.miss()
				left--
			}
			for _, event := range events[:got] {
				c.note(int(event.Fd))
			}
			left -= got
		}
		done = left == 0
	})
	if done {
		c.readThrough = began
	}
	return done
}

// spareDescriptors returns how many more the process can have, up to a limit.
func spareDescriptors(open uintptr, limit int) (count int) {
	for ; count < limit; count++ {
		fd, err := unix.FcntlInt(open, unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			break
		}
		defer unix.Close(fd)
	}
	return count
}

func (c *Changes) note(fd int) {
	if fd == unix.FAN_NOFD { // the queue has overflowed
		c.miss()
		return
	}
	var status unix.Statx_t
	if err := unix.Statx(fd, "", unix.AT_EMPTY_PATH, unix.STATX_CTIME|unix.STATX_NLINK|unix.STATX_MNT_ID, &status); err != nil {
		unix.Close(fd)
		c.miss()
		return
	}
	id, changedNs := int32(status.Mnt_id), time.Unix(status.Ctime.Sec, int64(status.Ctime.Nsec)).UnixNano()
	defer c.release(id, fd)
	if changedNs <= c.latest[id] {
		return
	}
	if isWritable(fd) {
		changedNs = c.changedOnHost(fd, status.Nlink == 0)
	}
	if changedNs <= time.Now().UnixNano() { // a time in the future is from a clock that was wrong
		c.latest[id] = max(c.latest[id], changedNs)
	}
}

// release closes an event's descriptor. If its sandbox has gone, the last close on a mount takes the overlay apart, which
// waits for the kernel's other CPUs. Other verdicts must not wait for that, so one descriptor of each mount is closed apart.
func (c *Changes) release(id int32, fd int) {
	if _, isHeld := c.held[id]; !isHeld {
		select {
		case c.closing <- struct{}{}:
			c.held[id] = fd
			return
		default:
		}
	}
	unix.Close(fd)
}

func (c *Changes) closeHeld() {
	for _, fd := range c.held {
		go func() {
			unix.Close(fd)
			<-c.closing
		}()
	}
	clear(c.held)
}

func isWritable(fd int) bool {
	var mount unix.Statfs_t
	return unix.Fstatfs(fd, &mount) == nil && mount.Flags&unix.ST_RDONLY == 0
}

// changedOnHost is for a file of a writable root, whose own time may be that of the sandbox's write. It looks at each file of the host
// that could be beneath it. The file's name begins at the sandbox's root, or at its overlay once the sandbox has gone.
func (c *Changes) changedOnHost(fd int, isRemoved bool) (latestNs int64) {
	name, err := os.Readlink(fmt.Sprint("/proc/self/fd/", fd))
	if err != nil { // it is longer than any path of the host
		return 0
	}
	if isRemoved { // by the host, if that has changed its directory
		name = path.Dir(name)
	}
	for _, overlays := range c.writable {
		for at, dir := range overlays {
			for _, rest := range slices.Compact([]string{name, strings.TrimPrefix(name, at)}) {
				latestNs = max(latestNs, changedAt(dir, rest))
			}
		}
	}
	return latestNs
}

// changedAt is 0 for anything but a file or a directory. It follows no link, since the sandbox has chosen the name.
func changedAt(dir, name string) int64 {
	var status unix.Stat_t
	err := unix.Stat(dir, &status)
	for part := range strings.FieldsFuncSeq(name, func(r rune) bool { return r == '/' }) {
		if err != nil || status.Mode&unix.S_IFMT != unix.S_IFDIR {
			return 0
		}
		dir += "/" + part
		err = unix.Lstat(dir, &status)
	}
	if kind := status.Mode & unix.S_IFMT; err != nil || kind != unix.S_IFDIR && kind != unix.S_IFREG {
		return 0
	}
	return status.Ctim.Nano()
}

func (c *Changes) miss() { c.missedNs = time.Now().UnixNano() }

func (c *Changes) Close() { c.opens.Close() }
