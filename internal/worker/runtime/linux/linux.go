// Package linux runs sandboxes as processes in Linux namespaces. docs/security.md says what they
// can and cannot do, and package helper draws the processes.
//
// A start takes a slot (a uid and its cgroups) and a network namespace from pools, waits its turn
// at the host's gate, and hands the spawner one end of a socket. Everything else about that
// sandbox goes over the socket, to and from its init.
package linux

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/egress"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/helper"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/tracing"
)

// Config describes one worker's runtime.
type Config struct {
	// Dir is for this worker alone. Sandboxes' scratch disks take up its filesystem's space.
	Dir string
	// Slots is the most sandboxes that will be live at once.
	Slots int
	// Roots maps names to the directories that are root filesystems. They are never modified.
	Roots map[string]string
	// Lean sandboxes have no /proc, sockets or System V IPC. They are contained just as tightly, and
	// take about half the memory on a host that has thousands: see journal/sandbox-memory.md.
	Lean bool
	// NewInits gives every sandbox a new init and new namespaces, where by default those of a run's last sandbox may be used again.
	// It is off since it takes more CPU, and has every start wait for the host's lock on cgroups. Turn it on if the sandboxes of one run
	// must not share even what we know of no way to see. See journal/default-kept-inits.md.
	NewInits bool
	// Spares is how many unused slots and network namespaces are kept ready; 0 means the defaults. Open makes the first,
	// unless the worker has run in Dir before.
	// A host makes only about 1,500 a second, and each takes up to 0.5 MB of the kernel's memory.
	Spares int
	// SpareWait is the longest that Open makes spares; 0 means DefaultSpareWait. The rest are made afterwards.
	SpareWait time.Duration
	// SharedCPUMillis, if not 0, is one CPU limit for all sandboxes that ask for at least that much,
	// until they need more between them. It is for hosts with tens of thousands that are mostly asleep.
	// Until it ends, a busy sandbox starves its neighbours, so it is not for work that is timed or rewarded.
	SharedCPUMillis int64
	// CPUMillis and MemoryMiB, if not 0, are what the host has for the sandboxes of all its workers.
	CPUMillis, MemoryMiB int64
	// CapacityMiB, if not 0, is the most memory that this worker's sandboxes may use together.
	CapacityMiB int64
	// Cluster names the worker's cluster. The workers of one count each other's promises of CPU, disk, memory and processes.
	Cluster string
	// OwnsProcess lets it raise its process's priority while its lease is running out. Another runtime's sandboxes could inherit that.
	OwnsProcess bool
	// Logger is told why sandboxes were lost. The default is slog's.
	Logger *slog.Logger
	// AllowNoLimits lets a user who is not root, and cannot make cgroups, run sandboxes with no limit on memory or CPU.
	AllowNoLimits bool
	// AllowUntraced lets it run where it cannot see every failure of its host, which may then be blamed on a program.
	AllowUntraced bool
}

// reservedFiles are the descriptors that sandboxes must leave for the rest of a worker.
const reservedFiles = 512

// filesPerCall is about the most that a command, a file call or a connection into a sandbox holds.
const filesPerCall = 4

type linuxRuntime struct {
	rootless    bool
	lean        bool
	ownsProcess bool
	logger      *slog.Logger
	hostDir     string
	dirLock     *os.File
	dock        *dock
	ids         *idRanges
	gate        *gate
	stockGate   *gate               // see inSpareTime
	calls       *semaphore.Weighted // those in progress in all its sandboxes
	host        admission.Host
	exits       runtime.ExitQueue
	program     *os.File   // the helper's executable
	lastPID     *os.File   // see openLastPID
	stocked     *enclosure // see takeStocked
	slots       *slotPool
	networks    networkPool
	views       keptViews
	roots       map[string]*root
	undo        []func() error

	keptVisitors *semaphore.Weighted

	containers  containers
	tracer      *tracing.Tracer
	oomLog      *oomLog
	rootDirs    rootDirs
	rootDevices map[string]*os.File

	memory           memorySupply
	memoryEvictor    *evictor
	diskEvictor      *evictor
	hostLacksMemory  atomic.Bool
	totals           hostTotals
	strangers        *strangers
	spareFiles       spareFiles
	gateways         *egress.Host
	lingeringFiles   atomic.Int64 // of the connections of sandboxes that have ended
	diskMiB          atomic.Int64
	workersMiB       atomic.Int64   // what the host's workers take beyond its margin
	lender           runtime.Lender // may be nil
	processLimit     atomic.Int64
	defaultProcesses atomic.Int64
	cpuMillis        int64
	memoryMiB        int64
	diskSizeMiB      int64
	cluster          string
	sources          admission.Sources // but for processes

	returning                 bool // it has run before, or its host was slow, and it has yet to catch up on its chores
	moving                    atomic.Bool
	moves                     *os.File // nil unless it has moved
	spareSlots, spareNetworks int
	releaseSuperblocks        func()
}

