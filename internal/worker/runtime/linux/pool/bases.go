package pool

import (
	"os"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/fence"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/rootfs"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// A Base is the part of a container that does not depend on its image, and that no sandbox can change: two user namespaces,
// and a mount namespace with its /sys and any named root, of which it only gets a copy. Every mount takes a lock of the
// whole host, so a slot's containers use one base in turn. See take_base in helper/src/container.c, and journal/starts-in-images.md.
type Base struct {
	purpose    BasePurpose
	pool       *Pool
	slot       *Slot
	Namespaces [FilesPerBase]*os.File // in the order of take_base; nil for any that the init is to make
	MadeNs     int64                  // no later than its mounts
	idleSince  time.Time
}

const FilesPerBase = 3

// A BasePurpose is all that a base depends on, beside its slot.
type BasePurpose struct {
	Fence     *fence.Fence
	Root      *rootfs.Root
	Processes int64 // its user namespaces keep this limit
}

func (b *Base) close() {
	for _, namespace := range b.Namespaces {
		namespace.Close()
	}
}

// Serve drops the user namespaces of any other run. Sandboxes have lived in those, but only in copies of the mount namespace.
func (b *Base) Serve(run string) {
	for i := 1; i < FilesPerBase && b.slot.baseRun != run; i++ {
		b.Namespaces[i].Close()
		b.Namespaces[i] = nil
	}
	b.slot.baseRun = run
}

// Replace takes a namespace that the init has made.
func (b *Base) Replace(f wire.Frame, beganNs int64) {
	b.Namespaces[f.Value].Close()
	b.Namespaces[f.Value] = f.File
	if f.Value == 0 {
		b.MadeNs = beganNs
	}
}

// TakeBase returns an empty base if the slot has none that suits.
func (p *Pool) TakeBase(owner *Slot, purpose BasePurpose) *Base {
	p.mu.Lock()
	b := p.removeBaseLocked(owner)
	p.mu.Unlock()
	if b != nil && b.purpose == purpose {
		return b
	} else if b != nil {
		b.close()
	}
	return &Base{purpose: purpose, pool: p, slot: owner}
}

func (p *Pool) removeBaseLocked(owner *Slot) (b *Base) {
	if b, owner.base = owner.base, nil; b != nil {
		p.bases--
	}
	return b
}

// GiveBack keeps a base that is known to be sound for its slot's next container. It takes nil too.
func (b *Base) GiveBack(sound bool) {
	if b == nil {
		return
	}
	p := b.pool
	p.mu.Lock()
	keeps := sound && !p.isClosed && p.bases < p.Kept.MaxBases && b.slot.base == nil
	if keeps {
		b.slot.base, b.idleSince = b, time.Now()
		p.bases++
	}
	p.mu.Unlock()
	if !keeps {
		b.close()
	}
}
