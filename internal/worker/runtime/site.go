package runtime

import (
	"context"
	"os"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A Grouper is a Runtime whose sandboxes can share a network and volumes. Package group does the rest.
type Grouper interface {
	// SiteNeeds is what a site draws, beyond its members' own Needs and its volumes' disk.
	SiteNeeds(*Layout) admission.Supplies
	// OpenSite takes one of its own enclosures, whose Close waits for the site's.
	OpenSite(Enclosure, *Layout) (Site, error)
}

// A Layout says what the members of a site share.
type Layout struct {
	Run     string
	Members []Member
	// Interfaces is how many network namespaces they have.
	Interfaces int
	// Volumes is nil if there are none. It has been passed to ReserveDisk, if the members' specs have.
	Volumes *sandbox.Spec
}

// A Member is one sandbox's place in a layout.
type Member struct {
	Hostname string
	// Names are those that its peers reach it by.
	Names []string
	// Interface is the index of the network namespace that it is in. If an earlier member has started there, it has no policy of its own.
	Interface int
	// SharesInterface says that it is such a later one.
	SharesInterface bool
	// Peers are the members that it may reach, with itself.
	Peers []int
	// OpenStdin gives its program an input that never ends, unless its spec has one.
	OpenStdin bool
	// Mounts are made in order, and then the directory WorkingDir, unless that is empty.
	Mounts     []*apiv1.Mount
	WorkingDir string
}

// A Site is a private network and a disk for volumes. Both outlast any member.
type Site interface {
	// Start is the enclosure's, for a spec that has an image. It is called at most once for each member.
	Start(ctx context.Context, member int, id sandbox.ID, spec *sandbox.Spec, done func(*apiv1.Result), gone func()) (Process, error)
	// OpenVolumes returns the directory that is to hold one for each volume. Its owners are as the members see them.
	OpenVolumes() (*os.Root, error)
	// OpenInImage opens a directory of a spec's image.
	OpenInImage(spec *sandbox.Spec, path string) (*os.Root, error)
	// Check fails if the host may have dropped a write to a volume. It waits for the disk.
	Check() error
	// Live ends with the enclosure.
	Live() context.Context
	// Close is called once every member is gone.
	Close()
}
