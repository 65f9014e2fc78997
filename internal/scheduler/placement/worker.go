package placement

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// A worker that is silent or behind is only a last resort for this long, or until it answers promptly.
	// So are the others of its host, which share its kernel and its CPUs.
	distrustFor = time.Second
	// Hosts are known by a hash, which bounds the table. A collision only shifts a little load.
	hostBuckets = 4096
)

type distrust struct{ until time.Time }

func (d *distrust) holds(now time.Time) bool { return now.Before(d.until) }

// A worker is one incarnation in view. There are tens of thousands, so they share what they can.
type worker struct {
	*kind
	host             *distrust
	name, address    string
	boot             uint64
	point            uint64 // on the ring; 0 until that is needed
	incarnation, pid uint32

	ringIndex int
	index     int               // in its cell's digest
	link      *link             // nil unless it is in the pool
	kept      sandbox.Resources // room that is left for a sandbox of this shape, or larger
}

// A kind is what like workers have in common.
type kind struct {
	capacity sandbox.Resources
	roots    []string
	runtime  string
	images   bool
	lean     bool
}

func (v *View) newWorker(info *nodev1.WorkerInfo) *worker {
	return &worker{
		kind: v.kindOf(info), host: &v.hosts[crc32.ChecksumIEEE([]byte(info.Host))%hostBuckets],
		name: info.Name, address: info.Address, boot: info.Boot, incarnation: info.Incarnation, pid: info.Pid,
	}
}

// trust is a worker's odds beside others with the same room.
func (w *worker) trust(now time.Time) float64 {
	switch {
	case w.link != nil && w.link.holds(now):
		return 0.0001
	case w.host.holds(now):
		return 0.01
	}
	return 1
}

func (v *View) kindOf(info *nodev1.WorkerInfo) *kind {
	capacity := sandbox.ResourcesOf(info.Capacity)
	for _, k := range v.kinds {
		if k.capacity == capacity && slices.Equal(k.roots, info.Roots) && k.runtime == info.Runtime && k.images == info.Images && k.lean == info.Lean {
			return k
		}
	}
	k := &kind{capacity, info.Roots, info.Runtime, info.Images, info.Lean}
	v.kinds = append(v.kinds, k)
	return k
}

// A need is all that a spec asks of its worker.
type need struct {
	shape       sandbox.Resources
	root, image string
	network     bool
}

func needOf(spec *sandbox.Spec) need {
	return need{sandbox.Shape(spec), spec.Root, spec.Image, len(spec.AllowNetwork) > 0}
}

func (k *kind) suits(spec *sandbox.Spec) bool {
	n := needOf(spec)
	return k.capacity.Fits(n.shape) && (n.root == "" || slices.Contains(k.roots, n.root)) && (n.image == "" || k.images) && !(n.network && k.lean)
}
