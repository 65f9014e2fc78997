package linux

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	goruntime "runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// The kernel charges no cgroup for file locks, for netlink's answers, for a datagram that is yet to be sent, or for the pages that splice puts in a socket.
// No filter can refuse those and keep ordinary programs working, so the worker counts them. guard.go says when.

const (
	// maxLocks take 12 MiB.
	maxLocks = 1 << 16
	// maxSharedLocks is for one file that other sandboxes have too, since each of their closes walks its locks.
	maxSharedLocks = 2048
	// Under cgroup v1 the buffers of TCP and UDP have a limit apart, as large as the sandbox's. But each connection may queue
	// a packet beyond that. Those may come to as much again, and this much more.
	spareBufferBytes = 32 << 20
	// maxDescriptorsRead bounds the cost of one count.
	maxDescriptorsRead = 1 << 14
)

// excess says what a sandbox holds too much of, or returns nil. What cannot be read counts as nothing.
func (p *process) excess(ctx context.Context, pids []int) error {
	tasks := descriptorTables(pids)
	if len(tasks) == 0 {
		return nil
	}
	owner := anyOwner
	if p.enclosure.lean { // they share a network namespace
		owner = p.berth.uid
	}
	if held := unreadNetlinkBytes(tasks[0]) + unsentUDPBytes(tasks[0]) + unreadUnixBytes(tasks[0], owner); held > p.memoryBytes {
		return fmt.Errorf("its sockets hold %d MiB", held>>20)
	}
	if held := p.berth.cgroups.bufferBytes() - p.earlierBuffers; held > 2*p.memoryBytes+spareBufferBytes {
		return fmt.Errorf("its connections hold %d MiB", held>>20)
	}
	return excessOfLocks(ctx, tasks)
}

// bufferBytes is what cgroup v1 counts apart from the rest of a berth's memory.
func (c *cgroups) bufferBytes() int64 {
	if c == nil || c.v2 {
		return 0
	}
	bytes, _ := readNumber(c.memoryDir()+"/memory.kmem.tcp.usage_in_bytes", "") // a kernel may lack it
	return bytes
}

// descriptorTables returns a thread's directory in /proc for each table of descriptors that some processes have.
func descriptorTables(pids []int) (tasks []string) {
	const compareFiles = 2 // KCMP_FILES
	for _, pid := range pids {
		last := 0
		for _, name := range namesIn(fmt.Sprintf("/proc/%d/task", pid)) {
			tid, _ := strconv.Atoi(name)
			differ, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(last), uintptr(tid), compareFiles, 0, 0, 0)
			task := fmt.Sprintf("/proc/%d/task/%d", pid, tid)
			if (last == 0 || errno == 0 && differ != 0) && unix.Access(task+"/ns/net", unix.F_OK) == nil { // or it has exited
				tasks, last = append(tasks, task), tid
			}
		}
	}
	return tasks
}

func namesIn(path string) []string {
	dir, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(-1)
	return names
}

type descriptor struct{ tid, fd int }

func descriptorOf(task, fd string) (d descriptor) {
	d.tid, _ = strconv.Atoi(filepath.Base(task))
	d.fd, _ = strconv.Atoi(fd)
	return d
}

// compare orders descriptors by their open files, so it is 0 if both name one. It is not 0 if either has gone.
func (d descriptor) compare(other descriptor) int {
	const compareFile, same, less = 0, 0, 1 // KCMP_FILE, and two of its answers
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(d.tid), uintptr(other.tid), compareFile, uintptr(d.fd), uintptr(other.fd), 0)
	switch {
	case errno == 0 && order == same:
		return 0
	case errno == 0 && order == less:
		return -1
	}
	return 1
}

func excessOfLocks(ctx context.Context, tasks []string) error {
	type inode struct{ device, number uint64 }
	locks, read, onShared := 0, 0, map[inode]int{}
	// Each copy of a descriptor, by dup or by fork, lists the same locks. So can others, which have locks of their own.
	listedBy := map[string][]descriptor{} // in the order of compare
	for _, task := range tasks {
		var lastWithLocks descriptor
		for _, fd := range namesIn(task + "/fdinfo") {
			read++
			if read > maxDescriptorsRead || ctx.Err() != nil {
				return nil
			}
			this := descriptorOf(task, fd)
			if lastWithLocks.tid != 0 && this.compare(lastWithLocks) == 0 { // which spares reading a long list again
				continue
			}
			info, _ := os.ReadFile(task + "/fdinfo/" + fd)
			_, list, hasLocks := bytes.Cut(info, []byte("\nlock:"))
			if !hasLocks {
				continue
			}
			lastWithLocks = this
			alike := listedBy[string(list)]
			place, isCopy := slices.BinarySearchFunc(alike, this, descriptor.compare)
			if isCopy {
				continue
			}
			listedBy[string(list)] = slices.Insert(alike, place, this)
			count := bytes.Count(info, []byte("\nlock:"))
			locks += count
			if locks > maxLocks {
				return fmt.Errorf("it holds over %d file locks", maxLocks)
			}
			var file unix.Stat_t
			if !isShared(task+"/fd/"+fd, &file) {
				continue
			}
			onShared[inode{file.Dev, file.Ino}] += count
			if onShared[inode{file.Dev, file.Ino}] > maxSharedLocks {
				return fmt.Errorf("it holds over %d locks on a file that other sandboxes have too", maxSharedLocks)
			}
		}
	}
	return nil
}

