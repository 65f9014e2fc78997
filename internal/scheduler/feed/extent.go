package feed

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// fetchTimeout is how long a read may stand still. One whose bytes are crossing a narrow link can take any time.
const fetchTimeout = 8 * time.Second

// Result reads the one result that an extent holds.
func (r *Reader) Result(ctx context.Context, cell uint32, extent *nodev1.Extent) (*apiv1.Result, error) {
	if _, err := budget.Take(ctx, copiesHeld*int(extent.Bytes())); err != nil {
		return nil, err
	}
	ctx, cancel := progress.Watch(ctx, env.Env{}, fetchTimeout)
	defer cancel()
	switch got := r.results(ctx, cell, extent); {
	case got.err != nil:
		return nil, got.err
	case len(got.unreadable) > 0:
		return nil, errFailing(cell, extent, "the store fails this result")
	case len(got.results) == 0:
		return nil, sandbox.ResultLost("the store has damaged or lost this result, in %s of cell %d", segment.Name(extent.Segment), cell)
	default:
		return got.results[0], nil
	}
}

type fetched struct {
	results    []*apiv1.Result
	damaged    []*nodev1.ID
	unreadable []uint32 // the records that the store is failing, in order
	err        error
}

func (f fetched) missing() int { return len(f.damaged) + len(f.unreadable) }

// errFailing is for an extent that the store fails to give, while it is otherwise up.
func errFailing(cell uint32, extent *nodev1.Extent, why string) *apiv1.Error {
	e := errUnread(cell, extent, why)
	e.ObjectFailing = new(true)
	return e
}

func errUnread(cell uint32, extent *nodev1.Extent, why string) *apiv1.Error {
	return sandbox.Unavailable("cannot read %s of cell %d: %s", segment.Name(extent.Segment), cell, why)
}

func isFailing(err error) bool { return apiv1.ErrorOf(err).GetObjectFailing() }

// startFetch reads an extent's results in the background, unless the recalled bytes are intact. An entry that has only
// losses has no extent.
func (r *Reader) startFetch(ctx context.Context, cell uint32, extent *nodev1.Extent, recalled []byte) <-chan fetched {
	done := make(chan fetched, 1)
	if extent == nil {
		close(done)
		return done
	}
	if len(recalled) > 0 {
		if got := decode(cell, extent, &nodev1.ReadResponse{Data: recalled}); got.damaged == nil {
			done <- got
			return done
		}
	}
	go func() { done <- r.results(ctx, cell, extent) }()
	return done
}

// results reads an extent, and tells the ledger of those of its results that the store has spoiled.
func (r *Reader) results(ctx context.Context, cell uint32, extent *nodev1.Extent) (best fetched) {
	err := r.fetch(ctx, cell, extent, func(read *nodev1.ReadResponse) bool {
		if got := decode(cell, extent, read); best.missing() == 0 || got.missing() < best.missing() {
			best = got
		}
		return best.missing() == 0
	})
	best.err = err
	if best.damaged != nil {
		r.seldom.Do(func() {
			slog.Error("the store has damaged or lost results", "cell", cell, "object", segment.Name(extent.Segment), "results", len(best.damaged))
		})
		r.noteDamage(ctx, cell, &nodev1.Damage{Ids: best.damaged})
	}
	return best
}

// NoteSound tells a cell's ledger of results that have been read whole, in case their statuses say result_lost.
func (r *Reader) NoteSound(ctx context.Context, cell uint32, results ...*apiv1.Result) {
	damage := &nodev1.Damage{}
	for _, result := range results {
		id, _ := sandbox.ParseID(result.Id) // it is the one in its extent
		damage.Sound = append(damage.Sound, id.Proto())
	}
	r.noteDamage(ctx, cell, damage)
}

// noteDamage holds its reader up only briefly. The report outlives that, since the reader may not come this way again.
func (r *Reader) noteDamage(ctx context.Context, cell uint32, damage *nodev1.Damage) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
		defer cancel()
		_, _ = ledgerclient.Call(ctx, r.ledgers()[cell], nodev1.LedgerClient.NoteDamage, damage) // the next read reports it again
	}()
	select {
	case <-done:
	case <-ctx.Done():
	case <-time.After(ledgerclient.Patience):
	}
}

// decode finds each record by the index, so that not even a damaged length hides those after it.
func decode(cell uint32, extent *nodev1.Extent, read *nodev1.ReadResponse) (got fetched) {
	data := read.GetData()
	for i := range min(len(extent.Lengths), len(extent.Incarnations), len(extent.Seqs)) {
		id := idOf(cell, extent, i)
		length := min(int(extent.Lengths[i]), len(data))
		if _, failing := slices.BinarySearch(read.GetUnreadable(), uint32(i)); failing {
			got.unreadable = append(got.unreadable, uint32(i))
		} else if results, _ := segment.Results(data[:length]); len(results) == 1 && results[0].Id == id.String() {
			got.results = append(got.results, results[0])
		} else {
			got.damaged = append(got.damaged, id.Proto())
		}
		data = data[length:]
	}
	return got
}

func idOf(cell uint32, extent *nodev1.Extent, record int) sandbox.ID {
	return sandbox.ID{Cell: cell, Incarnation: extent.Incarnations[record], Seq: extent.Seqs[record]}
}

