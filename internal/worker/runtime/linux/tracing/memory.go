package tracing

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel charges no cgroup for an overlay's listings or for file locks. So the programs of allocations.go follow
// a sample of those objects in the slab allocator, and kill a process that allocates while its sandbox holds too much.
// They run at every allocation of the host, so its workers share one set. That lasts until the last of them has ended.

const (
	// marginBytes are allowed beyond a sandbox's memory, with a quarter of that memory. Together they are many times the error of a sample.
	marginBytes, marginFraction = 32 << 20, 4
	// maxSamples stand for 16 GiB. Nothing more is counted while a host's sandboxes hold that much together.
	maxSamples = 1 << 18
	// maxAccounts is more than the sandboxes of a host, and maxCallers more than the kernel's calls of its allocators.
	maxAccounts, maxCallers = 1 << 18, 1 << 12
)

// An account is one sandbox's entry in the map of accounts.
type account struct{ heldBytes, maxBytes, kills int64 }

type memoryLimits struct {
	accounts int // the map
	links    links
}

// sharedIDs are the kernel's names for the parts of a memoryLimits. It does not use one twice in a boot.
type sharedIDs struct {
	Accounts uint32
	Links    []uint32
}

func openMemoryLimits(kernel layout, sandboxes Sandboxes, hostDir string) (*memoryLimits, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	// The number changes with the programs, so that a worker never takes another version's.
	file, err := os.OpenFile(filepath.Join(hostDir, "memory-limits-2-"+strings.TrimSpace(string(boot))), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	lockBriefly(file)
	var ids sharedIDs
	if json.NewDecoder(file).Decode(&ids) == nil {
		if m, err := joinMemoryLimits(ids); err == nil {
			return m, nil
		}
	}
	m, err := newMemoryLimits(kernel, sandboxes)
	if err != nil {
		return nil, err
	}
	ids = sharedIDs{Accounts: idOf(m.accounts)}
	for _, link := range m.links {
		ids.Links = append(ids.Links, idOf(link))
	}
	text, _ := json.Marshal(ids) // they are only numbers
	_, _ = file.WriteAt(text, 0) // if this fails, the next worker makes its own
	return m, nil
}

// lockBriefly does not wait long for a worker that has been stopped. Without the lock, two may each make a set.
func lockBriefly(file *os.File) {
	const patience, pause = 5 * time.Second, 20 * time.Millisecond
	for began := time.Now(); unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil && time.Since(began) < patience; {
		time.Sleep(pause)
	}
}

func newMemoryLimits(kernel layout, sandboxes Sandboxes) (*memoryLimits, error) {
	if _, found := kernel[slabEventSinceLinux61+".ptr"]; !found {
		return nil, errors.New("tracing the kernel's allocations needs Linux 6.1")
	}
	samples, samplesErr := newMap(unix.BPF_MAP_TYPE_HASH, sampleBytes, maxSamples, unix.BPF_F_NO_PREALLOC)
	defer unix.Close(samples) // the programs keep it
	callers, callersErr := newMap(unix.BPF_MAP_TYPE_HASH, countBytes, maxCallers, unix.BPF_F_NO_PREALLOC)
	defer unix.Close(callers)
	accounts, err := newMap(unix.BPF_MAP_TYPE_HASH, int(unsafe.Sizeof(account{})), maxAccounts, unix.BPF_F_NO_PREALLOC)
	m := &memoryLimits{accounts: accounts}
	err = errors.Join(samplesErr, callersErr, err)
	a := allocations{kernel: kernel, sandboxes: sandboxes, samples: samples, untracedCallers: callers, accounts: accounts}
	if err == nil {
		err = a.attach(&m.links)
	}
	if err != nil {
		m.close()
		return nil, err
	}
	return m, nil
}

func joinMemoryLimits(ids sharedIDs) (*memoryLimits, error) {
	accounts, err := bpf(unix.BPF_MAP_GET_FD_BY_ID, &ids.Accounts)
	if err != nil {
		return nil, err
	}
	m := &memoryLimits{accounts: accounts}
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

func (m *memoryLimits) close() {
	if m != nil {
		m.links.close()
		unix.Close(m.accounts)
	}
}

// A Limit is on the kernel's memory that one sandbox holds. A nil Limit does nothing.
type Limit struct {
	accounts int
	key      Key
}

// LimitMemory begins a new account for a sandbox that has so much memory. The caller must call End.
func (t *Tracer) LimitMemory(key Key, memoryBytes int64) (*Limit, error) {
	if t == nil || t.memory == nil {
		return nil, nil
	}
	fresh := account{maxBytes: memoryBytes + memoryBytes/marginFraction + marginBytes}
	if err := element(t.memory.accounts, unix.BPF_MAP_UPDATE_ELEM, key, &fresh); err != nil {
		return nil, fmt.Errorf("limit the kernel's memory: %w", err)
	}
	return &Limit{t.memory.accounts, key}, nil
}

// Kills counts the times that a process has been killed at the limit.
func (l *Limit) Kills() int64 {
	var now account
	if l != nil {
		_ = element(l.accounts, unix.BPF_MAP_LOOKUP_ELEM, l.key, &now) // it is there until End
	}
	return now.kills
}

// End is called once.
func (l *Limit) End() {
	if l != nil {
		_ = element[account](l.accounts, unix.BPF_MAP_DELETE_ELEM, l.key, nil) // it is there
	}
}
