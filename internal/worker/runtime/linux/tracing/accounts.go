package tracing

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The programs that keep sandboxes' accounts run at every signal, disk read and allocation of the host, so its workers
// share one set. That lasts until the last of them has ended.

const (
	// marginBytes are allowed beyond a sandbox's memory, with a quarter of that memory. Together they are many times the error of a sample.
	marginBytes, marginFraction = 32 << 20, 4
	// maxSamples stand for 16 GiB. Nothing more is counted while a host's sandboxes hold that much together.
	maxSamples = 1 << 18
	// maxAccounts is more than the sandboxes of a host, and maxCallers more than the kernel's calls of its allocators.
	maxAccounts, maxCallers = 1 << 18, 1 << 12
	// maxStopped is how many stopped processes are remembered. Beyond it, a sandbox seems stopped for good.
	maxStopped = 1 << 16
	// maxDisksRead is how many disks an account names. A fork reads up to 7, and a volume counts beside each of its disks.
	maxDisksRead = 32
	// maxFailedDisks is how many disks are remembered to have failed a read. Beyond it, those that failed longest ago are forgotten.
	maxFailedDisks = 1 << 16
)

// An account is one sandbox's entry in the map of accounts.
type account struct {
	heldBytes, maxBytes, kills int64 // of the kernel's memory

	signals int64 // from the host, but for SIGSTOP and SIGCONT
	// How many of its processes the host has stopped, since when it has had any such, and the spells of that which are over.
	stopped, stoppedSinceNs, longestStopNs, allStopsNs int64
	// How often the host has begun a hold whose end cannot be traced, and when it first did.
	holds, firstHoldNs int64

	lockWaitsNs, lastLockWaitEndNs, lockSpinsNs int64

	disksRead [maxDisksRead + 1]Key // filled in order; the last is anyDisk once the others are not enough

	alarms, lateFailures int64
	failed               failedPids
	ended                EndedTimes
}

// A disk's Key is the address of its gendisk. anyDisk is no address, and stands for every disk of the host.
const anyDisk = 1

type hostTracer struct {
	accounts, failedReads int // maps; the second has the time of each disk's last failed read
	sleepers, rings       int // maps: see wakeups.go
	tallies               int // a map: see runnable.go
	links                 links
}

// sharedIDs are the kernel's names for the parts of a hostTracer. It does not use one twice in a boot.
type sharedIDs struct {
	Accounts, FailedReads, Sleepers, Rings, Tallies uint32
	Links                                           []uint32
}

// openHostTracer joins the host's set, or makes it. A worker that is slow or stopped while it makes one holds up the others only for a while.
// Then just one of them has the next turn: with a set for each of hundreds of workers, a host does little else than run them.
func openHostTracer(kernel layout, sandboxes Sandboxes, hostDir string) (*hostTracer, error) {
	file, err := openSharedIDs(hostDir)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	const patience, pause = 5 * time.Second, 20 * time.Millisecond
	for began := time.Now(); ; time.Sleep(pause) {
		hasTurn := takeTurn(file, int64(time.Since(began)/patience))
		if shared, err := joinHostTracer(file); err == nil {
			return shared, nil
		}
		if hasTurn {
			break
		}
	}
	m, err := newHostTracer(kernel, sandboxes)
	if err != nil {
		return nil, err
	}
	ids := sharedIDs{Accounts: idOf(m.accounts), FailedReads: idOf(m.failedReads), Sleepers: idOf(m.sleepers), Rings: idOf(m.rings), Tallies: idOf(m.tallies)}
	for _, link := range m.links {
		ids.Links = append(ids.Links, idOf(link))
	}
	text, _ := json.Marshal(ids) // they are only numbers
	if sooner, err := joinHostTracer(file); err == nil {
		m.close()
		return sooner, nil
	}
	_, _ = file.WriteAt(text, 0) // if this fails, the next worker makes its own
	return m, nil
}

func openSharedIDs(hostDir string) (*os.File, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	// The number changes with the programs, so that a worker never takes another version's.
	return os.OpenFile(filepath.Join(hostDir, "tracer-47-"+strings.TrimSpace(string(boot))), os.O_RDWR|os.O_CREATE, 0o600)
}

// takeTurn fails if another worker has that turn. A turn lasts until the file is closed.
func takeTurn(file *os.File, turn int64) bool {
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: turn, Len: 1}) != unix.EAGAIN
}

