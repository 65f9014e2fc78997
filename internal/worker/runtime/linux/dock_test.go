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
)

// A testHost has docks and cgroups that no other worker of the machine sees.
type testHost struct {
	*testing.T
	dir     string
	cgroups *cgroups
}

var someLimits = limits{cpuMillis: 500, quotaMillis: 500, weightMillis: 500, memoryBytes: 64 << 20, processes: 512}

func newTestHost(t *testing.T) *testHost {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	t.Parallel()
	r, err := Open(Config{Dir: t.TempDir(), Slots: 1}) // on v2 it hands the controllers down
	require.NoError(t, err)
	c, err := findCgroups()
	require.NoError(t, err)
	name := "test-" + rand.Text()
	for i := range c.dirs {
		c.dirs[i] = filepath.Join(c.dirs[i], sandboxesCgroup, name)
	}
	h := &testHost{t, t.TempDir(), c}
	t.Cleanup(func() {
		for _, dir := range c.dirs { // not by a sweep, which passes over a dock that was only closed: see abandon
			require.NoError(t, eachSlot(filepath.Join(dir, sandboxesCgroup), removeCgroups))
			require.NoError(t, removeCgroups(dir))
		}
		require.NoError(t, r.Close())
	})
	return h
}

// join starts a worker, and returns its first slot.
func (h *testHost) join(owner string) (*dock, *slot) {
	s, err := takeDock(h.dir, owner)
	require.NoError(h, err)
	h.Cleanup(func() { s.file.Close() })
	c := &cgroups{v2: h.cgroups.v2, dirs: slices.Clone(h.cgroups.dirs)}
	require.NoError(h, s.settle(c))
	first, err := newSlotPool(1, c, s).take(someLimits, initKey{}, "")
	require.NoError(h, err)
	return s, first
}

// abandon frees a dock as a kill does. Closing is not enough: a process that another test is just
// starting holds a copy of every descriptor, and so the lock.
func (h *testHost) abandon(s *dock) {
	require.NoError(h, unix.Flock(int(s.file.Fd()), unix.LOCK_UN))
}

func (h *testHost) stat(s *slot) os.FileInfo {
	info, err := os.Stat(s.cgroups.memoryDir())
	require.NoError(h, err)
	return info
}

func quotaOf(b *slot) string {
	v1, _ := readStart(b.cgroups.cpuDir() + "/cpu.cfs_quota_us")
	v2, _ := readStart(b.cgroups.cpuDir() + "/cpu.max")
	return v1 + v2
}

func TestAKilledWorkersCgroupsAreUsedAgainWithTheirLimits(t *testing.T) {
	h := newTestHost(t)
	one, _ := h.join("a")
	other, used := h.join("b")
	before, quota := h.stat(used), func() string { return quotaOf(used) }
	limited := quota()
	require.NoError(t, used.cgroups.setQuota(noQuota))
	require.NotEqual(t, limited, quota())
	h.abandon(one)
	h.abandon(other)

	back, again := h.join("b")
	require.Equal(t, other.number, back.number)
	require.True(t, os.SameFile(before, h.stat(again)))
	require.Equal(t, limited, quota())

	stranger, _ := h.join("c")
	require.Equal(t, one.number, stranger.number)
}

