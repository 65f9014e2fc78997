// Package autogroup gives a node a larger share of a busy machine. The kernel shares the CPU by session,
// and one share among a thousand workers' is too small for what serves them all.
//
// This needs root, and a kernel that groups sessions; without them there is nothing to do.
package autogroup

import (
	"bytes"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// Boost raises the share of a process's session, unless it has been given another share already.
func Boost(pid int) (undo func()) {
	path := fmt.Sprintf("/proc/%d/autogroup", pid)
	if now, _ := os.ReadFile(path); !bytes.HasSuffix(now, []byte(" nice 0\n")) {
		return func() {}
	}
	_ = os.WriteFile(path, []byte("-15"), 0)
	return func() { _ = os.WriteFile(path, []byte("0"), 0) }
}

// self counts the reasons that this process has to be boosted.
var self struct {
	sync.Mutex
	reasons int
	undo    func()
}

// BoostSelf boosts this process if its session is its own, and not that of a shell that started it.
// The boost lasts until every call has been undone.
func BoostSelf() (undo func()) {
	if session, _ := unix.Getsid(0); session != os.Getpid() {
		return func() {}
	}
	self.Lock()
	defer self.Unlock()
	if self.reasons++; self.reasons == 1 {
		self.undo = Boost(os.Getpid())
	}
	return func() {
		self.Lock()
		defer self.Unlock()
		if self.reasons--; self.reasons == 0 {
			self.undo()
		}
	}
}