func newHostTracer(kernel layout, sandboxes Sandboxes) (*hostTracer, error) {
	if _, found := kernel[slabEventSinceLinux61+".ptr"]; !found {
		return nil, errors.New("tracing the kernel's allocations needs Linux 6.1")
	}
	samples, samplesErr := newMap(unix.BPF_MAP_TYPE_HASH, sampleBytes, maxSamples, unix.BPF_F_NO_PREALLOC)
	defer unix.Close(samples) // the programs keep it
	callers, callersErr := newMap(unix.BPF_MAP_TYPE_HASH, countBytes, maxCallers, unix.BPF_F_NO_PREALLOC)
	defer unix.Close(callers)
	stopped, stoppedErr := newMap(unix.BPF_MAP_TYPE_LRU_HASH, countBytes, maxStopped, 0)
	defer unix.Close(stopped)
	failures, failuresErr := newMap(unix.BPF_MAP_TYPE_LRU_HASH, countBytes, maxFailedDisks, 0)
	accounts, err := newMap(unix.BPF_MAP_TYPE_HASH, int(unsafe.Sizeof(account{})), maxAccounts, unix.BPF_F_NO_PREALLOC)
	sleepers, sleepersErr := newMap(unix.BPF_MAP_TYPE_HASH, keyBytes, maxAccounts, unix.BPF_F_NO_PREALLOC)
	rings, ringsErr := newMapOfRings()
	m := &hostTracer{accounts: accounts, failedReads: failures, sleepers: sleepers, rings: rings}
	var stallsErr error
	m.tallies, stallsErr = m.links.attachForStalls(kernel)
	if err = errors.Join(stallsErr, samplesErr, callersErr, stoppedErr, failuresErr, sleepersErr, ringsErr, err); err == nil {
		err = errors.Join(
			allocations{kernel: kernel, sandboxes: sandboxes, samples: samples, untracedCallers: callers, accounts: accounts}.attach(&m.links),
			m.links.attach("signal_generate", countSignals(kernel, sandboxes, accounts, stopped)),
			m.links.attach("signal_generate", endStopsOfTheDead(kernel, sandboxes, accounts, stopped)),
			m.links.attach("signal_generate", countAlarms(kernel, sandboxes, accounts)),
			m.links.attach("signal_deliver", countHandledAlarms(kernel, sandboxes, accounts)),
			m.links.attach("sched_process_exit", countFatalAlarms(kernel, sandboxes, accounts)),
			m.links.attach("sched_process_exit", noteFailures(kernel, sandboxes, accounts)),
			m.links.attach("sched_process_exit", countEndedTimes(kernel, sandboxes, accounts)),
			m.links.attachForHolds(kernel, sandboxes, accounts, stopped),
			m.links.attachForLocks(kernel, sandboxes, accounts),
			m.links.attach("sched_wakeup", reportWakeup(kernel, sandboxes, sleepers, rings)),
			m.links.attach("sched_process_exec", reportWakeup(kernel, sandboxes, sleepers, rings)),
			m.links.attach("block_bio_queue", noteDisksRead(kernel, sandboxes, accounts)),
			m.links.attach("block_rq_error", noteFailedReadRequests(kernel, failures)),
			m.links.attach("block_bio_complete", noteFailedReadBios(kernel, failures)))
	}
	if err != nil {
		m.close()
		return nil, err
	}
	return m, nil
}

func joinHostTracer(file *os.File) (*hostTracer, error) {
	var ids sharedIDs
	err := json.NewDecoder(io.NewSectionReader(file, 0, math.MaxInt64)).Decode(&ids)
	if err != nil {
		return nil, err
	}
	join := func(id uint32) int {
		fd, joinErr := bpf(unix.BPF_MAP_GET_FD_BY_ID, &id)
		err = errors.Join(err, joinErr)
		return fd
	}
	m := &hostTracer{accounts: join(ids.Accounts), failedReads: join(ids.FailedReads), sleepers: join(ids.Sleepers), rings: join(ids.Rings), tallies: join(ids.Tallies)}
	if err != nil {
		m.close()
		return nil, err
	}
	for _, id := range ids.Links {
		link, err := bpf(unix.BPF_LINK_GET_FD_BY_ID, &id)
		if err != nil {
			m.close()
			return nil, err
		}
		m.links = append(m.links, link)
	}
	return m, nil
}

