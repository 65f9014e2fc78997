package linux

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
)

// A testHost has docks and cgroups that no other worker of the machine sees.
type testHost struct {
	*testing.T
	dir     string
	cgroups *cgroup.Group
}

var someLimits = cgroup.Limits{CPUMillis: 500, QuotaMillis: 500, WeightMillis: 500, MemoryBytes: 64 << 20, Processes: 512}

func newTestHost(t *testing.T) *testHost {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	t.Parallel()
	r, err := Open(Config{Dir: t.TempDir(), Slots: 1}) // on v2 it hands the controllers down
	require.NoError(t, err)
	c, err := cgroup.Find()
	require.NoError(t, err)
	name := "test-" + rand.Text()
	for i := range c.Dirs {
		c.Dirs[i] = filepath.Join(c.Dirs[i], cgroup.SandboxesCgroup, name)
	}
	h := &testHost{t, t.TempDir(), c}
	t.Cleanup(func() {
		for _, dir := range c.Dirs { // not by a sweep, which passes over a dock that was only closed: see abandon
			require.NoError(t, cgroup.EachSlot(filepath.Join(dir, cgroup.SandboxesCgroup), cgroup.RemoveWithSlots))
			require.NoError(t, cgroup.RemoveWithSlots(dir))
		}
		require.NoError(t, r.Close())
	})
	return h
}

// join starts a worker, and returns its first slot.
func (h *testHost) join(owner string) (*hostdir.Dock, *pool.Slot) {
	s, err := hostdir.TakeDock(h.dir, owner)
	require.NoError(h, err)
	h.Cleanup(func() { s.File.Close() })
	c := &cgroup.Group{Version: h.cgroups.Version, Dirs: slices.Clone(h.cgroups.Dirs)}
	require.NoError(h, s.Settle(c))
	first, err := pool.New(1, c, s).Take(someLimits, pool.InitKey{}, "")
	require.NoError(h, err)
	return s, first
}

// abandon frees a dock as a kill does. Closing is not enough: a process that another test is just
// starting holds a copy of every descriptor, and so the lock.
func (h *testHost) abandon(s *hostdir.Dock) {
	require.NoError(h, unix.Flock(int(s.File.Fd()), unix.LOCK_UN))
}

func (h *testHost) stat(s *pool.Slot) os.FileInfo {
	info, err := os.Stat(s.Cgroups.MemoryDir())
	require.NoError(h, err)
	return info
}

func quotaOf(b *pool.Slot) string {
	v1, _ := kernel.ReadStart(b.Cgroups.CPUDir() + "/cpu.cfs_quota_us")
	v2, _ := kernel.ReadStart(b.Cgroups.CPUDir() + "/cpu.max")
	return v1 + v2
}

func TestAKilledWorkersCgroupsAreUsedAgainWithTheirLimits(t *testing.T) {
	h := newTestHost(t)
	one, _ := h.join("a")
	other, used := h.join("b")
	before, quota := h.stat(used), func() string { return quotaOf(used) }
	limited := quota()
	require.NoError(t, used.Cgroups.SetQuota(cgroup.NoQuota))
	require.NotEqual(t, limited, quota())
	h.abandon(one)
	h.abandon(other)

	back, again := h.join("b")
	require.Equal(t, other.Number, back.Number)
	require.True(t, os.SameFile(before, h.stat(again)))
	require.Equal(t, limited, quota())

	stranger, _ := h.join("c")
	require.Equal(t, one.Number, stranger.Number)
}

func TestASweepClearsOnlyAbandonedDocks(t *testing.T) {
	h := newTestHost(t)
	_, kept := h.join("a")
	killed, left := h.join("b")
	h.abandon(killed)

	hostdir.SweepDocks(h.dir, nil, nil)
	for i := range kept.Cgroups.Dirs {
		require.DirExists(t, kept.Cgroups.Dirs[i])
		require.NoDirExists(t, filepath.Dir(left.Cgroups.Dirs[i]))
	}
}

