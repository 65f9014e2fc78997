// Package linux runs sandboxes as processes in Linux namespaces. docs/sandbox.md says what they
// can and cannot do, and package helper draws the processes.
//
// A start waits its turn at the host's gate, takes a slot (a uid and its cgroups) from the pool, and
// hands the spawner one end of a socket. Everything else about that sandbox goes over the socket, to
// and from its init. docs/architecture.md draws the packages below this one.
package linux

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/egress"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/backend"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/container"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostlimits"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/meter"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/rootfs"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/supplies"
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
	// ImageSpares, if not 0, is how many slots are kept ready or in use for sandboxes in images, from the first of those on.
	// A burst then makes no cgroups, namespaces or disks. It is off since each holds about 1.7 MB, and enlarges a table in
	// every memory cgroup of the host. Set it on a host that must start thousands in seconds. See journal/burst.md.
	ImageSpares int
	// SpareWait is the longest that Open makes spares; 0 means DefaultSpareWait. The rest are made afterwards, before it is Ready.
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
	// OwnsProcess lets it move its process into the CPU cgroup of a crowded host's workers.
	OwnsProcess bool
	// Logger is told why sandboxes were lost. The default is slog's.
	Logger *slog.Logger
	// AllowNoLimits lets a user who is not root, and cannot make cgroups, run sandboxes with no limit on memory or CPU.
	AllowNoLimits bool
	// Kernels are those that a create may ask for by its isolation.
	Kernels []backend.Kernel
	// AllowUntraced lets it run where it cannot see every failure of its host, which may then be blamed on a program.
	AllowUntraced bool
}

type linuxRuntime struct {
	rootless  bool
	lean      bool
	logger    *slog.Logger
	hostDir   string
	dirLock   *os.File
	dock      *hostdir.Dock
	ids       *hostdir.IDRanges
	gate      startGate
	stockGate *hostdir.Gate       // for what is made ahead or removed
	calls     *semaphore.Weighted // those in progress in all its sandboxes
	host      admission.Host
	ticks     *meter.HostTicks
	exits     runtime.ExitQueue
	program   *os.File   // the helper's executable
	lastPID   *os.File   // see openLastPID
	stocked   *enclosure // see takeStocked
	slots     *pool.Pool
	roots     map[string]*rootfs.Root
	undo      []func() error
	clearing  sync.WaitGroup // see leanTemplates

	kernels      map[string]backend.Kernel // by isolation
	keptVisitors *semaphore.Weighted

	container.Containers
	tracer      *tracing.Tracer
	wakeups     *tracing.Wakeups // nil if there is no tracer
	cpuSample   hostdir.SharedReading[meter.CPUTimes]
	oomLog      *hostlimits.OOMLog
	rootDirs    rootfs.Dirs
	rootDevices map[string]*os.File

	supplies.Gauge
	gateways *egress.Host
	lender   runtime.Lender // may be nil

	returning    bool // it has run before
	move         hostdir.Move
	spares       pool.Spares // but for inits and views: see newStocker
	placeholders supplies.Placeholders
}

// Open prepares to run sandboxes. As root it enforces every limit or fails. As any other user it
// works through user namespaces, and Unenforced says what that costs.
func Open(config Config) (runtime.Runtime, error) {
	r := &linuxRuntime{rootless: os.Geteuid() != 0, lean: config.Lean, logger: cmp.Or(config.Logger, slog.Default())}
	r.spares = pool.Spares{Slots: cmp.Or(config.Spares, defaultSpareSlots), Networks: cmp.Or(config.Spares, defaultSpareNetworks)}
	if err := r.open(config); err != nil {
		return nil, errors.Join(fmt.Errorf("open the linux runtime: %w", err), r.Close())
	}
	return r, nil
}