func TestASweepClearsOnlyAbandonedDocks(t *testing.T) {
	h := newTestHost(t)
	_, kept := h.join("a")
	killed, left := h.join("b")
	h.abandon(killed)

	sweepDocks(h.dir, nil)
	for i := range kept.cgroups.dirs {
		require.DirExists(t, kept.cgroups.dirs[i])
		require.NoDirExists(t, filepath.Dir(left.cgroups.dirs[i]))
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
			require.NoError(t, writeValue(used.cgroups.memoryDir()+"/cgroup.procs", survivor.Process.Pid))
			if dockIs == "free" {
				h.abandon(killed)
			} else {
				go killed.leave()
			}

			// However late this is, a worker that waits is right.
			ended := make(chan struct{})
			time.AfterFunc(200*time.Millisecond, func() { close(ended); _ = survivor.Process.Kill() })
			s, err := takeDock(h.dir, "a")
			require.NoError(t, err)
			defer s.file.Close()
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
	moved.cgroups = &cgroups{v2: h.cgroups.v2, dirs: slices.Clone(h.cgroups.dirs)}
	moved.cgroups.dirs[0] = filepath.Join(h.cgroups.dirs[0], sandboxesCgroup, "moved")
	if h.cgroups.v2 {
		require.NoError(t, os.Mkdir(moved.cgroups.dirs[0], 0o755))
	}
	back, _ := moved.join("a")
	defer func() { require.NoError(t, back.leave()) }()
	require.DirExists(t, old.cgroups.memoryDir())
	back.removeStale()
	require.NoDirExists(t, old.cgroups.memoryDir())
}

func TestAReturningWorkerMakesItsSparesAfterItIsOpen(t *testing.T) {
	t.Parallel()
	config := Config{Dir: t.TempDir(), Slots: 4, AllowNoLimits: true, AllowUntraced: true}
	for _, ready := range []int{config.Slots, 0} {
		r, err := Open(config)
		require.NoError(t, err)
		pool := r.(*linuxRuntime).slots
		require.Equal(t, ready, pool.freeCount())
		e, err := r.Enclose(time.Now().Add(time.Hour))
		require.NoError(t, err)
		require.Eventually(t, func() bool { return pool.freeCount() == config.Slots }, 2*time.Minute, 20*time.Millisecond)
		require.NoError(t, e.Close())
		require.NoError(t, r.Close())
	}
}

func TestAWorkerThatHasMovedIsNotReadyUntilTheHostsLastHasFinished(t *testing.T) {
	t.Parallel()
	hostDir := t.TempDir()
	moved := func() *enclosure {
		d := &dock{stale: []string{hostDir + "/old/cgroup"}}
		r := &linuxRuntime{hostDir: hostDir, dock: d, slots: newSlotPool(1, nil, d), returning: true}
		require.NoError(t, r.announceMove())
		t.Cleanup(func() { require.NoError(t, r.Close()) })
		return &enclosure{linuxRuntime: r, broken: t.Context()}
	}
	first, last := moved(), moved()
	go first.catchUp()
	require.Never(t, first.Ready, 3*restockDelay, 20*time.Millisecond)
	last.catchUp()
	require.True(t, last.Ready())
	require.Eventually(t, first.Ready, time.Minute, 20*time.Millisecond)
}

func TestAWorkerDoesNotOutwaitAnotherWorkersSandboxes(t *testing.T) {
	h := newTestHost(t)
	killed, used := h.join("a")
	survivor := exec.Command("sleep", "1000")
	require.NoError(t, survivor.Start())
	t.Cleanup(func() { _, _ = survivor.Process.Kill(), survivor.Wait() })
	require.NoError(t, writeValue(used.cgroups.memoryDir()+"/cgroup.procs", survivor.Process.Pid))
	h.abandon(killed)

	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		other, err := takeDock(h.dir, "b")
		require.NoError(t, err)
		defer other.file.Close()
		require.NotEqual(t, killed.number, other.number)
		sweepDocks(h.dir, nil)
		require.Less(t, time.Since(began), dyingTime/2)
	})
	require.DirExists(t, used.cgroups.memoryDir())
}

func TestWorkersThatDoNotShareTheirLocksHaveDifferentCgroups(t *testing.T) {
	h := newTestHost(t)
	elsewhere := *h
	elsewhere.dir = t.TempDir()
	_, kept := h.join("a")
	other, _ := elsewhere.join("b")
	require.NoError(t, other.leave())
	for _, dir := range kept.cgroups.dirs {
		require.DirExists(t, dir)
	}
}

