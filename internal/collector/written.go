package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/process/metrics"
	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// An old copy of a store has the cell's ID, and lacks segments just as a store does that has lost them. So each segment is followed
// by a mark, and a store is said to have lost only a segment whose mark it has.

const (
	// markSuffix takes the place of a segment's own. The content of a mark does not matter.
	markSuffix = "written"
	// askTimes is how often a question is put to the store, at once, where its address may lead to several stores in turn.
	askTimes = 16
)

func markOf(name string) string { return stemOf(name) + markSuffix }

// ownerOf returns the segment or index file that a mark or a piece belongs to.
func ownerOf(name string) (*nodev1.Segment, bool) {
	stem := stemOf(name)
	if suffix := name[len(stem):]; suffix != markSuffix && !strings.HasPrefix(suffix, piecePrefix) {
		return nil, false
	}
	if id, ok := segment.ParseName(stem + "segment"); ok {
		return id, true
	}
	return nil, false
}

// putSegment stores a segment, an index file or notes, and then their mark. It returns nil only if they are in the cell's store.
func (c *collector) putSegment(ctx context.Context, id *nodev1.Segment, data []byte, inPieces bool) (err error) {
	ctx, cancel := progress.Watch(ctx, env.Env{}, putTimeout)
	defer cancel()
	defer func(began time.Time) { metrics.Store.Wrote(len(data), began, err) }(time.Now())
	names, pieces := []string{segment.Name(id)}, [][]byte{data}
	if inPieces {
		names, pieces = splitInPieces(names[0], data)
	}
	current := make(chan error, 1)
	go func() { current <- c.checkResultsCurrent(ctx) }()
	for i, name := range slices.Backward(names) { // whoever finds the first piece finds the rest
		if err := c.store.Store.Put(ctx, c.folder(), name, pieces[i]); err != nil {
			return progress.Explain(ctx, err)
		}
	}
	if err := <-current; err != nil {
		return progress.Explain(ctx, err)
	}
	return progress.Explain(ctx, c.store.mark(ctx, names))
}

// mark writes the mark of a segment's objects, and makes sure that they are beside the cell's ID.
func (g *guardedStore) mark(ctx context.Context, names []string) error {
	mark := markOf(names[0])
	err := g.Store.Mark(ctx, g.folder, mark, idPrefix+g.cellID(), names)
	switch {
	case err == nil || ctx.Err() != nil:
		return err
	case errors.Is(err, store.ErrApart):
		return g.strayed(ctx, err)
	}
	// The ID's object may be damaged, or the server unable to copy, and neither must stop the cell. A listing and a read-back are the next best proof.
	if err := g.Put(ctx, g.folder, mark, []byte("\n")); err != nil {
		return err
	}
	found, err := g.Find(ctx, g.folder, stemOf(mark))
	if err != nil {
		return err
	}
	for _, name := range names {
		if !slices.Contains(found, name) || !slices.Contains(found, mark) {
			return g.strayed(ctx, store.ErrApart)
		}
		if err := g.readBack(ctx, name); err != nil {
			return fmt.Errorf("reading %s back: %w", name, err)
		}
	}
	return nil
}

// confirmShort is for an extent of which the store has just given only so many bytes. It returns nil if the next byte is lost.
// Later ones may be there, in another piece.
func (c *collector) confirmShort(ctx context.Context, key extentKey, given int) error {
	mark, err := c.getInTime(ctx, extentKey{name: markOf(key.name), length: 1}, make([]byte, 1))
	if err == nil && len(mark) == 0 { // in S3 a mark is as empty as the cell ID's object was
		listing, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		err = c.checkHas(listing, c.folder(), markOf(key.name))
	}
	if err != nil && !(errors.Is(err, errOldCopy) && c.store.isGivenUp(ctx)) {
		return err
	}
	// The mark may have come from another store than the answer before it. These reads skip the guard, whose own calls could
	// keep them in step with a balancer.
	asking, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return askOften(func() error {
		data, err := c.getAcrossPieces(asking, c.store.Store, key.name, int64(key.offset)+int64(given), make([]byte, 1))
		if err == nil && len(data) > 0 {
			return errors.New("the store has the object at one moment, and not at the next")
		}
		return err
	})
}

// askOften returns nil if every answer is. The calls are made at once, so that they do not all share a connection.
func askOften(ask func() error) error {
	errs := make([]error, askTimes)
	var group sync.WaitGroup
	for i := range errs {
		group.Go(func() { errs[i] = ask() })
	}
	group.Wait()
	return cmp.Or(errs...)
}

// isGivenUp reports whether an operator has said that what the store lacks is lost, by leaving the cell ID's object empty.
func (g *guardedStore) isGivenUp(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return askOften(func() error {
		err := g.Store.Get(ctx, g.folder, idPrefix+g.cellID(), 0, make([]byte, 1))
		if isShort(err) {
			return nil
		}
		return cmp.Or(err, errOldCopy)
	}) == nil
}
