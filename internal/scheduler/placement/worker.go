package placement

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// A worker that is silent or behind is only a last resort for this long, or until it answers promptly.
	distrustFor = time.Second
	// So are the others of its host, which share its kernel and its CPUs. A host that is still behind afterwards is avoided for
	// twice as long, since hundreds of schedulers that each tried it every second would keep it busy refusing them.
	maxHostDistrust = 8 * time.Second
	// maxAbsentKinds is how many kinds with no live worker are remembered for each certificate. A worker that has been taken
	// over can join as ever other kinds, and must not push out those of others.
	maxAbsentKinds = 256
)

type distrust struct{ until time.Time }

func (d *distrust) holds(now time.Time) bool { return now.Before(d.until) }

// A hostName has the certificate too, since a worker can claim any host.
type hostName struct{ certificate, host string }

type host struct {
	distrust
	name    hostName
	workers int
	penalty time.Duration // how long it was last distrusted for; prompt answers wear it down
	wait    hostWait
	silent  bool // as of a link, for any of its workers
}

func (h *host) noteBehind(now time.Time) {
	if h.holds(now) {
		h.until = now.Add(max(distrustFor, h.until.Sub(now)))
		return
	}
	if now.Sub(h.until) > maxHostDistrust {
		h.penalty = 0
	}
	h.penalty = min(max(distrustFor, 2*h.penalty), maxHostDistrust)
	h.until = now.Add(h.penalty)
}

// notePrompt trusts a host again at once, unless it has been behind time after time. A starved host still takes some offers.
func (h *host) notePrompt(now time.Time) {
	h.penalty -= h.penalty / 8
	if h.penalty < distrustFor && h.holds(now) {
		h.until = now
	}
}

// A worker is one incarnation in view. There are tens of thousands, so they share what they can.
type worker struct {
	*kind
	host             *host
	name, address    string
	boot             uint64
	point            uint64 // on the ring; 0 until that is needed
	zone             string
	incarnation, pid uint32

	ringIndex int
	lateAt    time.Time         // of its last reply, if that said that its starts are behind
	index     int               // in its cell's digest
	link      *link             // nil unless it is in the pool
	kept      sandbox.Resources // room that is left for a sandbox of this shape, or larger
}

// A kind is what like workers have in common.
type kind struct {
	sandbox.Kind
	workers int // how many are of this kind now
}

func (v *View) newWorker(info *nodev1.WorkerInfo) *worker {
	name, k := hostName{info.Certificate, info.Host}, v.kindOf(info)
	if v.hosts[name] == nil {
		v.hosts[name] = &host{name: name}
	}
	v.hosts[name].workers++
	k.workers++
	return &worker{
		kind: k, host: v.hosts[name],
		name: info.Name, address: info.Address, boot: info.Boot, incarnation: info.Incarnation, pid: info.Pid, zone: info.Zone,
	}
}

// release undoes newWorker.
func (v *View) release(w *worker) {
	w.host.workers--
	if w.host.workers == 0 {
		delete(v.hosts, w.host.name)
	}
	w.kind.workers--
	v.forgetKinds(w.host.name.certificate)
}

// forgetKinds drops a certificate's oldest absent kinds, if it has too many.
func (v *View) forgetKinds(certificate string) {
	kinds, absent := v.kinds[certificate], 0
	for i := len(kinds) - 1; i >= 0; i-- {
		if kinds[i].workers > 0 {
			continue
		}
		absent++
		if absent > maxAbsentKinds {
			kinds = slices.Delete(kinds, i, i+1)
		}
	}
	v.kinds[certificate] = kinds
}

func (v *View) anyKindSuits(spec *sandbox.Spec) bool {
	for _, kinds := range v.kinds {
		if slices.ContainsFunc(kinds, func(k *kind) bool { return k.suits(spec) }) {
			return true
		}
	}
	return false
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
	its := sandbox.KindOf(info)
	for _, k := range v.kinds[info.Certificate] {
		if k.Equal(&its) {
			return k
		}
	}
	k := &kind{Kind: its}
	v.kinds[info.Certificate] = append(v.kinds[info.Certificate], k)
	return k
}

func (k *kind) suits(spec *sandbox.Spec) bool { return k.Lacks(sandbox.NeedOf(spec)) == "" }

// largestDiskFor is the largest request for disk with which some worker could run a spec, or 0 if none could.
func (v *View) largestDiskFor(spec *sandbox.Spec) (largestMiB uint32) {
	modest := sandbox.NeedOf(spec)
	modest.DiskMiB = sandbox.MinDiskMiB
	for _, kinds := range v.kinds {
		for _, k := range kinds {
			if k.Lacks(modest) == "" {
				largestMiB = max(largestMiB, k.LargestDiskMiB)
			}
		}
	}
	return largestMiB
}
