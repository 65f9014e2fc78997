package ledger

import (
	"cmp"
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/ledger/raftlog"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	minDigestEvery = 100 * time.Millisecond
	maxDigestEvery = time.Second
	// A replica sends digests less often as its cell and its watchers grow, to stay within these.
	digestsPerS       = 250
	digestWorkersPerS = 100_000
	// Digests much more often than workers publish would cost schedulers CPU, and tell them little.
	digestsPerLinger = 4
)

// digests hands the latest digest to every watcher. A slow watcher misses some, and queues none.
type digests struct {
	mu       sync.Mutex
	watchers map[chan *nodev1.Digest]struct{}
}

func (d *digests) watch() (<-chan *nodev1.Digest, func()) {
	latest := make(chan *nodev1.Digest, 1)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.watchers == nil {
		d.watchers = map[chan *nodev1.Digest]struct{}{}
	}
	d.watchers[latest] = struct{}{}
	return latest, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.watchers, latest)
	}
}

func (d *digests) count() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.watchers)
}

func (d *digests) send(digest *nodev1.Digest) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for latest := range d.watchers {
		select {
		case <-latest:
		default:
		}
		latest <- digest
	}
}

// digest returns nil if this replica is out of touch, and its view may be frozen.
func (l *ledger) digest() *nodev1.Digest {
	leader, ok := l.log.Leader()
	if !ok || l.refusal("") != nil {
		return nil
	}
	mapMayBeOld := l.whyMapMayBeOld() != nil
	digest := peek(l, (*state.State).Digest)
	if mapMayBeOld {
		digest.Map = nil
	}
	digest.Leader, digest.Collectors = l.addressOf(leader), l.collectors.list()
	collectorZones := l.collectors.zones()
	digest.ZoneRisk = peek(l, func(s *state.State) string { return s.ZoneRisk(collectorZones) })
	return digest
}

func (l *ledger) makeDigests(ctx context.Context) {
	var due time.Time
	for range l.env.Ticks(ctx, minDigestEvery) {
		watchers := l.digests.count()
		if watchers == 0 || l.env.Until(due) > minDigestEvery/2 {
			continue
		}
		digest := l.digest()
		l.digests.send(digest)
		sent := time.Duration(watchers) * time.Second
		every := max(sent/digestsPerS, sent*time.Duration(len(digest.GetJoined()))/digestWorkersPerS)
		every = max(every, time.Duration(digest.GetLingerMs())*time.Millisecond/digestsPerLinger)
		due = l.env.Now().Add(min(every, maxDigestEvery))
	}
}

func (l *ledger) Watch(_ *nodev1.WatchRequest, stream grpc.ServerStreamingServer[nodev1.Digest]) error {
	latest, stop := l.digests.watch()
	defer stop()
	var last *nodev1.Digest
	digest := l.digest()
	if digest != nil {
		var err error
		digest.Absent, err = inTurn(stream.Context(), l, (*state.State).Absent) // after the digest, so that no worker is in neither
		if err != nil {
			return err
		}
	}
	for digest != nil {
		if err := stream.Send(delta(digest, last)); err != nil {
			return err
		}
		last = digest
		next, err := env.Receive(stream.Context(), l.env, latest)
		if err != nil {
			return nil // the watcher has gone
		}
		digest = next
	}
	if _, ok := l.log.Leader(); ok {
		return cmp.Or[error](l.refusal(""), errStarting)
	}
	return sandbox.Unavailable("this ledger replica has no leader: %v", cmp.Or(l.log.Ready(), raftlog.ErrNoLeader))
}

// delta leaves out of a digest the workers, the panel and the map that a watcher has from the last.
func delta(d, last *nodev1.Digest) *nodev1.Digest {
	out := &nodev1.Digest{} // a shallow copy: all the watchers share d
	d.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		out.ProtoReflect().Set(field, value)
		return true
	})
	if d.Panel == last.GetPanel() { // the state replaces a panel to change it
		out.Panel = nil
	}
	if d.Map == last.GetMap() {
		out.Map = nil
	}
	for _, worker := range last.GetJoined() { // both are in order of incarnation, and newcomers come last
		if len(out.Joined) > 0 && out.Joined[0].Incarnation == worker.Incarnation {
			out.Joined = out.Joined[1:]
		} else {
			out.Left = append(out.Left, worker.Incarnation)
		}
	}
	return out
}