func TestAWorkerWaitsForItsLastSandboxesToDie(t *testing.T) {
	for _, dockIs := range []string{"free", "being swept"} {
		t.Run("the dock is "+dockIs, func(t *testing.T) {
			h := newTestHost(t)
			killed, used := h.join("a")
			survivor := exec.Command("sleep", "1000")
			require.NoError(t, survivor.Start())
			t.Cleanup(func() { _, _ = survivor.Process.Kill(), survivor.Wait() })
			require.NoError(t, kernel.WriteValue(used.Cgroups.MemoryDir()+"/cgroup.procs", survivor.Process.Pid))
			if dockIs == "free" {
				h.abandon(killed)
			} else {
				go killed.Leave()
			}

			// However late this is, a worker that waits is right.
			ended := make(chan struct{})
			time.AfterFunc(200*time.Millisecond, func() { close(ended); _ = survivor.Process.Kill() })
			s, err := hostdir.TakeDock(h.dir, "a")
			require.NoError(t, err)
			defer s.File.Close()
			select {
			case <-ended:
			default:
				require.Fail(t, "it took a dock while a sandbox of its last life was alive")
			}
		})
	}
}

func TestAWorkerThatReturnsUnderOtherCgroupsRemovesItsOldOnesLater(t *testing.T) {
	h := newTestHost(t)
	killed, old := h.join("a")
	h.abandon(killed)
	moved := *h
	moved.cgroups = &cgroup.Group{Version: h.cgroups.Version, Dirs: slices.Clone(h.cgroups.Dirs)}
	moved.cgroups.Dirs[0] = filepath.Join(h.cgroups.Dirs[0], cgroup.SandboxesCgroup, "moved")
	if h.cgroups.Version == cgroup.V2 {
		require.NoError(t, os.Mkdir(moved.cgroups.Dirs[0], 0o755))
	}
	back, _ := moved.join("a")
	defer func() { require.NoError(t, back.Leave()) }()
	require.DirExists(t, old.Cgroups.MemoryDir())
	back.RemoveStale()
	require.NoDirExists(t, old.Cgroups.MemoryDir())
}

func TestAReturningWorkerMakesItsNetworksAfterItIsOpen(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("without root they do not outlast an enclosure")
	}
	t.Parallel()
	config := Config{Dir: t.TempDir(), Slots: 4, SpareWait: time.Hour, AllowNoLimits: true, AllowUntraced: true}
	for _, ready := range []int{config.Slots, 1} { // that of its trial sandbox
		r, err := Open(config)
		require.NoError(t, err)
		pool := &r.(*linuxRuntime).slots.Networks
		require.Equal(t, ready, pool.Count())
		e, err := r.Enclose(time.Now().Add(time.Hour))
		require.NoError(t, err)
		hasAll := func() bool {
			return pool.Count() == config.Slots && r.(*linuxRuntime).slots.FreeCount() == config.Slots
		}
		require.Eventually(t, hasAll, 2*time.Minute, 20*time.Millisecond)
		require.True(t, r.Ready())
		require.NoError(t, e.Close())
		require.NoError(t, r.Close())
	}
}

func TestAWorkerThatHasMovedIsNotReadyUntilTheHostsLastHasFinished(t *testing.T) {
	t.Parallel()
	hostDir := t.TempDir()
	moved := func() *linuxRuntime {
		d := &hostdir.Dock{Stale: []string{hostDir + "/old/cgroup"}}
		r := &linuxRuntime{hostDir: hostDir, dock: d, slots: pool.New(1, nil, d), returning: true}
		require.NoError(t, r.move.Announce(hostDir, d))
		t.Cleanup(r.move.Close)
		return r
	}
	first, last := moved(), moved()
	go first.move.Finish(t.Context())
	require.Never(t, first.Ready, 3*hostdir.RestockDelay, 20*time.Millisecond)
	last.move.Finish(t.Context())
	require.True(t, last.Ready())
	require.Eventually(t, first.Ready, time.Minute, 20*time.Millisecond)
}

