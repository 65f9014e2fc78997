package evict

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/scratch"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// writeBytesPerSecond is how fast a good disk fills.
const writeBytesPerSecond = 4 << 30

// DiskSupply is the free room of the disk that holds a worker's scratch disks.
type DiskSupply struct{ *scratch.Pool }

func (DiskSupply) Kind() apiv1.Supply    { return apiv1.Supply_disk }
func (DiskSupply) SetShared(bool)        {}
func (DiskSupply) BytesPerSecond() int64 { return writeBytesPerSecond }

// relieve does all that harms no sandbox, towards having so many bytes to spare. It also finds those whose writes have failed.
func (s DiskSupply) relieve(v *Evictor, all []*Borrower, wantedBytes int64, now time.Time) Headroom {
	room := s.Headroom()
	if room.SpareBytes() < 0 {
		s.FullAt.Store(&now)
	}
	isLent := false
	for _, b := range all {
		lentBytes := b.Disk().TakenBytes() - b.requestBytes
		isLent = isLent || lentBytes > 0
		if b.excessBytes() <= 0 && lentBytes > growthBytes && room.SpareBytes() < room.MarginBytes && b.mayReclaim(now) { // it has removed files
			v.beginReclaim(b, now)
		}
		if room.SpareBytes() < 0 && now.Sub(b.checkedAt) > time.Second && !b.checking.Swap(true) {
			b.checkedAt = now
			go func() {
				defer b.checking.Store(false)
				b.LoseIfHostFailed()
			}()
		}
	}
	if isLent {
		s.Account().MakeRoom(diskspace.Borrowers, wantedBytes)
	}
	return s.Headroom()
}

func (s DiskSupply) Headroom() Headroom {
	disk := s.Account().Measure()
	return Headroom{disk.FreeBytes, diskspace.Borrowers.Floor(disk.SizeBytes)}
}

// UsedBy is within the request for as long as its files would fit a disk of that size. Its file can take more even so:
// ext4 sends writers that meet to other groups of blocks, outside what is reserved.
func (DiskSupply) UsedBy(b *Borrower) int64 {
	d := b.Disk()
	if !d.HoldsMoreThan(b.requestBytes) {
		return min(d.TakenBytes(), b.requestBytes)
	}
	return d.TakenBytes()
}

// Reclaim gives back the free blocks of a scratch disk, but for those that are reserved.
func (s DiskSupply) Reclaim(b *Borrower, _ int64) {
	s.DiscardFreeIf(func(d *scratch.Disk) bool { return d.ReservedMiB > 0 })
	b.WhileUnsettled(func() { // or the disk could pass to a sandbox with a larger request
		d := b.Disk()
		from, bytes := d.FirstData(d.ReservedMiB)
		d.Trim(from + bytes)
	})
}

// HasOutgrownAFullDisk is for the scratch disk of a sandbox whose write may have failed.
func HasOutgrownAFullDisk(d *scratch.Disk) bool {
	const noticedWithin = 10 * time.Second
	requestMiB, fullAt := int64(d.Pool.RequestMiB(d)), d.Pool.FullAt.Load()
	wasFull := fullAt != nil && time.Since(*fullAt) < noticedWithin || (DiskSupply{d.Pool}).Headroom().SpareBytes() < 0
	return requestMiB > 0 && requestMiB < int64(d.SizeMiB) && wasFull && d.HoldsMoreThan(requestMiB<<20)
}
