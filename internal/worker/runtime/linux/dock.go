package linux

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

const (
	uidsPerDock = idsPerRange
	maxDocks    = admission.MaxWorkers
	// rootlessUID is what sandboxes see when they all have one uid on the host.
	rootlessUID = 1000

	// sweepAfter lets workers that were killed together all come back for their docks.
	sweepAfter = 15 * time.Second
	// othersDyingTime is how long a worker waits for another's sandboxes to die. They can take minutes, and it can do without their dock.
	othersDyingTime = time.Second
)

// A dock is a number that one worker of the host has, and with it the cgroups of its slots.
// Its file names that worker and then lists the cgroups, until none of the worker's sandboxes is alive.
//
// A killed worker's cgroups go to whoever takes its dock next, since removing them and making new
// ones takes locks of the whole host: see journal/restarting-a-full-host.md.
type dock struct {
	number     int
	cgroupName string
	firstUID   int64
	host       *admission.Host // nil in a sweep that nobody waits for
	file       *os.File
	owner      string
	stale      []string // cgroups of an earlier worker, who had inherited others
}

// dockPath has the name that older builds use, since they must not take the same dock.
func dockPath(hostDir string, number int) string {
	return filepath.Join(hostDir, "seat-"+strconv.Itoa(number))
}

// ownerOf names a worker by the lock on its directory.
func ownerOf(dirLock *os.File) (string, error) {
	var stat unix.Stat_t
	err := unix.Fstat(int(dirLock.Fd()), &stat)
	return fmt.Sprintf("%016x-%016x", stat.Dev, stat.Ino), err
}

// readDock returns no owner for a dock that has been cleared.
func readDock(path string) (owner string, cgroupDirs []string, err error) {
	content, err := os.ReadFile(path)
	if len(content) == 0 {
		return "", nil, err
	}
	lines := strings.Split(strings.TrimSuffix(string(content), "\n"), "\n")
	return lines[0], lines[1:], err
}

// takeDock takes the dock of the owner's last life, or else the first that is free. When it returns,
// no sandbox is alive of that life, or of whoever had the dock.
func takeDock(hostDir, owner string) (*dock, error) {
	if d, err := retakeDock(hostDir, owner); d != nil || err != nil {
		return d, err
	}
	for number := range maxDocks {
		d, err := tryDock(hostDir, number, owner, othersDyingTime)
		if !errors.Is(err, unix.EWOULDBLOCK) && !errors.Is(err, unix.EBUSY) {
			return d, err
		}
	}
	return nil, fmt.Errorf("this host has %d workers already", maxDocks)
}

// retakeDock returns nil if no dock has the owner's name.
func retakeDock(hostDir, owner string) (taken *dock, err error) {
	for number := 0; taken == nil && err == nil; number++ {
		// Another worker that holds it takes the name off, once it has seen the sandboxes dead.
		err = retryWhile(unix.EWOULDBLOCK, func() error {
			named, _, err := readDock(dockPath(hostDir, number))
			if named == owner {
				taken, err = tryDock(hostDir, number, owner, dyingTime)
			}
			return err
		})
	}
	if errors.Is(err, unix.EWOULDBLOCK) || errors.Is(err, unix.EBUSY) {
		return nil, fmt.Errorf("%w: %w", runtime.ErrStillDying, err)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) { // which is past the last dock
		return nil, fmt.Errorf("wait for the last run's sandboxes to die: %w", err)
	}
	return taken, nil
}

