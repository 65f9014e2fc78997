package hostdir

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
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

const (
	UIDsPerDock = IDsPerRange
	MaxDocks    = admission.MaxWorkers
	// rootlessUID is what sandboxes see when they all have one uid on the host.
	rootlessUID = 1000

	// SweepAfter lets workers that were killed together all come back for their docks.
	SweepAfter = 15 * time.Second
	// othersDyingTime is how long a worker waits for another's sandboxes to die. They can take minutes, and it can do without their dock.
	othersDyingTime = time.Second
)

// A Dock is a number that one worker of the host has, and with it the cgroups of its slots.
// Its file names that worker and then lists the cgroups, until none of the worker's sandboxes is alive.
//
// A killed worker's cgroups go to whoever takes its dock next, since removing them and making new
// ones takes locks of the whole host: see journal/restarting-a-full-host.md.
type Dock struct {
	Number     int
	cgroupName string
	FirstUID   int64
	Host       *admission.Host // nil in a sweep that nobody waits for
	Turns      *Gate           // likewise; see inTurn
	File       *os.File
	owner      string
	Stale      []string // cgroups of an earlier worker, who had inherited others
}

// dockPath has the name that older builds use, since they must not take the same dock.
func dockPath(hostDir string, number int) string {
	return filepath.Join(hostDir, "seat-"+strconv.Itoa(number))
}