// Open prepares to run sandboxes. As root it enforces every limit or fails. As any other user it
// works through user namespaces, and Unenforced says what that costs.
func Open(config Config) (runtime.Runtime, error) {
	r := &linuxRuntime{rootless: os.Geteuid() != 0, lean: config.Lean, ownsProcess: config.OwnsProcess, logger: cmp.Or(config.Logger, slog.Default())}
	r.spareSlots, r.spareNetworks = cmp.Or(config.Spares, defaultSpareSlots), cmp.Or(config.Spares, defaultSpareNetworks)
	if err := r.open(config); err != nil {
		return nil, errors.Join(fmt.Errorf("open the linux runtime: %w", err), r.Close())
	}
	return r, nil
}

func (r *linuxRuntime) open(config Config) (err error) {
	if r.lean && r.rootless {
		return errors.New("lean sandboxes need root")
	}
	r.spareFiles, err = prepareForSlots(config.Slots)
	if err != nil {
		return err
	}
	files := r.cacheFiles(config.Slots)
	r.gateways = egress.NewHost(r.spareFiles.connections(config.Slots))
	r.calls = semaphore.NewWeighted(r.spareFiles.calls())
	config.Dir, err = filepath.Abs(config.Dir)
	if err != nil {
		return err
	}
	hostDir, err := openHost()
	if err != nil {
		return err
	}
	r.hostDir, r.returning = hostDir, unix.Access(filepath.Join(config.Dir, stageName), unix.F_OK) == nil
	if err := r.joinHost(hostDir, config.Dir); err != nil {
		return err
	}
	if err := r.findSupplies(config); err != nil {
		return err
	}
	r.roots, err = describeRoots(config, r.dock)
	if err != nil {
		return err
	}
	r.openContainers(config)
	if err := r.openTraces(config); err != nil {
		return err
	}
	cgroups, err := findCgroups()
	if err != nil && !r.rootless {
		return err
	}
	if err != nil && !config.AllowNoLimits {
		return fmt.Errorf("sandboxes' memory and CPU cannot be limited, which needs --allow-no-limits: %w", err)
	}
	if err := r.dock.settle(cgroups); err != nil {
		return err
	}
	r.slots, r.networks.limit = newSlotPool(config.Slots, cgroups, r.dock), config.Slots
	r.views.begin(config.Slots, config.Spares, r.spareFiles)
	r.undo = append(r.undo, r.slots.close, r.networks.close, r.views.close)
	r.startEvictors(cgroups, config.CapacityMiB)
	if cgroups != nil {
		cgroups.files = files
		r.slots.alarm, err = newMemoryAlarm(cgroups)
		if err != nil {
			return err
		}
		if err := r.slots.shared.begin(cgroups, config.SharedCPUMillis); err != nil {
			return err
		}
	}
	if !config.NewInits {
		r.openLastPID()
	}
	if err := r.stockUp(cmp.Or(config.SpareWait, DefaultSpareWait)); err != nil {
		return err
	}
	opened, stale := time.Now(), r.dock.stale
	sweep := time.AfterFunc(sweepAfter, func() {
		sweepUnlessSwept(hostDir, opened)
		clearUp(hostDir, stale, r.host)
	})
	r.undo = append(r.undo, func() error {
		sweep.Stop()
		sweepDocks(hostDir, &r.host)
		return nil
	})
	return nil
}

