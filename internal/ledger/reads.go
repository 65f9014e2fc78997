package ledger

import (
	"context"
	"iter"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Reads are made in turns (admission.go), each of a bounded length.

const (
	// idsPerTurn takes about 0.2 ms.
	idsPerTurn = 256
	// Of the reads that may build more than shortReadIDs answers, only so many are under way at once.
	// Hundreds that took turns would hold all their answers together, and then encode them together.
	maxLongReads, shortReadIDs = 2, 4 * idsPerTurn
	// A barrier is six messages between replicas, so all the reads that are waiting share one.
	barriersPerS = 200
)

// barrier returns once the state has all that was committed before the call.
func (l *ledger) barrier(ctx context.Context) error {
	if err := l.barriers.Do(ctx, struct{}{}); err != nil {
		return err
	}
	return l.checkGeneration()
}

// checkGeneration fails between an accepted loss and the first entry of the new life. The state is then the old disk's and does
// not know that, so nothing may be read from it.
func (l *ledger) checkGeneration() error {
	generation := l.log.Generation()
	if generation == 0 || peek(l, func(s *state.State) bool { return s.Life() != 0 && s.Generation() < generation }) {
		return errStarting
	}
	return nil
}

// peek looks at the state as this replica has it, which may be behind.
func peek[T any](l *ledger, look func(*state.State) T) T {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return look(l.state)
}

// read is for a linearizable answer that takes one turn.
func read[T any](ctx context.Context, l *ledger, look func(*state.State) T) (none T, err error) {
	if err := l.barrier(ctx); err != nil {
		return none, err
	}
	return inTurn(ctx, l, look)
}

// inTurns looks at many IDs, a few in each turn.
func (l *ledger) inTurns(ctx context.Context, ids []*nodev1.ID, look func(*state.State, []*nodev1.ID)) error {
	for some := range slices.Chunk(ids, idsPerTurn) {
		if _, err := inTurn(ctx, l, func(s *state.State) any { look(s, some); return nil }); err != nil {
			return err
		}
	}
	return nil
}

// scan walks over the records that follow an ID, a step in each turn, and yields what each step finds.
func scan[T any](ctx context.Context, l *ledger, after sandbox.ID, step func(*state.State, *state.Walk) T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for walk := (&state.Walk{After: after}); !walk.Done; {
			found, err := inTurn(ctx, l, func(s *state.State) T { return step(s, walk) })
			if !yield(found, err) || err != nil {
				return
			}
		}
	}
}

func (l *ledger) Status(ctx context.Context, req *nodev1.StatusRequest) (*nodev1.StatusResponse, error) {
	if err := l.barrier(ctx); err != nil {
		return nil, err
	}
	if len(req.Ids) == 0 {
		return peek(l, (*state.State).Joins), nil
	}
	build := func() (*nodev1.StatusResponse, error) {
		resp, starting := &nodev1.StatusResponse{Statuses: make([]*nodev1.Status, 0, len(req.Ids))}, false
		err := l.inTurns(ctx, req.Ids, func(s *state.State, ids []*nodev1.ID) {
			some := s.Statuses(&nodev1.StatusRequest{Ids: ids}, l.env.Now())
			resp.Statuses = append(resp.Statuses, some.GetStatuses()...)
			resp.VerdictNear, starting = resp.VerdictNear || some.GetVerdictNear(), starting || some == nil
		})
		if starting {
			return nil, errStarting
		}
		return resp, err
	}
	if len(req.Ids) <= shortReadIDs {
		return build()
	}
	return within(ctx, l.env, l.longReads, build)
}

func (l *ledger) FindWorkers(ctx context.Context, req *nodev1.StatusRequest) (*nodev1.StatusResponse, error) {
	resp := &nodev1.StatusResponse{}
	return resp, l.inTurns(ctx, req.Ids, func(s *state.State, ids []*nodev1.ID) {
		for _, id := range ids {
			worker := s.WorkerOf(id.GetIncarnation())
			resp.Statuses = append(resp.Statuses, &nodev1.Status{Sandbox: &apiv1.Sandbox{Worker: worker.GetName()}, Address: worker.GetAddress()})
		}
	})
}

