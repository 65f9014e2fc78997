package guard

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// The kernel charges no cgroup for file locks, for netlink's answers, or for a datagram that is yet to be sent.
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
func (w *Watch) excess(ctx context.Context, pids []int) error {
	tasks := descriptorTables(pids)
	if len(tasks) == 0 {
		return nil
	}
	if held := unreadNetlinkBytes(tasks[0]) + unsentUDPBytes(tasks[0]); held > w.MemoryBytes {
		return fmt.Errorf("its sockets hold %d MiB", held>>20)
	}
	if held := w.Cgroups.Memory().BufferBytes() - w.BuffersBefore; held > 2*w.MemoryBytes+spareBufferBytes {
		return fmt.Errorf("its connections hold %d MiB", held>>20)
	}
	return excessOfLocks(ctx, tasks)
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
	names, _ := dir.Readdirnames(maxDescriptorsRead + 1) // a process may have a million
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