// The spinner stands for a killed sandbox whose death needs more CPU than its quota gives.
func TestTheQuotaOfADeadWorkersSandboxIsLifted(t *testing.T) {
	h := newTestHost(t)
	killed, used := h.join("a")
	require.NoError(t, used.cgroups.setQuota(10))
	spinner := exec.Command("sh", "-c", "while :; do :; done")
	require.NoError(t, spinner.Start())
	t.Cleanup(func() { _, _ = spinner.Process.Kill(), spinner.Wait() })
	for _, dir := range used.cgroups.dirs {
		require.NoError(t, writeValue(dir+"/cgroup.procs", spinner.Process.Pid))
	}
	require.Eventually(t, func() bool {
		times, _ := used.cgroups.timesThrottled()
		return times > 0
	}, time.Minute, 20*time.Millisecond)
	h.abandon(killed)

	synctest.Test(t, func(*testing.T) { sweepDocks(h.dir, nil) })
	require.Regexp(t, "^(-1|max)", quotaOf(used))
}

func TestWorkersThatDoNotShareTheirLocksHaveDifferentUIDs(t *testing.T) {
	// No worker uses this span. Another run of this test, as another user, has its own.
	const workers, spans = 16, 1000
	span := idSpan{first: int64(1+os.Getpid()%spans) * workers * idsPerRange, ranges: workers}
	taken := map[int64]bool{}
	for range workers {
		ids, err := openIDRanges(t.TempDir())
		require.NoError(t, err)
		defer ids.close()
		first, err := ids.take(span)
		require.NoError(t, err)
		taken[first] = true
	}
	require.Len(t, taken, workers)
}

func TestClaimingEveryUIDStopsNoWorker(t *testing.T) {
	hostDir := t.TempDir()
	taken := map[int64]bool{}
	for range 2 {
		ids, err := openIDRanges(hostDir)
		require.NoError(t, err)
		defer ids.close()
		// A file of the test's own stands for the user namespace, which real workers are using.
		ids.claims.Close()
		ids.claims, err = os.Create(hostDir + "/namespace")
		require.NoError(t, err)
		hostile, err := os.Open(ids.claims.Name())
		require.NoError(t, err)
		defer hostile.Close()
		require.NoError(t, unix.FcntlFlock(hostile.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}))
		first, err := ids.take(slotIDs)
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
	require.NotZero(t, one.sources.Memory)
	require.Equal(t, one.containers.scratch.reserves, one.sources.Disk == 0, "room that is not reserved must be counted")
	require.Equal(t, one.sources, other.sources)
	require.NotNil(t, one.host.Promises)
	require.NotEqual(t, one.host.Row, other.host.Row)
}

func TestANewWorkerHasInitsInEachNamedRootBeforeItsFirstStart(t *testing.T) {
	t.Parallel()
	opened, err := Open(Config{Dir: t.TempDir(), Slots: 4, Spares: 4, Roots: map[string]string{"a": t.TempDir(), "b": t.TempDir()}, AllowNoLimits: true, AllowUntraced: true})
	require.NoError(t, err)
	defer func() { require.NoError(t, opened.Close()) }()
	r := opened.(*linuxRuntime)
	if r.rootless { // whose sandboxes share their root
		require.Empty(t, r.views.views)
		return
	}
	require.Len(t, r.views.views, 4)
	for _, name := range []string{"a", "b"} {
		inits := r.slots.takeInits(func(b *slot) bool { return b.kept.suits(initKey{root: r.roots[name]}) })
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
	require.Zero(t, r.slots.freeCount())
	require.True(t, r.Ready())
	e, err := r.Enclose(time.Now().Add(time.Hour))
	require.NoError(t, err)
	defer e.Close()
	require.Eventually(t, func() bool { return r.slots.freeCount() == 8 }, time.Minute, 10*time.Millisecond)
}

func TestAWorkerWithManyCgroupsLeavesThemWhileItsHostIsBusy(t *testing.T) {
	h := newTestHost(t)
	d, first := h.join("a")
	all := filepath.Dir(first.cgroups.memoryDir())
	for number := range 800 { // each is followed by a rest of at least 2 ms
		require.NoError(t, os.Mkdir(fmt.Sprint(all, "/", 1+number), 0o755))
	}
	d.host = &admission.Host{Starts: &admission.Starts{}, Boot: time.Now()}
	waitingSince := time.Now()
	d.host.Wait(waitingSince, 1)
	require.NoError(t, d.clear(dyingTime))
	require.DirExists(t, all)
	h.abandon(d)

	d.host.Wait(waitingSince, -1)
	(&linuxRuntime{hostDir: h.dir, host: *d.host}).sweepIfAsked()
	require.Eventually(t, func() bool { return !exists(all) }, time.Minute, 10*time.Millisecond)
}

func TestSparesGiveWayToStartsThatAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spares = 5
		r := &linuxRuntime{lean: true, spareSlots: spares, slots: newSlotPool(2*spares, nil, &dock{}), stockGate: &gate{shared: new(sharedGate)}}
		r.host = admission.Host{Starts: &admission.Starts{}, Boot: time.Now()}
		e := &enclosure{linuxRuntime: r, broken: t.Context(), deadline: time.Now().Add(time.Hour)}
		restock := func() time.Duration {
			began := time.Now()
			e.restock(t.Context())
			require.Equal(t, r.spareSlots, r.slots.freeCount())
			return time.Since(began)
		}
		require.Zero(t, restock())
		r.host.Wait(time.Now(), 1)
		time.Sleep(time.Second)
		r.spareSlots += spares
		require.Equal(t, spares*restockDelay, restock())
	})
}

