package worker

import (
	"runtime/debug"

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

// holdRequest finds room for a large request, such as a create with files, before it is received. It returns nil if there is none.
// What is free may have been promised, so all that the margin cannot take is borrowed.
func (w *worker) holdRequest(size int) (release func()) {
	bytes := requestCopies * int64(size)
	if w.requestMargin.TryAcquire(bytes) {
		return func() { w.requestMargin.Release(bytes) }
	}
	loan := admission.Supplies{MemoryMiB: bytes>>20 + 1}
	if !w.Borrow(loan) {
		go w.collections.Do(debug.FreeOSMemory) // earlier requests may be what fills it
		return nil
	}
	return func() {
		if bytes > marginRequestBytes { // an idle worker would keep it for minutes
			debug.FreeOSMemory()
		}
		w.Repay(loan)
	}
}