func (l *ledger) List(ctx context.Context, req *nodev1.ListRequest) (*nodev1.ListResponse, error) {
	if err := l.barrier(ctx); err != nil {
		return nil, err
	}
	if peek(l, (*state.State).Recovering) {
		return nil, sandbox.Unavailable("cell %d has been repaired, and has yet to learn what became of its earlier sandboxes", l.cfg.Cell)
	}
	var stale, overdue bool
	var lag time.Duration
	waits, err := inTurn(ctx, l, func(s *state.State) bool {
		stale, lag = s.ListIsStale(req, l.env.Now()), s.Lag(l.env.Now())
		return stale && s.JustBack(l.env.Now())
	})
	if err != nil {
		return nil, err
	}
	if waits {
		return nil, sandbox.Unavailable("this ledger replica has been away, and has yet to hear from all its workers")
	}
	var labels [][]byte
	step := func(s *state.State, w *state.Walk) []*apiv1.Sandbox {
		found := s.List(req, w, l.env.Now())
		overdue, stale, labels = w.Overdue, stale || w.Unsure, w.Labels
		return found
	}
	return within(ctx, l.env, l.longReads, func() (*nodev1.ListResponse, error) {
		var all []*apiv1.Sandbox
		for found, err := range scan(ctx, l, sandbox.IDOf(req.After), step) {
			if err != nil {
				return nil, err
			}
			if overdue {
				return nil, sandbox.Unavailable("the ledger has yet to hear from a worker of run %s or give it up", sandbox.NameOfRun(req.Run))
			}
			all = append(all, found...)
			if len(all) >= int(req.Limit) {
				break
			}
		}
		all, labels = all[:min(len(all), int(req.Limit))], labels[:min(len(labels), int(req.Limit))]
		return &nodev1.ListResponse{Sandboxes: all, Labels: labels, Stale: stale, LagS: lag.Seconds()}, nil
	})
}

func (l *ledger) Audit(ctx context.Context, req *nodev1.AuditRequest) (*nodev1.AuditResponse, error) {
	if err := l.barrier(ctx); err != nil {
		return nil, err
	}
	resp := &nodev1.AuditResponse{RetentionMs: peek(l, (*state.State).Retention).Milliseconds()}
	resp.Life = peek(l, (*state.State).Life)
	return resp, l.inTurns(ctx, req.Ids, func(s *state.State, ids []*nodev1.ID) {
		runs := req.Runs[min(len(resp.Fates), len(req.Runs)):]
		some := s.Audit(&nodev1.AuditRequest{Ids: ids, Runs: runs})
		resp.Fates, resp.KeptForMs = append(resp.Fates, some.Fates...), append(resp.KeptForMs, some.KeptForMs...)
	})
}

func (l *ledger) Bindings(req *nodev1.BindingsRequest, stream grpc.ServerStreamingServer[nodev1.CopyChunk]) error {
	if err := l.refusal(""); err != nil {
		return err
	}
	ctx := stream.Context()
	if err := l.barrier(ctx); err != nil {
		return err
	}
	if req.Published {
		if m := peek(l, (*state.State).Map); m.GetVersion() < req.MapVersion || len(m.GetCells()) > max(int(req.Cells), len(l.cfg.firstLedgers())) {
			return sandbox.Unavailable("cell %d and its caller have yet to hold the same map", l.cfg.Cell)
		}
		if err := l.whyMayBeRolledBack(); err != nil && l.cells.CellCount() > 1 { // another cell's witness shows no receipt
			return err
		}
		if peek(l, func(s *state.State) bool { return s.MayLackKeys(req.Home) }) {
			return sandbox.Unavailable("cell %d has been repaired, and has yet to read its keys from the store and its workers", l.cfg.Cell)
		}
		return l.sendPublished(req.Home, stream)
	}
	logged, err := inTurn(ctx, l, (*state.State).Logged)
	if err != nil {
		return err
	}
	return sendLogged(logged, stream)
}

// sendLogged charges the caller for the list, which is held for as long as it takes to read. But no list may be too long
// for a worker's share of memory, since the ledger forgets no key until a witness has read them all.
func sendLogged(logged []*nodev1.Binding, stream grpc.ServerStreamingServer[nodev1.CopyChunk]) error {
	const pointerBytes, maxChargeBytes = 8, 16 << 20
	if _, err := budget.Take(stream.Context(), min(len(logged)*pointerBytes, maxChargeBytes)); err != nil {
		return err
	}
	for chunk := range chunks(logged) {
		if err := stream.Send(&nodev1.CopyChunk{Bindings: chunk}); err != nil {
			return err
		}
	}
	return nil
}

// sendPublished sends an empty chunk for a step that has found nothing, since a witness gives a silent stream up.
func (l *ledger) sendPublished(home uint32, stream grpc.ServerStreamingServer[nodev1.CopyChunk]) error {
	for walk := new(state.Walk); !walk.Done; {
		found, err := inTurn(stream.Context(), l, func(s *state.State) []*nodev1.Binding { return s.PublishedBindings(home, walk) })
		if err == nil && (len(found) > 0 || !walk.Done) {
			err = stream.Send(&nodev1.CopyChunk{Bindings: found})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