func (r *linuxRuntime) joinHost(hostDir, dir string) (err error) {
	r.dirLock, err = lockDir(dir)
	if err != nil {
		return err
	}
	r.undo = append(r.undo, r.dirLock.Close)
	owner, err := ownerOf(r.dirLock)
	if err != nil {
		return err
	}
	r.host, err = openStarts(hostDir)
	if err != nil {
		return err
	}
	r.gate, err = openGate(hostDir)
	if err != nil {
		return err
	}
	r.stockGate = &gate{}
	r.stockGate.shared, err = mapShared[sharedGate](filepath.Join(hostDir, "stock-gate"))
	if err != nil {
		return err
	}
	r.dock, err = takeDock(hostDir, owner)
	if err != nil {
		return err
	}
	r.dock.host = &r.host
	r.undo = append(r.undo, r.dock.leave)
	r.ids, err = openIDRanges(hostDir)
	if err != nil {
		return err
	}
	r.undo = append(r.undo, r.ids.close)
	r.dock.firstUID, err = r.ids.take(slotIDs)
	if err != nil {
		return err
	}
	r.program, err = loadHelper(hostDir)
	if err != nil {
		return err
	}
	r.undo = append(r.undo, r.program.Close)
	return nil
}

// Unenforced lists, in words for people, what the runtime cannot do for the present user.
// For root it is empty.
func Unenforced() []string {
	if os.Geteuid() == 0 {
		return nil
	}
	var list []string
	if _, err := findCgroups(); err != nil {
		list = append(list,
			fmt.Sprintf("memory limits (%v)", err),
			"CPU limits (the same reason)")
	}
	return append(list, "a uid for each sandbox (on the host they all run as you, kept apart by namespaces alone)")
}

// NeedsAllowNoLimits reports whether the present user can run sandboxes only with Config.AllowNoLimits.
func NeedsAllowNoLimits() bool {
	_, err := findCgroups()
	return err != nil && os.Geteuid() != 0
}

// prepareForSlots checks the limit on descriptors, and grows their table now: a process with
// threads stalls for milliseconds each time that it doubles. It returns how many the slots leave.
func prepareForSlots(maxLive int) (spareFiles, error) {
	if maxLive < 1 || maxLive > uidsPerDock {
		return 0, fmt.Errorf("slots must be between 1 and %d", uidsPerDock)
	}
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return 0, err
	}
	needed := maxLive + slotsFor(maxLive) + reservedFiles // a channel for each sandbox, and an alarm or a peak for each slot
	if limit.Cur < uint64(needed) {
		return 0, fmt.Errorf("%d slots need %d open files, and the limit is %d: raise ulimit -n", maxLive, needed, limit.Cur)
	}
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, needed-1); err == nil {
		unix.Close(fd)
	}
	return spareFiles(min(limit.Cur, math.MaxInt32)) - spareFiles(needed) + reservedFiles, nil
}

// loadHelper returns the helper as a sealed file in memory, which no disk has to let us execute
// and no sandbox can change.
func loadHelper(cacheDir string) (*os.File, error) {
	program, err := helper.Program.Executable(cacheDir)
	if err != nil {
		return nil, err
	}
	return sealedFile("swarmbox-helper", program)
}

func sealedFile(name string, content []byte) (*os.File, error) {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(fd), name)
	if _, err = file.WriteAt(content, 0); err == nil {
		_, err = unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS,
			unix.F_SEAL_WRITE|unix.F_SEAL_GROW|unix.F_SEAL_SHRINK|unix.F_SEAL_SEAL)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func (r *linuxRuntime) Name() string { return "linux" }

func (r *linuxRuntime) Host() admission.Host { return r.host }

func (r *linuxRuntime) ExitWait() time.Duration { return r.exits.LongestWait() }

func (r *linuxRuntime) Roots() []string {
	return slices.Sorted(maps.Keys(r.roots))[1:] // the default's name is empty
}

func (r *linuxRuntime) Close() (err error) {
	for _, undo := range slices.Backward(r.undo) {
		err = errors.Join(err, undo())
	}
	r.undo = nil
	return err
}