func TestAWorkerDoesNotOutwaitAnotherWorkersSandboxes(t *testing.T) {
	h := newTestHost(t)
	killed, used := h.join("a")
	survivor := exec.Command("sleep", "1000")
	require.NoError(t, survivor.Start())
	t.Cleanup(func() { _, _ = survivor.Process.Kill(), survivor.Wait() })
	require.NoError(t, kernel.WriteValue(used.Cgroups.MemoryDir()+"/cgroup.procs", survivor.Process.Pid))
	h.abandon(killed)

	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		other, err := hostdir.TakeDock(h.dir, "b")
		require.NoError(t, err)
		defer other.File.Close()
		require.NotEqual(t, killed.Number, other.Number)
		hostdir.SweepDocks(h.dir, nil, nil)
		require.Less(t, time.Since(began), kernel.DyingTime/2)
	})
	require.DirExists(t, used.Cgroups.MemoryDir())
}

func TestWorkersThatDoNotShareTheirLocksHaveDifferentCgroups(t *testing.T) {
	h := newTestHost(t)
	elsewhere := *h
	elsewhere.dir = t.TempDir()
	_, kept := h.join("a")
	other, _ := elsewhere.join("b")
	require.NoError(t, other.Leave())
	for _, dir := range kept.Cgroups.Dirs {
		require.DirExists(t, dir)
	}
}

// The spinner stands for a killed sandbox whose death needs more CPU than its quota gives.
func TestTheQuotaOfADeadWorkersSandboxIsLifted(t *testing.T) {
	h := newTestHost(t)
	killed, used := h.join("a")
	require.NoError(t, used.Cgroups.SetQuota(10))
	spinner := exec.Command("sh", "-c", "while :; do :; done")
	require.NoError(t, spinner.Start())
	t.Cleanup(func() { _, _ = spinner.Process.Kill(), spinner.Wait() })
	for _, dir := range used.Cgroups.Dirs {
		require.NoError(t, kernel.WriteValue(dir+"/cgroup.procs", spinner.Process.Pid))
	}
	require.Eventually(t, func() bool {
		times, _ := used.Cgroups.TimesThrottled()
		return times > 0
	}, time.Minute, 20*time.Millisecond)
	h.abandon(killed)

	synctest.Test(t, func(*testing.T) { hostdir.SweepDocks(h.dir, nil, nil) })
	require.Regexp(t, "^(-1|max)", quotaOf(used))
}

func TestWorkersThatDoNotShareTheirLocksHaveDifferentUIDs(t *testing.T) {
	// No worker uses this span. Another run of this test, as another user, has its own.
	const workers, spans = 16, 1000
	span := hostdir.IDSpan{First: int64(1+os.Getpid()%spans) * workers * hostdir.IDsPerRange, Ranges: workers}
	taken := map[int64]bool{}
	for range workers {
		ids, err := hostdir.OpenIDRanges(t.TempDir())
		require.NoError(t, err)
		defer ids.Close()
		first, err := ids.Take(span)
		require.NoError(t, err)
		taken[first] = true
	}
	require.Len(t, taken, workers)
}

func TestClaimingEveryUIDStopsNoWorker(t *testing.T) {
	hostDir := t.TempDir()
	taken := map[int64]bool{}
	for range 2 {
		ids, err := hostdir.OpenIDRanges(hostDir)
		require.NoError(t, err)
		defer ids.Close()
		// A file of the test's own stands for the user namespace, which real workers are using.
		ids.Claims.Close()
		ids.Claims, err = os.Create(hostDir + "/namespace")
		require.NoError(t, err)
		hostile, err := os.Open(ids.Claims.Name())
		require.NoError(t, err)
		defer hostile.Close()
		require.NoError(t, unix.FcntlFlock(hostile.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}))
		first, err := ids.Take(hostdir.SlotIDs)
		require.NoError(t, err)
		taken[first] = true
	}
	require.Len(t, taken, 2)
}

func TestTheWorkersOfAClusterKnowThatTheyShareADisk(t *testing.T) {
	t.Parallel()
	open := func() *linuxRuntime {
		r, err := Open(Config{Dir: t.TempDir(), Slots: 1, Cluster: t.Name(), AllowNoLimits: true, AllowUntraced: true})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, r.Close()) })
		return r.(*linuxRuntime)
	}
	one, other := open(), open()
	require.NotZero(t, one.Sources.Memory)
	require.Equal(t, one.Containers.Scratch.Reserves, one.Sources.Disk == 0, "room that is not reserved must be counted")
	require.Equal(t, one.Sources, other.Sources)
	require.NotNil(t, one.host.Promises)
	require.NotEqual(t, one.host.Row, other.host.Row)
}

