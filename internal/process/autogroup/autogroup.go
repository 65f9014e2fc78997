// Package autogroup gives a node a larger share of a busy machine. The kernel shares the CPU by session,
// and one share among a thousand workers' is too small for what serves them all.
//
// This needs root, and a kernel that groups sessions; without them there is nothing to do.
package autogroup

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// boostedNice weighs as 28 ordinary sessions or threads.
const boostedNice = -15

// Boost raises the share of a process's session, unless it has been given another share already.
func Boost(pid int) (undo func()) {
	path := fmt.Sprintf("/proc/%d/autogroup", pid)
	if now, _ := os.ReadFile(path); !bytes.HasSuffix(now, []byte(" nice 0\n")) {
		return func() {}
	}
	_ = os.WriteFile(path, []byte(strconv.Itoa(boostedNice)), 0)
	return func() { _ = os.WriteFile(path, []byte("0"), 0) }
}

// self counts the reasons that this process has to be boosted.
var self struct {
	sync.Mutex
	reasons int
	undo    func()

	sharesCgroup bool
	usualNice    int
}

// ShareCgroup says that this process has joined a CPU cgroup with many like it. The kernel groups no sessions there, so
// later boosts renice its threads.
func ShareCgroup() {
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // it cannot fail
	self.Lock()
	defer self.Unlock()
	self.sharesCgroup, self.usualNice = true, 20-priority
}

// Unboosted runs start, which is to make a child process that must not inherit a boost. The caller is locked to its thread.
func Unboosted(start func() error) error {
	self.Lock()
	defer self.Unlock()
	if self.sharesCgroup && self.reasons > 0 {
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, self.usualNice) // a thread may always lower its own
		defer func() { _ = unix.Setpriority(unix.PRIO_PROCESS, 0, boostedNice) }()
	}
	return start()
}

// reniceThreads goes round twice, since a new thread takes after the one that made it.
func reniceThreads(nice int) {
	for range 2 {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			if id, err := strconv.Atoi(thread.Name()); err == nil {
				_ = unix.Setpriority(unix.PRIO_PROCESS, id, nice)
			}
		}
	}
}

// BoostSelf boosts this process if it shares a cgroup, or if its session is its own, and not that of a shell that started it.
// The boost lasts until every call has been undone.
func BoostSelf() (undo func()) {
	session, _ := unix.Getsid(0)
	self.Lock()
	defer self.Unlock()
	switch self.reasons++; {
	case self.reasons > 1:
	case self.sharesCgroup:
		reniceThreads(boostedNice)
		self.undo = func() { reniceThreads(self.usualNice) }
	case session == os.Getpid():
		self.undo = Boost(os.Getpid())
	default:
		self.undo = func() {}
	}
	return func() {
		self.Lock()
		defer self.Unlock()
		if self.reasons--; self.reasons == 0 {
			self.undo()
		}
	}
}
