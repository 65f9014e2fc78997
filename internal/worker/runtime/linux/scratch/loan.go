package scratch

import (
	"cmp"
	"context"
	"errors"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// borrowers says who has a disk beside its sandbox.
type borrowers struct {
	mu          sync.Mutex
	count       int
	vacated     chan struct{} // nil until its first loan, and closed once its sandbox has given it back
	isGivenBack bool
	isAbandoned bool
}

// A Loan keeps a disk's files beyond its sandbox's end, for forks to read. Such a disk is never used again.
type Loan struct {
	*Disk
	device *os.File // each open file hears of an error once

	mu      sync.Mutex
	overlay *os.File // the sandbox's, which tells of failed writes until there are no more to make
	failure error
}

// Lend takes the disk's volatile overlay, and closes that in the end.
func (d *Disk) Lend(overlay *os.File) (*Loan, error) {
	b := &d.borrowers
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isGivenBack || b.isAbandoned {
		overlay.Close()
		return nil, errors.New("its scratch disk has been given up")
	}
	device, err := os.Open(d.Device)
	if err != nil {
		overlay.Close()
		return nil, err
	}
	if b.count++; b.vacated == nil {
		b.vacated = make(chan struct{})
	}
	return &Loan{Disk: d, device: device, overlay: overlay}, nil
}

// takeOver reports whether a disk that is given back is its borrowers' to close.
func (b *borrowers) takeOver() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.count > 0 {
		b.isGivenBack = true
		close(b.vacated)
	}
	return b.count > 0
}

// allowAbandoning is false while forks may read the disk.
func (b *borrowers) allowAbandoning() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.isAbandoned = b.count == 0
	return b.isAbandoned
}

// Failure is not nil once a write has failed, since reads may then give zeros.
func (l *Loan) Failure() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failure == nil && l.overlay != nil {
		l.failure = cmp.Or(l.overlay.Sync(), l.checkMetadata(l.device))
	}
	return l.failure
}

// Settle waits until the disk's sandbox is gone, writes its files out, and gives up the rest of its room.
func (l *Loan) Settle(ctx context.Context) {
	select {
	case <-l.borrowers.vacated:
	case <-ctx.Done():
		return
	}
	l.Shrink()
	_ = l.Failure() // which it remembers
	l.mu.Lock()
	defer l.mu.Unlock()
	l.overlay.Close()
	l.overlay = nil
}

// Close ends the loan.
func (l *Loan) Close() {
	l.overlay.Close()
	l.device.Close()
	b := &l.borrowers
	b.mu.Lock()
	b.count--
	isLast := b.count == 0 && b.isGivenBack
	b.mu.Unlock()
	if isLast {
		if l.IsTrimmed { // so it has nothing left to write
			_ = l.file.Truncate(0) // or else its room comes back when its device lets go
		}
		l.close()
	}
}

// Shrink gives the host all of the disk's room that its files do not take. Nothing may write to it afterwards.
func (d *Disk) Shrink() {
	_ = d.WithRoot(unix.Syncfs) // while what it has yet to write still has its room. Its overlay reports a failure.
	d.Trim(0)
	if !d.IsTrimmed {
		d.IsTrimmed = true
		d.Pool.ReservedMiB.Add(-int64(d.ReservedMiB))
	}
}