func TestANewWorkerHasInitsInEachNamedRootBeforeItsFirstStart(t *testing.T) {
	t.Parallel()
	opened, err := Open(Config{Dir: t.TempDir(), Slots: 4, Spares: 4, SpareWait: time.Hour, Roots: map[string]string{"a": t.TempDir(), "b": t.TempDir()}, AllowNoLimits: true, AllowUntraced: true})
	require.NoError(t, err)
	defer func() { require.NoError(t, opened.Close()) }()
	r := opened.(*linuxRuntime)
	if r.rootless { // whose sandboxes share their root
		require.Zero(t, r.slots.ViewCount())
		return
	}
	require.Equal(t, 4, r.slots.ViewCount())
	for _, name := range []string{"a", "b"} {
		inits := r.slots.TakeInits(func(b *pool.Slot) bool { return b.Kept.Suits(pool.InitKey{Root: r.roots[name]}) })
		require.Len(t, inits, 2)
		for _, kept := range inits {
			kept.Close()
		}
	}
}

func TestAWorkerOnASlowHostJoinsFirstAndMakesItsSparesAfterwards(t *testing.T) {
	opened, err := Open(Config{Dir: t.TempDir(), Slots: 8, Spares: 8, SpareWait: -1, AllowNoLimits: true, AllowUntraced: true})
	require.NoError(t, err)
	defer func() { require.NoError(t, opened.Close()) }()
	r := opened.(*linuxRuntime)
	require.Zero(t, r.slots.FreeCount())
	require.False(t, r.Ready(), "it would offer slots that it has yet to make")
	e, err := r.Enclose(time.Now().Add(time.Hour))
	require.NoError(t, err)
	defer e.Close()
	require.Eventually(t, func() bool { return r.slots.FreeCount() == 8 }, time.Minute, 10*time.Millisecond)
	require.True(t, r.Ready())
}

func TestAWorkerWithManyCgroupsLeavesThemWhileItsHostIsBusy(t *testing.T) {
	h := newTestHost(t)
	d, first := h.join("a")
	all := filepath.Dir(first.Cgroups.MemoryDir())
	for number := range 800 { // each is followed by a rest of at least 2 ms
		require.NoError(t, os.Mkdir(fmt.Sprint(all, "/", 1+number), 0o755))
	}
	d.Host = &admission.Host{Starts: &admission.Starts{}, Boot: time.Now()}
	d.Host.Wait(time.Now(), 1)
	cleared := make(chan error, 1)
	go func() { cleared <- d.Clear(kernel.DyingTime) }()
	for ; len(cleared) == 0; time.Sleep(50 * time.Millisecond) {
		d.Host.Wait(time.Now(), 1) // a host forgets old starts, and one removal can wait for seconds
	}
	require.NoError(t, <-cleared)
	require.DirExists(t, all)
	h.abandon(d)

	hostdir.SweepIfAsked(h.dir, &admission.Host{Starts: &admission.Starts{}, Boot: time.Now()}, nil)
	require.Eventually(t, func() bool { return !kernel.Exists(all) }, time.Minute, 10*time.Millisecond)
}

func TestAWorkerThatStopsLeavesOthersDocksWhileItsHostIsBusy(t *testing.T) {
	h := newTestHost(t)
	large, first := h.join("a")
	small, left := h.join("b")
	for number := range 800 { // each is followed by a rest of at least 2 ms
		require.NoError(t, os.Mkdir(fmt.Sprint(filepath.Dir(first.Cgroups.MemoryDir()), "/", 1+number), 0o755))
	}
	h.abandon(large)
	h.abandon(small)
	synctest.Test(t, func(t *testing.T) {
		host := &admission.Host{Starts: &admission.Starts{}, Boot: time.Now()}
		host.Wait(host.Boot, 1)
		hostdir.SweepDocks(h.dir, host, nil)
		require.DirExists(t, left.Cgroups.MemoryDir())

		host.Wait(host.Boot, -1)
		hostdir.SweepIfAsked(h.dir, host, nil)
		time.Sleep(time.Hour)
	})
	require.NoDirExists(t, left.Cgroups.MemoryDir())
}

