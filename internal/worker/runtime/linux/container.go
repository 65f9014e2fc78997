package linux

import (
	"cmp"
	"errors"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/container"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
)

// storage has a sandbox's disks, or is nil if it has none.
func (p *process) storage() *container.Container { return cmp.Or(p.container, p.upper) }

// errDiskRefused is for a container whose root could not be made. The kernel mounts no overlay on a scratch
// disk to which a write has failed.
var errDiskRefused = errors.New("make the sandbox's root")

// uidOf returns the host's uid for a sandbox, or for its root if it has an image.
func (s *startup) uidOf(b *pool.Slot) (uid int64, err error) {
	if s.process.container == nil {
		return int64(b.UID), nil
	}
	if b.FirstID == 0 {
		b.FirstID, err = s.process.enclosure.ids.Take(hostdir.ContainerIDs)
	}
	return b.FirstID, err
}
