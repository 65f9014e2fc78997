package worker

import (
	"runtime/debug"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/swarmbox/swarmbox/internal/worker/admission"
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

	mu             sync.Mutex // taken before the worker's
	bytes, loanMiB int64      // of the others
}

// holdRequest finds room for a large request, such as a file, before it is received. It returns nil if there is none.
func (w *worker) holdRequest(size int) (release func()) {
	bytes := requestCopies * int64(size)
	if w.requests.inMargin.TryAcquire(bytes) {
		return func() { w.requests.inMargin.Release(bytes) }
	}
	if !w.addRequest(bytes) {
		return nil
	}
	return func() {
		if bytes > marginRequestBytes { // an idle worker would keep it for minutes
			debug.FreeOSMemory()
		}
		w.removeRequest(bytes)
	}
}

// addRequest takes one request by what is free, or a worker that is full of idle sandboxes could never be sent a large file.
// It takes more only if all can be borrowed, since what is free may have been promised.
func (w *worker) addRequest(bytes int64) bool {
	r := &w.requests
	r.mu.Lock()
	defer r.mu.Unlock()
	all := r.bytes + bytes
	if all > w.runtime.SpareMemoryBytes() {
		go w.collections.Do(debug.FreeOSMemory) // earlier requests may be what fills it
		return false
	}
	if r.bytes > 0 {
		if !w.Borrow(admission.Supplies{MemoryMiB: all>>20 - r.loanMiB}) {
			return false
		}
		r.loanMiB = all >> 20
	}
	r.bytes = all
	return true
}

func (w *worker) removeRequest(bytes int64) {
	r := &w.requests
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bytes -= bytes
	if excessMiB := r.loanMiB - r.bytes>>20; excessMiB > 0 {
		w.Repay(admission.Supplies{MemoryMiB: excessMiB})
		r.loanMiB -= excessMiB
	}
}
