package ledger

import (
	"context"
	"slices"
	"sync"

	"github.com/swarmbox/swarmbox/internal/async/batch"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// An extension is granted unless a suspicion was committed before it was asked for (state/verdict.go). That is certain if neither
// the state nor the unapplied end of the log has one, which takes no leader and no disk. If that end has one, only a barrier can tell.

// extensionChecksPerS is about as often as replicas hear from each other.
const extensionChecksPerS = 20

var errNotExtended = sandbox.Unavailable("only a publish can renew this lease")

type extension struct {
	incarnation uint32
	cleared     bool // the end of the log has nothing against it
}

type extensions struct {
	queue *batch.Queue[*extension]

	mu sync.Mutex
	// read has each entry of the last check, by its first byte's address. While disks hang, the same megabytes come every time.
	read map[*byte]state.Suspicions
}

func (l *ledger) Extend(ctx context.Context, req *nodev1.PublishRequest) (*nodev1.Moment, error) {
	if !l.shares.takePublish(wire.PeerOf(ctx)) {
		return nil, errOverShare
	}
	if !peek(l, func(s *state.State) bool { return s.AskedToExtend(req, l.env.Now()) }) {
		return nil, errNotExtended
	}
	asked := &extension{incarnation: req.Incarnation}
	if err := l.extensions.queue.Do(ctx, asked); err != nil {
		return nil, err
	}
	if !asked.cleared {
		if err := l.barrier(ctx); err != nil {
			return nil, err
		}
	}
	if !peek(l, func(s *state.State) bool { return s.Extends(req) }) {
		return nil, errNotExtended
	}
	return l.Clock(ctx, &apiv1.Empty{})
}

func (l *ledger) clearExtensions(ctx context.Context, asked []*extension) error {
	entries, err := l.log.Unapplied(ctx)
	if err != nil {
		return err
	}
	pending := l.extensions.suspicionsIn(entries)
	for _, e := range asked {
		e.cleared = !slices.ContainsFunc(pending, func(s state.Suspicions) bool { return s.Include(e.incarnation) })
	}
	return l.checkGeneration()
}

func (e *extensions) suspicionsIn(entries [][]byte) (all []state.Suspicions) {
	e.mu.Lock()
	defer e.mu.Unlock()
	read := make(map[*byte]state.Suspicions, len(entries))
	for _, entry := range entries {
		if len(entry) == 0 {
			continue
		}
		suspicions, known := e.read[&entry[0]]
		if !known {
			suspicions = state.SuspicionsIn(entry)
		}
		read[&entry[0]], all = suspicions, append(all, suspicions)
	}
	e.read = read
	return all
}
