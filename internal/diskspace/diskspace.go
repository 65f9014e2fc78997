// Package diskspace is the one account of a worker's disk. Each writer takes its bytes from it, and each kind of writer leaves
// more of the disk free than the next, so they give way in a fixed order. See journal/one-account-for-the-disk.md.
//
// The balance is the filesystem's own count of free blocks, so it also shows what other workers and programs have taken.
package diskspace

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A Use is a kind of writer. They are in the order in which they give way. Results have all that the last leaves.
type Use int

const (
	// IdleLayers are cached in case they are wanted again.
	IdleLayers Use = iota
	// Requests are the scratch disks that creates reserve.
	Requests
	// Snapshots are those of live sandboxes, which can be refused.
	Snapshots
	// Borrowers are sandboxes above their requests, which can be evicted.
	Borrowers
	// PromisedSnapshots are those at exit, which wait for room.
	PromisedSnapshots
	// Reads are the parts of images that sandboxes wait for.
	Reads
)

// Floor is how many bytes a use leaves free on a disk of some size. Those of a disk of 64 GiB or more are 12, 4, 2.5, 2, 1.5 and 1 GiB.
// On one of under 2 GiB, requests may go below the next three, or few would fit.
func (u Use) Floor(diskBytes int64) int64 {
	const leastMarginBytes = 64 << 20 // a spool wants half of that
	unrequested := min(diskBytes/16, 4<<30)
	margin := max(unrequested/2, leastMarginBytes)
	return [...]int64{
		IdleLayers: 3 * unrequested, Requests: unrequested, Snapshots: margin * 5 / 4, Borrowers: margin,
		PromisedSnapshots: margin * 3 / 4, Reads: min(margin, unrequested) / 2,
	}[u]
}

// ErrNoRoom matches the error of a write that the account or the disk had no room for.
var ErrNoRoom = errors.New("its disk has too little free room")

// A Cache holds room that anybody may have.
type Cache interface {
	// UnusedBytes is what EvictUnused could free.
	UnusedBytes() int64
	// EvictUnused goes on until enough is true, or nothing unused is left.
	EvictUnused(enough func() bool)
}

// An Account is that of the filesystem which has Dir. Its Cache may be nil.
type Account struct {
	Dir   string
	Cache Cache
	// Shares is nil, or gives its room up before Cache does.
	Shares atomic.Pointer[Cache]
	// Demand is nil until the worker has found the others on its disk.
	Demand atomic.Pointer[Demand]
}

// A Demand is the largest request that a disk's workers have lately refused. It is in memory that they share,
// since the room may be in the caches of several.
type Demand struct{ bytes, atMs atomic.Int64 }

const demandLasts = 5 * time.Second

// Note does nothing for nil. If two race, the next refusal puts it right.
func (d *Demand) Note(bytes int64) {
	if d != nil && bytes >= d.Bytes() {
		d.bytes.Store(bytes)
		d.atMs.Store(time.Now().UnixMilli())
	}
}

// Bytes is 0 if there is no demand.
func (d *Demand) Bytes() int64 {
	if d == nil || time.Since(time.UnixMilli(d.atMs.Load())).Abs() > demandLasts {
		return 0
	}
	return d.bytes.Load()
}

// A Balance is a disk at one moment.
type Balance struct{ FreeBytes, SizeBytes int64 }

// Spare is how much more a use may take, without the cache's room. It can be negative.
func (b Balance) Spare(u Use) int64 { return b.FreeBytes - u.Floor(b.SizeBytes) }

// Measure takes a disk that cannot be measured for an empty one. A write to it will say what is wrong.
func (a *Account) Measure() Balance {
	var disk unix.Statfs_t
	if unix.Statfs(a.Dir, &disk) != nil {
		return Balance{FreeBytes: 1 << 60}
	}
	return Balance{int64(disk.Bavail) * int64(disk.Bsize), int64(disk.Blocks) * int64(disk.Bsize)}
}

// UnusedBytes is the room that the cache would give up.
func (a *Account) UnusedBytes() (bytes int64) {
	for _, cache := range a.caches() {
		bytes += cache.UnusedBytes()
	}
	return bytes
}

func (a *Account) caches() (caches []Cache) {
	if shares := a.Shares.Load(); shares != nil {
		caches = append(caches, *shares)
	}
	if a.Cache != nil {
		caches = append(caches, a.Cache)
	}
	return caches
}

// YieldShares gives up their unused room while idle layers would be evicted, or the disk's workers have a demand.
func (a *Account) YieldShares() {
	if shares := a.Shares.Load(); shares != nil && (*shares).UnusedBytes() > 0 {
		(*shares).EvictUnused(func() bool {
			now := a.Measure()
			return now.Spare(IdleLayers) >= 0 && now.Spare(Requests) >= a.Demand.Load().Bytes()
		})
	}
}

// Has reports whether Take would find room. It evicts nothing.
func (a *Account) Has(u Use, bytes int64) bool {
	spare := a.Measure().Spare(u)
	return spare >= bytes || spare+a.UnusedBytes() >= bytes
}

// Take calls write if a use has room for so many bytes. It evicts from the cache first if need be, but not in vain.
// Callers that take much at once must take turns, since the bytes are not counted until they are written.
func (a *Account) Take(u Use, bytes int64, write func() error) error {
	if a.Measure().Spare(u) < bytes && !(a.Has(u, bytes) && a.MakeRoom(u, bytes)) {
		return ErrNoRoom
	}
	err := write()
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrNoRoom, err)
	}
	return err
}

// MakeRoom evicts from the cache until a use has so many bytes to spare, and reports whether it has.
func (a *Account) MakeRoom(u Use, bytes int64) bool {
	enough := func() bool { return a.Measure().Spare(u) >= bytes }
	for _, cache := range a.caches() {
		cache.EvictUnused(enough)
	}
	return enough()
}
