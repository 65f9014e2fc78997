// Package tracing hears from the kernel of the failures of a host that leave no other trace: a program of the host has
// signalled a sandbox's process, or a disk has failed a request. Small BPF programs on tracepoints count them (programs.go),
// and others limit the kernel's memory that each sandbox holds (allocations.go). accounts.go reads what they have counted.
// Others time its waits for its neighbours' locks (locks.go) and for CPUs (stallcount.go), and report when it wakes (wakeups.go).
package tracing

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Key names what is watched.
type Key struct {
	// Number is a sandbox's uid, which is the first if it has a range, or a loop device's minor number.
	Number uint32
	// Namespace is the inode of the pid namespace above a sandbox's own, since workers in different containers
	// can hand out the same uids. It is 0 for a device.
	Namespace uint32
}

// Sandboxes says how to tell them and their helpers from the rest of a host.
type Sandboxes struct {
	// FirstUID is the lowest of any sandbox. It is above every minor number.
	FirstUID uint32
	// From FirstRangeUID on, each sandbox has UIDsPerRange. Both are powers of two.
	FirstRangeUID, UIDsPerRange uint32
	// HelperName is the name of the processes that may kill them.
	HelperName string
}

// A Tracer counts failures for the sandboxes and the loop devices that are being watched. A nil Tracer hears of none.
type Tracer struct {
	counts int // the map of loop devices
	links  links
	host   *hostTracer

	showsSteal bool // its kernel does

	mu       sync.Mutex
	watchers map[Key]int
}

// Open needs root, Linux 6.1 with BTF, and a directory that the host's workers share.
func Open(sandboxes Sandboxes, maxDevices int, hostDir string) (*Tracer, error) {
	description, err := os.ReadFile("/sys/kernel/btf/vmlinux")
	if err != nil {
		return nil, fmt.Errorf("the kernel does not describe its types: %w", err)
	}
	kernel, err := readLayout(description, append(slices.Clone(runnableTypes), "task_struct", "cred", "nsproxy", "pid_namespace", "ns_common", "request", "request_queue",
		"gendisk", "bio", "block_device", "kmem_cache", "file_lock", "cgroup", "cgroup_root", "cgrp_cset_link", "css_set",
		"pid", "upid", "mutex", slabEventSinceLinux61)...)
	if err != nil {
		return nil, err
	}
	t := &Tracer{watchers: map[Key]int{}, showsSteal: kernel.showsSteal()}
	t.counts, err = newMap(unix.BPF_MAP_TYPE_HASH, countBytes, maxDevices, 0)
	if err == nil {
		err = t.links.attach("block_rq_error", countFailedRequests(kernel, t.counts))
	}
	if err == nil {
		t.host, err = openHostTracer(kernel, sandboxes, hostDir)
	}
	if err != nil {
		_ = t.Close() // the error that matters is the first
		return nil, err
	}
	return t, nil
}

const keyBytes, countBytes = 8, 8

type mapAttributes struct{ kind, keyBytes, valueBytes, entries, flags, innerMap uint32 }

func newMap(kind uint32, valueBytes, entries int, flags uint32) (int, error) {
	return bpf(unix.BPF_MAP_CREATE, &mapAttributes{kind, keyBytes, uint32(valueBytes), uint32(entries), flags, 0})
}

// The kernel lets a program read its memory only under such a licence. It covers the files that have an SPDX line.
const licence = "Dual MIT/GPL"

// links keep programs attached, for as long as any process has them open.
type links []int

func (l links) close() {
	for _, link := range l {
		unix.Close(link)
	}
}

func (l *links) attach(tracepoint string, p *program) error {
	if p.err != nil {
		return fmt.Errorf("trace %s: %w", tracepoint, p.err)
	}
	loaded, err := bpf(unix.BPF_PROG_LOAD, &struct {
		kind, length uint32
		code         *instruction
		licence      *byte
	}{unix.BPF_PROG_TYPE_RAW_TRACEPOINT, uint32(len(p.code)), &p.code[0], cString(licence)})
	if err != nil {
		return fmt.Errorf("load the program for %s: %w", tracepoint, err)
	}
	return l.open(tracepoint, cString(tracepoint), loaded)
}

// open closes the loaded program, which its link keeps. A typed program has named its tracepoint already, and name is nil.
func (l *links) open(tracepoint string, name *byte, loaded int) error {
	defer unix.Close(loaded)
	link, err := bpf(unix.BPF_RAW_TRACEPOINT_OPEN, &struct {
		name    *byte
		program uint64
	}{name, uint64(loaded)})
	if err != nil {
		return fmt.Errorf("trace %s: %w", tracepoint, err)
	}
	*l = append(*l, link)
	return nil
}

// Close ends the tracing. So does the death of this process.
func (t *Tracer) Close() error {
	if t == nil {
		return nil
	}
	t.links.close()
	t.host.close()
	return unix.Close(t.counts)
}

// A Watch is on one loop device. A nil Watch sees nothing.
type Watch struct {
	tracer *Tracer
	key    Key
	before uint64
}

// Watch begins to count a key's failures. The caller must call End.
func (t *Tracer) Watch(key Key) (*Watch, error) {
	if t == nil {
		return nil, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	w, command := &Watch{tracer: t, key: key}, unix.BPF_MAP_LOOKUP_ELEM
	if t.watchers[key] == 0 {
		command = unix.BPF_MAP_UPDATE_ELEM
	}
	if err := element(t.counts, command, key, &w.before); err != nil {
		return nil, err
	}
	t.watchers[key]++
	return w, nil
}

// Failed reports whether there has been a failure since the watch began, or that cannot be known.
func (w *Watch) Failed() bool {
	var count uint64
	return w != nil && (element(w.tracer.counts, unix.BPF_MAP_LOOKUP_ELEM, w.key, &count) != nil || count != w.before)
}

// End is called once.
func (w *Watch) End() {
	if w == nil {
		return
	}
	t := w.tracer
	t.mu.Lock()
	defer t.mu.Unlock()
	t.watchers[w.key]--
	if t.watchers[w.key] == 0 {
		delete(t.watchers, w.key)
		_ = element[uint64](t.counts, unix.BPF_MAP_DELETE_ELEM, w.key, nil) // it is there
	}
}

func element[T any](table, command int, key Key, value *T) error {
	_, err := bpf(command, &struct {
		table uint64
		key   *Key
		value *T
	}{uint64(table), &key, value})
	return err
}

// bpf takes the first fields of union bpf_attr for that command. If it fails it returns -1, which is safe to close.
func bpf[T any](command int, attributes *T) (int, error) {
	for {
		result, _, errno := unix.Syscall(unix.SYS_BPF, uintptr(command), uintptr(unsafe.Pointer(attributes)), unsafe.Sizeof(*attributes))
		switch errno {
		case 0:
			return int(result), nil
		case unix.EAGAIN: // a signal has interrupted the verifier
		default:
			return -1, os.NewSyscallError("bpf", errno)
		}
	}
}

func cString(s string) *byte { return &append([]byte(s), 0)[0] }