// tryDock fails with EWOULDBLOCK if the dock is held, and with EBUSY if its sandboxes will not die.
func tryDock(hostDir string, number int, owner string, patience time.Duration) (*dock, error) {
	file, err := tryLock(dockPath(hostDir, number))
	if err != nil {
		return nil, err
	}
	_, dirs, err := readDock(file.Name())
	if err == nil && len(dirs) > 0 {
		err = awaitVacant(dirs, patience)
	}
	var stat unix.Stat_t
	if err == nil {
		err = unix.Fstat(int(file.Fd()), &stat)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	// Workers that each have their own /dev/shm take the same numbers, so the cgroups are named after the very file that guards them.
	name := fmt.Sprintf("%d-%x-%x", number, stat.Dev, stat.Ino)
	return &dock{number: number, cgroupName: name, file: file, owner: owner}, nil
}

// clearUp removes the stale cgroups of a worker's own dock. A host's workers take turns, and remove only a few a second
// while it has starts, or every start would wait for the kernel's lock.
func clearUp(hostDir string, stale []string, host admission.Host) {
	turn, err := os.OpenFile(filepath.Join(hostDir, "clearing"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return // the worker does all this as it stops
	}
	defer turn.Close()
	if retryWhile(unix.EINTR, func() error { return unix.Flock(int(turn.Fd()), unix.LOCK_EX) }) != nil {
		return
	}
	for _, dir := range stale {
		_ = cmp.Or(eachSlot(dir, func(slot string) error {
			if !host.Idle(time.Now()) {
				time.Sleep(restockDelay)
			}
			return removeAndRest(slot)
		}), removeCgroups(dir))
	}
}

// sweepUnlessSwept leaves the sweep to any worker of the host that has begun one since then. Each sweep
// looks at every dock, so hundreds of workers that start together must not all make their own.
func sweepUnlessSwept(hostDir string, since time.Time) {
	stamp := filepath.Join(hostDir, "swept")
	if info, err := os.Stat(stamp); err == nil && info.ModTime().After(since) {
		return
	}
	_ = os.WriteFile(stamp, []byte("\n"), 0o600) // without it, the others sweep too
	sweepDocks(hostDir, nil)
}

// sweepDocks clears up after workers that were killed, or stopped on a busy host, and have not come back.
func sweepDocks(hostDir string, host *admission.Host) {
	for number := 0; ; number++ {
		path := dockPath(hostDir, number)
		if info, err := os.Stat(path); err != nil {
			return // that was the last
		} else if info.Size() == 0 {
			continue
		}
		if file, err := tryLock(path); err == nil {
			_ = errors.Join((&dock{file: file, host: host}).clear(othersDyingTime), file.Close()) // the next sweep tries again
		}
	}
}

func (d *dock) uid(slot int) int {
	if os.Geteuid() != 0 {
		return rootlessUID
	}
	return int(d.firstUID) + slot
}

// settle puts the owner's name on the dock, and makes its cgroups, if it may have any.
func (d *dock) settle(c *cgroups) error {
	var dirs []string
	if c != nil {
		c.name(d.cgroupName)
		dirs = c.dirs
	}
	_, earlier, _ := readDock(d.file.Name())
	d.stale = slices.DeleteFunc(earlier, func(dir string) bool { return slices.Contains(dirs, dir) || unix.Access(dir, unix.F_OK) != nil })
	content := strings.Join(slices.Concat([]string{d.owner}, dirs, d.stale), "\n") + "\n"
	if _, err := d.file.WriteAt([]byte(content), 0); err != nil {
		return err
	}
	if err := d.file.Truncate(int64(len(content))); err != nil || c == nil {
		return err
	}
	return c.make()
}

// removeStale leaves what it cannot remove to clear.
func (d *dock) removeStale() {
	for _, dir := range d.stale {
		_ = removeCgroups(dir)
	}
	d.stale = nil
}

func (d *dock) clear(patience time.Duration) error {
	owner, dirs, err := readDock(d.file.Name())
	if err == nil && len(dirs) > 0 {
		err = awaitVacant(dirs, patience)
	}
	if err != nil {
		return err
	}
	// The rest can take minutes on a crowded host, and its owner need not wait for it.
	if _, err := d.file.WriteAt([]byte(strings.Repeat("-", len(owner))), 0); err != nil {
		return err
	}
	remove := d.politeRemover()
	for _, dir := range dirs {
		if unix.Access(dir+"/memory.stat", unix.F_OK) == nil && !d.removeSlots(dir) {
			return os.WriteFile(filepath.Join(filepath.Dir(d.file.Name()), unclearedName), nil, 0o600)
		}
		if err := cmp.Or(eachSlot(dir, remove), removeCgroups(dir)); err != nil {
			return err
		}
	}
	return d.file.Truncate(0)
}

// politeRemover is for the hierarchies other than memory's, whose cgroups take the same lock but leave the kernel less to do afterwards.
// It rests while starts are late, for a second at most, or always in a sweep that nobody waits for.
func (d *dock) politeRemover() func(dir string) error {
	patience := time.Second
	return func(dir string) error {
		began := time.Now()
		if d.host != nil && (patience < 0 || !d.host.Lagging(began)) {
			return removeCgroup(dir)
		}
		defer func() { patience -= time.Since(began) }()
		return removeAndRest(dir)
	}
}

// unclearedName is a file that asks the host's workers for a sweep.
const unclearedName = "uncleared"

// removeSlots gives up, and returns false, if that is slow beside starts which go on without this worker.
// Then the next worker takes the rest over, or those neighbours remove them once they are idle.
func (d *dock) removeSlots(dir string) bool {
	const fewSlots, patience = 32, 1500 * time.Millisecond // which outlasts the signs of the worker's own starts
	slots, _ := filepath.Glob(dir + "/[0-9]*")             // what fails here is tried again at once
	for began := time.Now(); len(slots) > 0; slots = slots[1:] {
		if len(slots) > fewSlots && time.Since(began) > patience && d.host != nil && !d.host.Idle(time.Now()) {
			return false
		}
		_ = d.removeSlot(slots[0])
	}
	return true
}

func (r *linuxRuntime) sweepIfAsked() {
	if r.host.Idle(time.Now()) && unix.Unlink(filepath.Join(r.hostDir, unclearedName)) == nil {
		go sweepDocks(r.hostDir, &r.host)
	}
}

// removeSlot rests only if there are starts to make way for.
func (d *dock) removeSlot(dir string) error {
	if d.host != nil && d.host.Idle(time.Now()) {
		return removeCgroup(dir)
	}
	return removeAndRest(dir)
}

func (d *dock) leave() error { return errors.Join(d.clear(dyingTime), d.file.Close()) }