// idOf takes a map or a link. If it fails it returns 0, which nothing has.
func idOf(fd int) uint32 {
	type info struct{ _, id uint32 }
	var found info
	_, _ = bpf(unix.BPF_OBJ_GET_INFO_BY_FD, &struct {
		fd, bytes uint32
		info      *info
	}{uint32(fd), uint32(unsafe.Sizeof(found)), &found})
	return found.id
}

func (m *hostTracer) close() {
	if m != nil {
		m.links.close()
		unix.Close(m.accounts)
		unix.Close(m.failedReads)
		unix.Close(m.sleepers)
		unix.Close(m.rings)
		unix.Close(m.tallies)
	}
}

// An Account is what the kernel counts for one sandbox. A nil Account counts nothing.
type Account struct {
	host     *hostTracer
	key      Key
	openedNs int64
	holds    holdSpells
}

// OpenAccount begins a new account for a sandbox that has so much memory. The caller must call End.
func (t *Tracer) OpenAccount(key Key, memoryBytes int64) (*Account, error) {
	if t == nil {
		return nil, nil
	}
	a, fresh := &Account{host: t.host, key: key, openedNs: nowNs()}, account{maxBytes: memoryBytes + memoryBytes/marginFraction + marginBytes}
	if err := element(t.host.accounts, unix.BPF_MAP_UPDATE_ELEM, key, &fresh); err != nil {
		return nil, fmt.Errorf("trace the sandbox: %w", err)
	}
	return a, nil
}

func (a *Account) read() (now account) {
	if a != nil {
		_ = element(a.host.accounts, unix.BPF_MAP_LOOKUP_ELEM, a.key, &now) // it is there until End
	}
	return now
}

// Kills counts the times that a process has been killed at the limit on the kernel's memory.
func (a *Account) Kills() int64 { return a.read().kills }

// HostFaults are what a host has done to a sandbox so far.
type HostFaults struct {
	// Signalled says that a program of the host has sent one of its processes a signal other than SIGSTOP and SIGCONT.
	Signalled bool
	// BadDisk says that it has read from a disk that has failed a read in its life.
	BadDisk bool
	// LongestStop and AllStops measure the spells in which a program of the host had any of its processes stopped.
	LongestStop, AllStops time.Duration
	// Alarms grows with each of the signals by which it may have given up on a part of itself, as it would after a delay.
	Alarms int64
	// LateFailures grows whenever one of its processes exits with a code other than 0, or aborts, after a life in which a timer of its own may have fired.
	LateFailures int64
	// LockSpins is the CPU time that it has spent waiting for mutexes that other sandboxes had.
	LockSpins time.Duration
}

// HostFaults includes a stop that is still going on. It and EndHolds are called one at a time.
func (a *Account) HostFaults() HostFaults {
	if a == nil {
		return HostFaults{}
	}
	readNs := nowNs()
	now := a.read()
	faults := HostFaults{Signalled: now.signals > 0, LongestStop: time.Duration(now.longestStopNs), AllStops: time.Duration(now.allStopsNs)}
	faults.Alarms, faults.LateFailures, faults.LockSpins = now.alarms, now.lateFailures, time.Duration(now.lockSpinsNs)
	if now.stoppedSinceNs != 0 {
		spell := sinceNs(now.stoppedSinceNs)
		faults.LongestStop, faults.AllStops = max(faults.LongestStop, spell), faults.AllStops+spell
	}
	spell := a.holds.note(now, readNs)
	faults.LongestStop, faults.AllStops = max(faults.LongestStop, a.holds.longest, spell), faults.AllStops+a.holds.all+spell
	faults.BadDisk = slices.ContainsFunc(now.disksRead[:], a.hasFailedARead)
	return faults
}

func (a *Account) hasFailedARead(disk Key) bool {
	var failedNs int64
	return disk != Key{} && element(a.host.failedReads, unix.BPF_MAP_LOOKUP_ELEM, disk, &failedNs) == nil && failedNs >= a.openedNs
}

// sinceNs takes a time that a program has noted.
func sinceNs(then int64) time.Duration { return time.Duration(nowNs() - then) }

func nowNs() int64 {
	var clock unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &clock) // it fails only for a clock that does not exist
	return clock.Nano()
}

// End is called once.
func (a *Account) End() {
	if a != nil {
		_ = element[account](a.host.accounts, unix.BPF_MAP_DELETE_ELEM, a.key, nil) // it is there
	}
}
