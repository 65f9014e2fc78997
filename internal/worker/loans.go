package worker

import (
	"runtime/debug"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/swarmbox/swarmbox/internal/worker/admission"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// A request is held as it arrived, decoded, and in the sandbox that it is for.
	requestCopies = 3
	// Requests may take this much whatever is free, since the host's margin has room for it.
	marginRequestBytes = 32 << 20
)

// Borrow implements runtime.Lender.
func (w *worker) Borrow(loan admission.Supplies) bool {
	if loan.MemoryMiB > 0 && loan.MemoryMiB<<20 > w.runtime.SpareMemoryBytes() { // the books lack what others use, and all of --memory-mib
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.desk.Borrow(w.conditions(), loan)
}

// Repay implements runtime.Lender.
func (w *worker) Repay(loan admission.Supplies) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.desk.Repay(loan)
}

// heldRequests are the large requests that a worker is receiving or serving.
type heldRequests struct {
	inMargin *semaphore.Weighted // of marginRequestBytes

	mu    sync.Mutex // taken before the worker's
	bytes int64      // of all that are not in the margin
	// Commands can run for hours, so they must not take the turn of files and creates.
	commands, others requestGroup
}

// A requestGroup's largest request goes by the memory that is free, or a worker that is full of idle sandboxes could never be sent one.
// The rest is borrowed, since what is free may have been promised.
type requestGroup []int64

func (g requestGroup) loanMiB() int64 {
	var sum, largest int64
	for _, bytes := range g {
		sum, largest = sum+bytes, max(largest, bytes)
	}
	return (sum - largest) >> 20
}

// holdRequest finds room for a large request, such as a file, before it is received. It returns nil if there is none.
func (w *worker) holdRequest(method string, size int) (release func()) {
	bytes, group := requestCopies*int64(size), &w.requests.others
	if w.requests.inMargin.TryAcquire(bytes) {
		return func() { w.requests.inMargin.Release(bytes) }
	}
	if method == nodev1.Worker_Exec_FullMethodName {
		group = &w.requests.commands
	}
	if !w.addRequest(group, bytes) {
		return nil
	}
	return func() {
		if bytes > marginRequestBytes { // an idle worker would keep it for minutes
			debug.FreeOSMemory()
		}
		w.removeRequest(group, bytes)
	}
}

func (w *worker) addRequest(group *requestGroup, bytes int64) bool {
	w.requests.mu.Lock()
	defer w.requests.mu.Unlock()
	if w.requests.bytes+bytes > w.runtime.SpareMemoryBytes() {
		go w.collections.Do(debug.FreeOSMemory) // earlier requests may be what fills it
		return false
	}
	grown := append(*group, bytes)
	if moreMiB := grown.loanMiB() - group.loanMiB(); moreMiB > 0 && !w.Borrow(admission.Supplies{MemoryMiB: moreMiB}) {
		return false
	}
	*group, w.requests.bytes = grown, w.requests.bytes+bytes
	return true
}

func (w *worker) removeRequest(group *requestGroup, bytes int64) {
	w.requests.mu.Lock()
	defer w.requests.mu.Unlock()
	loanMiB, at := group.loanMiB(), slices.Index(*group, bytes)
	*group, w.requests.bytes = slices.Delete(*group, at, at+1), w.requests.bytes-bytes
	w.Repay(admission.Supplies{MemoryMiB: loanMiB - group.loanMiB()})
}