// filed returns a run's entries in a chunk of an index file, from whichever copy is intact. It asks for the next copy if one is slow,
// since a store can take longer to fail a read than a reader waits.
func (r *Reader) filed(ctx context.Context, cell uint32, chunk *nodev1.FeedResponse_Chunk, run string) (entries []*nodev1.FeedEntry, outage error) {
	ctx, cancel := progress.Watch(ctx, env.Env{}, fetchTimeout)
	defer cancel()
	type outcome struct {
		entries        []*nodev1.FeedEntry
		outage, damage error
	}
	outcomes := make(chan outcome, len(chunk.Copies))
	read := func(extent *nodev1.Extent) {
		var o outcome
		o.outage = r.fetch(ctx, cell, extent, func(read *nodev1.ReadResponse) bool {
			o.entries, o.damage = feedindex.Entries(read.Data, run)
			return o.damage == nil
		})
		outcomes <- o
	}
	var asked []string
	for ended := 0; ended < len(chunk.Copies); {
		if len(asked) < len(chunk.Copies) {
			next := chunk.Copies[len(asked)]
			asked = append(asked, segment.Name(next.Segment))
			go read(next)
		}
		select {
		case o := <-outcomes:
			if o.outage == nil && o.damage == nil {
				return o.entries, nil
			}
			ended, outage = ended+1, cmp.Or(outage, o.outage)
		case <-time.After(collectorPatience):
		}
	}
	if outage != nil {
		return nil, outage
	}
	return nil, sandbox.ResultLost("the store has damaged or lost every copy of an index of cell %d (%v), so the results that it lists "+
		"cannot be found", cell, asked)
}

// fetch reads an extent from one collector after another, until intact accepts the bytes. A collector may have a good copy
// in memory of what the store has damaged. It fails if no collector answers, with errFailing if
// one of them found the store failing this extent.
func (r *Reader) fetch(ctx context.Context, cell uint32, extent *nodev1.Extent, intact func(*nodev1.ReadResponse) bool) (err error) {
	type reply struct {
		read *nodev1.ReadResponse
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addresses := r.inOrder(cell, extent.Collector)
	replies := make(chan reply, len(addresses))
	answered, failing, began := false, false, time.Now()
	var stalled <-chan struct{}
	for asked, ended := 0, 0; ended < len(addresses); {
		if asked < len(addresses) {
			collector := rpc.Target{Address: addresses[asked], Cell: cell}
			patience, _ := r.paces.get(collector)
			ctx, overdue, stop := watchAside(ctx, patience)
			stalled = overdue
			go func() {
				defer stop()
				sentAt := time.Now()
				read, err := nodev1.NewCollectorClient(r.peers.Conn(collector)).Read(ctx, rangeOf(extent))
				if err == nil {
					r.paces.answered(collector, time.Since(sentAt))
				}
				replies <- reply{read, err}
			}()
			asked++
		} else {
			_, overdue, stop := watchAside(ctx, collectorPatience)
			defer stop()
			stalled = overdue
		}
		select {
		case got := <-replies:
			if got.err == nil && intact(got.read) {
				return nil
			}
			if got.err == nil && len(got.read.Data) < int(extent.Length) && time.Since(began) > fetchTimeout {
				got.err = errors.New("the answer came late, so the object may only have expired")
			}
			ended, answered, err = ended+1, answered || got.err == nil, cmp.Or(err, got.err)
			if status.Code(got.err) == codes.DataLoss {
				failing, err = true, got.err
			}
		case <-stalled:
			if (answered || failing) && asked == len(addresses) {
				ended = asked
			}
		}
	}
	why := cmp.Or(apiv1.ErrorOf(err).GetMessage(), "it has no collector")
	switch {
	case answered:
		return nil
	case failing:
		return errFailing(cell, extent, why)
	}
	return errUnread(cell, extent, why)
}

// watchAside returns a context for a call, and a channel that is closed once that call has stood still for so long. The call goes on.
func watchAside(ctx context.Context, patience time.Duration) (_ context.Context, stalled <-chan struct{}, stop func()) {
	watched, stop := progress.Watch(context.Background(), env.Env{}, patience)
	overdue := make(chan struct{})
	context.AfterFunc(watched, func() {
		if context.Cause(watched) == progress.ErrStalled {
			close(overdue)
		}
	})
	return progress.Listen(ctx, func() { progress.Note(watched) }), overdue, stop
}

// inOrder puts the writer first, since it may have the extent in memory, or last if it has gone. Any that is silent comes after the rest.
func (r *Reader) inOrder(cell uint32, writer string) []string {
	live := r.collectors(cell)
	addresses := slices.DeleteFunc(slices.Clone(live), func(address string) bool { return address == writer })
	switch {
	case writer == "":
		rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	case len(addresses) == len(live):
		addresses = append(addresses, writer)
	default:
		addresses = slices.Insert(addresses, 0, writer)
	}
	var silent []string
	addresses = slices.DeleteFunc(addresses, func(address string) bool {
		_, isSilent := r.paces.get(rpc.Target{Address: address, Cell: cell})
		if isSilent {
			silent = append(silent, address)
		}
		return isSilent
	})
	return append(addresses, silent...)
}

// rangeOf leaves out what a collector does not need.
func rangeOf(extent *nodev1.Extent) *nodev1.Extent {
	return &nodev1.Extent{Segment: extent.Segment, Offset: extent.Offset, Length: extent.Length, Lengths: extent.Lengths}
}