func (r *linuxRuntime) open(config Config) (err error) {
	if r.lean && r.rootless {
		return errors.New("lean sandboxes need root")
	}
	r.MaxLive, r.SpareSlots = config.Slots, r.spares.Slots
	r.Files, err = supplies.PrepareForSlots(config.Slots)
	if err != nil {
		return err
	}
	files := r.cacheFiles(config.Slots)
	r.gateways = egress.NewHost(r.Files.Connections(config.Slots))
	r.calls = semaphore.NewWeighted(r.Files.Calls())
	config.Dir, err = filepath.Abs(config.Dir)
	if err != nil {
		return err
	}
	hostDir, err := hostdir.Open()
	if err != nil {
		return err
	}
	r.hostDir, r.returning = hostDir, unix.Access(filepath.Join(config.Dir, hostdir.StageName), unix.F_OK) == nil
	if err := r.joinHost(hostDir, config.Dir); err != nil {
		return err
	}
	if err := r.Open(hostDir, config.Dir, config.Slots, int(r.Files.UnusedDisks()), r.lean); err != nil {
		return err
	}
	r.undo = append(r.undo, r.Containers.CloseContainers)
	r.Containers.Forecast.Least = config.ImageSpares
	r.undo = append(r.undo, r.Gauge.Close)
	if err := r.Gauge.Begin(supplies.Config{
		Dir: config.Dir, HostDir: hostDir, Cluster: config.Cluster, Dock: r.dock.Number,
		CPUMillis: config.CPUMillis, MemoryMiB: config.MemoryMiB, Host: &r.host, Scratch: &r.Containers.Scratch,
	}); err != nil {
		return err
	}
	r.roots, err = rootfs.Describe(config.Dir, config.Roots, pool.SlotsFor(config.Slots), r.lean, r.dock)
	if err != nil {
		return err
	}
	r.openKernels(config.Kernels)
	if err := r.openTraces(config); err != nil {
		return err
	}
	cgroups, err := cgroup.Find()
	if err != nil && !r.rootless {
		return err
	}
	if err != nil && !config.AllowNoLimits {
		return fmt.Errorf("sandboxes' memory and CPU cannot be limited, which needs --allow-no-limits: %w", err)
	}
	if err := r.dock.Settle(cgroups); err != nil {
		return err
	}
	if cgroups != nil && config.OwnsProcess {
		if err := cgroups.Shares().JoinWorkers(r.dock.Number); err != nil {
			return err
		}
	}
	r.slots = pool.New(config.Slots, cgroups, r.dock)
	maxViews := min(pool.SlotsFor(config.Slots), r.Files.Views())
	r.slots.Kept = pool.KeptLimits{MaxViews: maxViews, ViewsAhead: min(config.Spares, maxViews), MaxBases: r.Containers.Scratch.MaxFree}
	r.undo = append(r.undo, r.slots.Close)
	if cgroups != nil {
		cgroups.Files = files
	}
	r.startEvictors(cgroups, config.CapacityMiB)
	if cgroups != nil {
		if err := cgroups.Memory().Watch(); err != nil {
			return err
		}
		if err := r.slots.Shared.Begin(cgroups, config.SharedCPUMillis); err != nil {
			return err
		}
	}
	if !config.NewInits {
		r.openLastPID()
	}
	if err := r.stockUp(cmp.Or(config.SpareWait, DefaultSpareWait)); err != nil {
		return err
	}
	opened, stale := time.Now(), r.dock.Stale
	sweep := time.AfterFunc(hostdir.SweepAfter, func() {
		hostdir.SweepUnlessSwept(hostDir, opened)
		hostdir.ClearUp(hostDir, stale, r.host)
	})
	r.undo = append(r.undo, func() error {
		sweep.Stop()
		hostdir.SweepDocks(hostDir, &r.host, r.stockGate)
		return nil
	})
	return nil
}

func (r *linuxRuntime) joinHost(hostDir, dir string) (err error) {
	r.dirLock, err = hostdir.LockDir(dir)
	if err != nil {
		return err
	}
	r.undo = append(r.undo, r.dirLock.Close)
	owner, err := hostdir.OwnerOf(r.dirLock)
	if err != nil {
		return err
	}
	r.host, err = openStarts(hostDir)
	if err != nil {
		return err
	}
	r.ticks, err = kernel.MapShared[meter.HostTicks](filepath.Join(hostDir, "ticks"))
	if err != nil {
		return err
	}
	r.gate, err = openStartGate(hostDir, r.host.Cores)
	if err != nil {
		return err
	}
	r.host.InLine = r.gate.turns.Length
	r.cpuSample, err = hostdir.ShareReading[meter.CPUTimes](hostDir, "cpu-sample", "/proc/stat")
	if err != nil {
		return err
	}
	r.stockGate = &hostdir.Gate{}
	r.stockGate.Shared, err = kernel.MapShared[hostdir.SharedGate](filepath.Join(hostDir, "stock-gate"))
	if err != nil {
		return err
	}
	r.dock, err = hostdir.TakeDock(hostDir, owner)
	if err != nil {
		return err
	}
	r.dock.Host, r.dock.Turns = &r.host, r.stockGate
	r.undo = append(r.undo, r.dock.Leave)
	r.ids, err = hostdir.OpenIDRanges(hostDir)
	if err != nil {
		return err
	}
	r.undo = append(r.undo, r.ids.Close)
	r.dock.FirstUID, err = r.ids.Take(hostdir.SlotIDs)
	if err != nil {
		return err
	}
	r.program, err = hostdir.LoadHelper(hostDir)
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
	if _, err := cgroup.Find(); err != nil {
		list = append(list,
			fmt.Sprintf("memory limits (%v)", err),
			"CPU limits (the same reason)")
	}
	return append(list, "a uid for each sandbox (on the host they all run as you, kept apart by namespaces alone)")
}

// NeedsAllowNoLimits reports whether the present user can run sandboxes only with Config.AllowNoLimits.
func NeedsAllowNoLimits() bool {
	_, err := cgroup.Find()
	return err != nil && os.Geteuid() != 0
}

func (r *linuxRuntime) Needs(spec *sandbox.Spec) admission.Supplies {
	return r.NeedsOf(spec, r.maxProcesses(spec))
}

func (r *linuxRuntime) BorrowFrom(lender runtime.Lender) { r.lender = lender }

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
	r.clearing.Wait()
	if r.slots != nil && r.slots.Cgroups != nil {
		r.slots.Cgroups.Shares().RemoveIfLast()
	}
	return err
}
