package sandbox

import (
	"cmp"
	"fmt"
	"slices"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Features are what some workers can do and others cannot. A worker ignores a field of a create that it does not know, so each
// new field that changes how a sandbox runs gets a feature. Ledgers store the bits, so their order is fixed.
type Features uint64

// The features.
const (
	Images Features = 1 << iota
	Network
	GVisor
	Groups
	Raises
)

// A Kind is all that decides which creates a worker could run, if it were empty.
type Kind struct {
	Capacity Resources
	Roots    []string
	Runtime  string
	Features Features
	// LargestDiskMiB is the largest request for disk that it could grant, or 0 if there is no bound.
	LargestDiskMiB uint32
}

// KindOf is the inverse of Info.
func KindOf(info *nodev1.WorkerInfo) Kind {
	k := Kind{ResourcesOf(info.Capacity), info.Roots, info.Runtime, Features(info.GetFeatures()), info.LargestDiskMib}
	if info.Features == nil { // it is in a log of 0.4.0
		k.Features = FeaturesOf(info.Images, info.Lean)
	}
	return k
}

// FeaturesOf returns the features of a worker of this version.
func FeaturesOf(images, lean bool) (f Features) {
	if images {
		f |= Images
	}
	if !lean {
		f |= Network
	}
	return f
}

// Info describes a worker of this kind, with no name or address.
func (k *Kind) Info() *nodev1.WorkerInfo {
	return &nodev1.WorkerInfo{
		Capacity: k.Capacity.Proto(), Roots: k.Roots, Runtime: k.Runtime, Features: new(uint64(k.Features)), LargestDiskMib: k.LargestDiskMiB,
	}
}

// Equal reports whether two kinds are the same.
func (k *Kind) Equal(o *Kind) bool {
	return k.Capacity == o.Capacity && slices.Equal(k.Roots, o.Roots) && k.Runtime == o.Runtime && k.Features == o.Features && k.LargestDiskMiB == o.LargestDiskMiB
}

// A Need is all that a create asks of its worker.
type Need struct {
	Shape       Resources
	Root, Image string
	Features    Features
	DiskMiB     uint32
	// MemoryLimitMiB is 0 unless it is above the request. It must fit too, or the sandbox could never reach it.
	MemoryLimitMiB int64
	// RaiseMillis must fit too, beside Shape.
	RaiseMillis int64
}

// NeedOf returns what a spec asks for.
func NeedOf(spec *Spec) Need {
	if spec.Group != nil {
		return groupNeed(spec)
	}
	n := Need{Shape: Shape(spec), Root: spec.Root, Image: spec.Image}
	if spec.Image != "" {
		n.Features, n.DiskMiB = n.Features|Images, DiskRequestMiB(spec)
	}
	if MemoryRequestMiB(spec) < spec.MemoryMib {
		n.MemoryLimitMiB = int64(spec.MemoryMib)
	}
	if n.RaiseMillis = RaiseMillis(spec); n.RaiseMillis > 0 {
		n.Features |= Raises
	}
	if len(spec.AllowNetwork) > 0 {
		n.Features |= Network
	}
	if IsolationOf(spec) == IsolationGVisor {
		n.Features |= GVisor
	}
	return n
}

// Lacks says why a worker of this kind could never run a create, or returns "". Placement and admission both go by it.
func (k *Kind) Lacks(n Need) string {
	switch missing := n.Features &^ k.Features; {
	case !k.Capacity.Fits(n.Shape.Plus(Resources{CPUMillis: n.RaiseMillis})) || n.MemoryLimitMiB > k.Capacity.MemoryMiB:
		return "it is too small"
	case n.Root != "" && !slices.Contains(k.Roots, n.Root):
		return "it does not have that root"
	case missing&Images != 0:
		return "it cannot run images"
	case missing&Network != 0:
		return "its sandboxes are lean, and have no network"
	case missing&GVisor != 0:
		return "it has no gVisor"
	case missing&Groups != 0:
		return "it cannot run groups of services"
	case missing != 0:
		return "its version is too old"
	case n.DiskMiB > cmp.Or(k.LargestDiskMiB, MaxDiskMiB):
		return "its disk is too small"
	}
	return ""
}

// String completes the sentence "no worker has".
func (n Need) String() string {
	text := fmt.Sprintf("%d cpu_millis and %d memory_mib", n.Shape.CPUMillis+n.RaiseMillis, max(n.Shape.MemoryMiB, n.MemoryLimitMiB))
	if n.Features&Groups != 0 {
		text += fmt.Sprintf(" and %d slots for a group's services", n.Shape.Slots)
	}
	if n.Root != "" {
		text += " and the root " + n.Root
	}
	if n.Features&Images != 0 {
		text += fmt.Sprintf(" and can run images with a disk_mib of %d", n.DiskMiB)
	}
	if n.Features&Network != 0 {
		text += " and a network for its sandboxes, which lean workers lack"
	}
	if n.Features&GVisor != 0 {
		text += " and gVisor, which make gvisor builds beside a worker's executable"
	}
	return text
}