func TestASweepRestsBetweenTheCgroupsOfEveryHierarchy(t *testing.T) {
	h := newTestHost(t)
	killed, first := h.join("a")
	const slots = 50
	for number := range slots {
		require.NoError(t, os.Mkdir(fmt.Sprint(filepath.Dir(first.Cgroups.CPUDir()), "/", 1+number), 0o755))
	}
	h.abandon(killed)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		hostdir.SweepDocks(h.dir, nil, nil)
		require.GreaterOrEqual(t, time.Since(began), slots*time.Millisecond)
	})
	require.NoDirExists(t, first.Cgroups.CPUDir())
}

// staleCgroup makes what an earlier worker left, who had inherited other cgroups.
func (h *testHost) staleCgroup(name string, slots int) string {
	dir := filepath.Join(h.cgroups.CPUDir(), cgroup.SandboxesCgroup, name)
	for number := range slots {
		require.NoError(h, os.MkdirAll(fmt.Sprint(dir, "/", number), 0o755))
	}
	return dir
}

func TestANewWorkerJoinsBeforeItRemovesStaleCgroups(t *testing.T) {
	stale := newTestHost(t).staleCgroup("a", 1)
	opened, err := Open(Config{Dir: t.TempDir(), Slots: 1})
	require.NoError(t, err)
	defer func() { require.NoError(t, opened.Close()) }()
	r := opened.(*linuxRuntime)
	r.dock.Stale = []string{stale}
	require.NoError(t, r.stockUp(time.Second))
	require.DirExists(t, stale)
}

func TestWorkersTakeTurnsToRemoveStaleCgroups(t *testing.T) {
	const workers, slots, leastRest = 8, 10, 2 * time.Millisecond
	h := newTestHost(t)
	turn, err := kernel.TryLock(h.dir + "/clearing")
	require.NoError(t, err)
	var clearing sync.WaitGroup
	var dirs []string
	for number := range workers {
		dir := h.staleCgroup(fmt.Sprint("worker-", number), slots)
		dirs = append(dirs, dir)
		clearing.Go(func() {
			hostdir.ClearUp(h.dir, []string{dir}, admission.Host{Starts: &admission.Starts{}, Boot: time.Now()})
		})
	}
	require.Never(t, func() bool { return !kernel.Exists(dirs[0] + "/0") }, 200*time.Millisecond, 10*time.Millisecond)
	began := time.Now()
	require.NoError(t, turn.Close())
	clearing.Wait()
	require.GreaterOrEqual(t, time.Since(began), workers*slots*leastRest)
	require.False(t, slices.ContainsFunc(dirs, kernel.Exists))
}

func TestStaleCgroupsAreRemovedSlowlyBesideStarts(t *testing.T) {
	const slots = 5
	h := newTestHost(t)
	stale := h.staleCgroup("a", slots)
	synctest.Test(t, func(t *testing.T) {
		host := admission.Host{Starts: &admission.Starts{}, Boot: time.Now()}
		host.Wait(time.Now(), 1)
		hostdir.ClearUp(h.dir, []string{stale}, host)
		require.GreaterOrEqual(t, time.Since(host.Boot), slots*hostdir.RestockDelay)
	})
	require.NoDirExists(t, stale)
}

func TestAWorkerThatStopsTakesATurnForEachCgroup(t *testing.T) {
	h := newTestHost(t)
	d, first := h.join("a")
	d.Host, d.Turns = &admission.Host{Starts: &admission.Starts{}, Boot: time.Now()}, &hostdir.Gate{Shared: new(hostdir.SharedGate)}
	require.NoError(t, d.Clear(kernel.DyingTime))
	require.NoDirExists(t, first.Cgroups.MemoryDir())
	require.EqualValues(t, len(first.Cgroups.Dirs), d.Turns.Shared.Returns.Load())
}