// isShared reports whether a file is on a read-only mount, as all that sandboxes share is.
func isShared(path string, file *unix.Stat_t) bool {
	var mount unix.Statfs_t
	return unix.Statfs(path, &mount) == nil && mount.Flags&unix.ST_RDONLY != 0 && unix.Stat(path, file) == nil
}

func unreadNetlinkBytes(task string) (held int64) {
	const receivedColumn = 4
	table, _ := os.ReadFile(task + "/net/netlink")
	for line := range strings.Lines(string(table)) {
		if columns := strings.Fields(line); len(columns) > receivedColumn {
			size, _ := strconv.ParseInt(columns[receivedColumn], 10, 64) // the heading is not a number
			held += size
		}
	}
	return held
}

// unsentUDPBytes counts the datagrams that wait for more, as MSG_MORE and UDP_CORK ask.
func unsentUDPBytes(task string) (held int64) {
	const queuesColumn = 4
	for _, name := range []string{"udp", "udp6"} {
		table, _ := os.ReadFile(task + "/net/" + name)
		for line := range strings.Lines(string(table)) {
			if columns := strings.Fields(line); len(columns) > queuesColumn {
				unsent, _, _ := strings.Cut(columns[queuesColumn], ":")
				size, _ := strconv.ParseInt(unsent, 16, 64) // the heading is not a number
				held += size
			}
		}
	}
	return held
}

const anyOwner = -1

// unreadUnixBytes asks sock_diag, which also knows the sockets that no process has open. See linux/unix_diag.h.
func unreadUnixBytes(task string, owner int) (held int64) {
	const showQueues, showOwner, established = 0x10, 0x40, 1
	// Our socket lingers for a moment, and a namespace that has one at its sandbox's end is not used again.
	if table, _ := readStart(task + "/net/unix"); strings.Count(table, "\n") == 1 { // only the heading
		return 0
	}
	fd, err := diagSocketOf(task)
	if err != nil {
		return 0
	}
	defer unix.Close(fd)
	var question struct {
		unix.NlMsghdr
		Family, Protocol    uint8
		_                   uint16
		States, Inode, Show uint32
		Cookie              [2]uint32
	}
	question.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(question)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
	question.Family, question.States, question.Show = unix.AF_UNIX, 1<<established, showQueues|showOwner
	encoded, _ := binary.Append(nil, binary.NativeEndian, question) // its size is fixed
	if _, err := unix.Write(fd, encoded); err != nil {
		return 0
	}
	for buffer := make([]byte, 32<<10); ; {
		size, _ := unix.Read(fd, buffer)
		messages, _ := syscall.ParseNetlinkMessage(buffer[:max(size, 0)])
		for _, message := range messages {
			held += unreadOf(message, owner)
		}
		if len(messages) == 0 || slices.ContainsFunc(messages, endsDump) {
			return held
		}
	}
}

func endsDump(m syscall.NetlinkMessage) bool { return m.Header.Type != unix.SOCK_DIAG_BY_FAMILY }

func unreadOf(m syscall.NetlinkMessage, owner int) (unread int64) {
	const headBytes, attributeBytes, queuesAttribute, ownerAttribute = 16, 8, 4, 7
	if endsDump(m) {
		return 0
	}
	for rest := m.Data[headBytes:]; len(rest) >= attributeBytes; {
		size, kind, value := binary.NativeEndian.Uint16(rest), binary.NativeEndian.Uint16(rest[2:]), binary.NativeEndian.Uint32(rest[4:])
		if kind == ownerAttribute && owner != anyOwner && int(value) != owner {
			return 0
		}
		if kind == queuesAttribute {
			unread = int64(value)
		}
		rest = rest[(size+3)&^3:]
	}
	return unread
}

// diagSocketOf makes a socket in a thread's network namespace. Only root can.
func diagSocketOf(task string) (fd int, err error) {
	theirs, err := os.Open(task + "/ns/net")
	if err != nil {
		return -1, err
	}
	defer theirs.Close()
	made := make(chan struct{})
	go func() {
		defer close(made)
		goruntime.LockOSThread() // if it cannot come back, the thread ends with this goroutine
		var ours *os.File
		ours, err = os.Open("/proc/thread-self/ns/net")
		if err == nil {
			defer ours.Close()
			err = unix.Setns(int(theirs.Fd()), unix.CLONE_NEWNET)
		}
		if err != nil {
			goruntime.UnlockOSThread()
			return
		}
		fd, err = unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
		if unix.Setns(int(ours.Fd()), unix.CLONE_NEWNET) == nil {
			goruntime.UnlockOSThread()
		}
	}()
	<-made
	return fd, err
}