func TestASweepRestsBetweenTheCgroupsOfEveryHierarchy(t *testing.T) {
	h := newTestHost(t)
	killed, first := h.join("a")
	const slots = 50
	for number := range slots {
		require.NoError(t, os.Mkdir(fmt.Sprint(filepath.Dir(first.cgroups.cpuDir()), "/", 1+number), 0o755))
	}
	h.abandon(killed)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		sweepDocks(h.dir, nil)
		require.GreaterOrEqual(t, time.Since(began), slots*time.Millisecond)
	})
	require.NoDirExists(t, first.cgroups.cpuDir())
}

// staleCgroup makes what an earlier worker left, who had inherited other cgroups.
func (h *testHost) staleCgroup(name string, slots int) string {
	dir := filepath.Join(h.cgroups.cpuDir(), sandboxesCgroup, name)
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
	r.dock.stale = []string{stale}
	require.NoError(t, r.stockUp(time.Second))
	require.DirExists(t, stale)
}

func TestWorkersTakeTurnsToRemoveStaleCgroups(t *testing.T) {
	const workers, slots, leastRest = 8, 10, 2 * time.Millisecond
	h := newTestHost(t)
	turn, err := tryLock(h.dir + "/clearing")
	require.NoError(t, err)
	var clearing sync.WaitGroup
	var dirs []string
	for number := range workers {
		dir := h.staleCgroup(fmt.Sprint("worker-", number), slots)
		dirs = append(dirs, dir)
		clearing.Go(func() { clearUp(h.dir, []string{dir}, admission.Host{Starts: &admission.Starts{}, Boot: time.Now()}) })
	}
	require.Never(t, func() bool { return !exists(dirs[0] + "/0") }, 200*time.Millisecond, 10*time.Millisecond)
	began := time.Now()
	require.NoError(t, turn.Close())
	clearing.Wait()
	require.GreaterOrEqual(t, time.Since(began), workers*slots*leastRest)
	require.False(t, slices.ContainsFunc(dirs, exists))
}

func TestStaleCgroupsAreRemovedSlowlyBesideStarts(t *testing.T) {
	const slots = 5
	h := newTestHost(t)
	stale := h.staleCgroup("a", slots)
	synctest.Test(t, func(t *testing.T) {
		host := admission.Host{Starts: &admission.Starts{}, Boot: time.Now()}
		host.Wait(time.Now(), 1)
		clearUp(h.dir, []string{stale}, host)
		require.GreaterOrEqual(t, time.Since(host.Boot), slots*restockDelay)
	})
	require.NoDirExists(t, stale)
}
