package container

import (
	"os"
	"path"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/lan"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/scratch"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// VolumesDirectory is the one that is emptied when a scratch disk is used again.
const VolumesDirectory = scratch.Directory + "/upper"

// A Member is one sandbox's place in a group.
type Member struct {
	Layout   *runtime.Layout
	Index    int
	Networks []*os.File      // a namespace for each of the group's interfaces
	Disk     *scratch.Disk   // of the group's volumes; nil if there are none
	Queues   *scratch.Queues // of all the group's disks
}

func (m *Member) MountsVolumes() bool { return m != nil && len(m.Layout.Members[m.Index].Mounts) > 0 }

func (c *Container) HasOpenStdin() bool {
	return c != nil && c.Member != nil && c.Member.Layout.Members[c.Member.Index].OpenStdin
}

// writeMember writes what join_group reads, after a flag that says whether to call it.
func writeMember(q *wire.Request, m *Member) error {
	if q.Flag(m != nil); m == nil {
		return nil
	}
	own := m.Layout.Members[m.Index]
	q.Text(own.Hostname)
	q.Text(own.Hostname + "\n")
	q.Text(lan.Hosts(m.Layout, m.Index))
	q.Number(int64(len(own.Mounts)))
	if len(own.Mounts) > 0 {
		disk, err := m.Disk.Mount()
		if err != nil {
			return err
		}
		q.File(disk)
	}
	for _, mount := range own.Mounts {
		q.Text(path.Join(VolumesDirectory, mount.Volume, mount.Subpath))
		q.Text(mount.Path)
		q.Flag(mount.ReadOnly)
	}
	q.Text(own.WorkingDir)
	return nil
}