// OwnerOf names a worker by the lock on its directory.
func OwnerOf(dirLock *os.File) (string, error) {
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

// TakeDock takes the dock of the owner's last life, or else the first that is free. When it returns,
// no sandbox is alive of that life, or of whoever had the dock.
func TakeDock(hostDir, owner string) (*Dock, error) {
	if d, err := retakeDock(hostDir, owner); d != nil || err != nil {
		return d, err
	}
	for number := range MaxDocks {
		d, err := tryDock(hostDir, number, owner, othersDyingTime)
		if !errors.Is(err, unix.EWOULDBLOCK) && !errors.Is(err, unix.EBUSY) {
			return d, err
		}
	}
	return nil, fmt.Errorf("this host has %d workers already", MaxDocks)
}

// retakeDock returns nil if no dock has the owner's name.
func retakeDock(hostDir, owner string) (taken *Dock, err error) {
	for number := 0; taken == nil && err == nil; number++ {
		// Another worker that holds it takes the name off, once it has seen the sandboxes dead.
		err = kernel.RetryWhile(unix.EWOULDBLOCK, func() error {
			named, _, err := readDock(dockPath(hostDir, number))
			if named == owner {
				taken, err = tryDock(hostDir, number, owner, kernel.DyingTime)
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
func tryDock(hostDir string, number int, owner string, patience time.Duration) (*Dock, error) {
	file, err := kernel.TryLock(dockPath(hostDir, number))
	if err != nil {
		return nil, err
	}
	_, dirs, err := readDock(file.Name())
	if err == nil && len(dirs) > 0 {
		err = cgroup.AwaitVacant(dirs, patience)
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
	return &Dock{Number: number, cgroupName: name, File: file, owner: owner}, nil
}

// ClearUp removes the stale cgroups of a worker's own dock. A host's workers take turns, and remove only a few a second
// while it has starts, or every start would wait for the kernel's lock.
func ClearUp(hostDir string, stale []string, host admission.Host) {
	turn, err := os.OpenFile(filepath.Join(hostDir, "clearing"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return // the worker does all this as it stops
	}
	defer turn.Close()
	if kernel.RetryWhile(unix.EINTR, func() error { return unix.Flock(int(turn.Fd()), unix.LOCK_EX) }) != nil {
		return
	}
	for _, dir := range stale {
		_ = cmp.Or(cgroup.EachSlot(dir, func(slot string) error {
			if !host.Idle(time.Now()) {
				time.Sleep(RestockDelay)
			}
			return cgroup.RemoveAndRest(slot)
		}), cgroup.RemoveWithSlots(dir))
	}
}

// SweepUnlessSwept leaves the sweep to any worker of the host that has begun one since then. Each sweep
// looks at every dock, so hundreds of workers that start together must not all make their own.
func SweepUnlessSwept(hostDir string, since time.Time) {
	stamp := filepath.Join(hostDir, "swept")
	if info, err := os.Stat(stamp); err == nil && info.ModTime().After(since) {
		return
	}
	_ = os.WriteFile(stamp, []byte("\n"), 0o600) // without it, the others sweep too
	SweepDocks(hostDir, nil, nil)
}

// SweepDocks clears up after workers that were killed, or stopped on a busy host, and have not come back.
// A worker that stops waits for it. So if it is slow beside starts, it leaves the rest to those neighbours, as removeSlots does.
func SweepDocks(hostDir string, host *admission.Host, turns *Gate) {
	for number, began := 0, time.Now(); ; number++ {
		path := dockPath(hostDir, number)
		if info, err := os.Stat(path); err != nil {
			return // that was the last
		} else if info.Size() == 0 {
			continue
		}
		if host != nil && time.Since(began) > sweepPatience && !host.Idle(time.Now()) {
			_ = askForSweep(hostDir) // or else the next worker to start or stop makes one
			return
		}
		if file, err := kernel.TryLock(path); err == nil {
			_ = errors.Join((&Dock{File: file, Host: host, Turns: turns}).Clear(othersDyingTime), file.Close()) // the next sweep tries again
		}
	}
}

// UID is the one that a slot's sandboxes have on the host.
func (d *Dock) UID(slot int) int {
	if os.Geteuid() != 0 {
		return rootlessUID
	}
	return int(d.FirstUID) + slot
}

// Settle puts the owner's name on the dock, and makes its cgroups, if it may have any.
func (d *Dock) Settle(c *cgroup.Group) error {
	var dirs []string
	if c != nil {
		c.Name(d.cgroupName)
		dirs = c.Dirs
	}
	_, earlier, _ := readDock(d.File.Name())
	d.Stale = slices.DeleteFunc(earlier, func(dir string) bool { return slices.Contains(dirs, dir) || unix.Access(dir, unix.F_OK) != nil })
	content := strings.Join(slices.Concat([]string{d.owner}, dirs, d.Stale), "\n") + "\n"
	if _, err := d.File.WriteAt([]byte(content), 0); err != nil {
		return err
	}
	if err := d.File.Truncate(int64(len(content))); err != nil || c == nil {
		return err
	}
	return c.Make()
}

// RemoveStale leaves what it cannot remove to clear.
func (d *Dock) RemoveStale() {
	for _, dir := range d.Stale {
		_ = cgroup.RemoveWithSlots(dir)
	}
	d.Stale = nil
}

func (d *Dock) Clear(patience time.Duration) error {
	owner, dirs, err := readDock(d.File.Name())
	if err == nil && len(dirs) > 0 {
		err = cgroup.AwaitVacant(dirs, patience)
	}
	if err != nil {
		return err
	}
	// The rest can take minutes on a crowded host, and its owner need not wait for it.
	if _, err := d.File.WriteAt([]byte(strings.Repeat("-", len(owner))), 0); err != nil {
		return err
	}
	remove := d.politeRemover()
	for _, dir := range dirs {
		if unix.Access(dir+"/memory.stat", unix.F_OK) == nil && !d.removeSlots(dir) {
			return askForSweep(filepath.Dir(d.File.Name()))
		}
		if err := cmp.Or(cgroup.EachSlot(dir, remove), cgroup.RemoveWithSlots(dir)); err != nil {
			return err
		}
	}
	return d.File.Truncate(0)
}

// politeRemover is for the hierarchies other than memory's, whose cgroups take the same lock but leave the kernel less to do afterwards.
// It rests while starts are late, for a second at most, or always in a sweep that nobody waits for.
func (d *Dock) politeRemover() func(dir string) error {
	patience := time.Second
	return func(dir string) error {
		began := time.Now()
		if d.Host != nil && (patience < 0 || !d.Host.Lagging(began)) {
			return d.inTurn(cgroup.Remove, dir)
		}
		defer func() { patience -= time.Since(began) }()
		return d.inTurn(cgroup.RemoveAndRest, dir)
	}
}

// unclearedName is a file that asks the host's workers for a sweep.
const unclearedName = "uncleared"

func askForSweep(hostDir string) error {
	return os.WriteFile(filepath.Join(hostDir, unclearedName), nil, 0o600)
}

// sweepPatience outlasts the signs of a stopping worker's own starts.
const sweepPatience = 1500 * time.Millisecond

// removeSlots gives up, and returns false, if that is slow beside starts which go on without this worker.
// Then the next worker takes the rest over, or those neighbours remove them once they are idle.
func (d *Dock) removeSlots(dir string) bool {
	const fewSlots = 32
	slots, _ := filepath.Glob(dir + "/[0-9]*") // what fails here is tried again at once
	for began := time.Now(); len(slots) > 0; slots = slots[1:] {
		if len(slots) > fewSlots && time.Since(began) > sweepPatience && d.Host != nil && !d.Host.Idle(time.Now()) {
			return false
		}
		_ = d.removeSlot(slots[0])
	}
	return true
}

// removeSlot rests only if there are starts to make way for.
func (d *Dock) removeSlot(dir string) error {
	if d.Host != nil && d.Host.Idle(time.Now()) {
		return d.inTurn(cgroup.Remove, dir)
	}
	return d.inTurn(cgroup.RemoveAndRest, dir)
}

// inTurn removes a cgroup as spares are made, by a few of the host's workers at a time. Or a start would queue behind all that are stopping.
func (d *Dock) inTurn(remove func(dir string) error, dir string) error {
	if d.Turns != nil {
		defer d.Turns.Leave(d.Turns.EnterAmong(SparePasses, SparePassTime))
	}
	return remove(dir)
}

func (d *Dock) Leave() error { return errors.Join(d.Clear(kernel.DyingTime), d.File.Close()) }

// RestockDelay keeps the making of spares out of the burst that has drawn on them.
const RestockDelay = 200 * time.Millisecond

// SweepIfAsked begins a sweep if a worker has left its cgroups behind, and the host is now idle.
func SweepIfAsked(hostDir string, host *admission.Host, turns *Gate) {
	if host.Idle(time.Now()) && unix.Unlink(filepath.Join(hostDir, unclearedName)) == nil {
		go SweepDocks(hostDir, host, turns)
	}
}
