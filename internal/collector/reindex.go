package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/results/shipment"
	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// After a repair, the ledger may not know the segments of the cell's earlier lives. Each collector then reads those that the ledger
// still lacks, and commits them again. One that restarts, or comes second, skips what has been done. It looks again
// after each sweep that has met such segments, since one may have been missing or unreadable before.

const (
	reindexPause = announceEvery / 2
	// reindexAtOnce is how many segments a collector has in memory for this.
	reindexAtOnce = 4
	// reindexReadTimeout is how long the reading of a segment may stand still.
	reindexReadTimeout = time.Minute
	// unreadWait is how long the cell waits for segments that the store keeps failing to read.
	unreadWait = 30 * time.Second
	// A segment that fails is read by sectors, until too many of those have failed.
	sectorBytes, maxBadSectors = 4 << 10, 16
)

var errUnread = errors.New("the store keeps failing to read a segment")

// reindexing is what a collector remembers between its tries in one life.
type reindexing struct {
	life                  uint64
	warnedAt, unreadSince time.Time
}

func (c *collector) reindexLoop() {
	var r reindexing
	for ctxtime.Sleep(c.ctx, reindexPause) {
		c.mu.Lock()
		latest := c.latest
		c.mu.Unlock()
		if latest.GetLife() != r.life {
			r = reindexing{life: latest.GetLife()}
		}
		if c.sweptEarlier.Swap(false) || latest.GetReindex() {
			c.tryReindex(&r, latest)
		}
	}
}

func (c *collector) tryReindex(r *reindexing, latest *nodev1.AnnounceResponse) {
	err := c.reindex(latest)
	unread := errors.Is(err, errUnread)
	switch {
	case !unread:
		r.unreadSince = time.Time{}
	case r.unreadSince.IsZero():
		r.unreadSince = time.Now()
	}
	if err == nil || latest.Reindex && unread && time.Since(r.unreadSince) >= unreadWait {
		_, doneErr := c.askReindex(&nodev1.ReindexRequest{Life: latest.Life, Done: err == nil, DoneInPart: err != nil})
		if doneErr == nil && latest.Reindex {
			c.Logger.Info("the results of the cell's earlier lives are indexed again", "all", err == nil)
		}
		err = cmp.Or(doneErr, err)
	}
	if err != nil && c.ctx.Err() == nil && time.Since(r.warnedAt) > warnEvery {
		r.warnedAt = time.Now()
		c.Logger.Warn("cannot index some results of the cell's earlier lives", "cell_waits", latest.Reindex, "error", err)
	}
}

// unindexed lists the store, and returns segment.Recommits for the segments that the ledger lacks.
func (c *collector) unindexed(latest *nodev1.AnnounceResponse) (notes, recent, rest []*nodev1.CommitRequest, err error) {
	var earlier []*nodev1.Segment
	lacked := map[string]bool{}
	ctx, cancel := context.WithTimeout(c.ctx, sweepTimeout)
	defer cancel()
	err = c.store.List(ctx, c.folder(), func(names []string) error {
		req := &nodev1.ReindexRequest{Life: latest.Life}
		for _, name := range names {
			if id, ok := segment.ParseName(name); ok && id.Folder != latest.Folder {
				req.Segments = append(req.Segments, id)
			}
		}
		if len(req.Segments) == 0 {
			return nil
		}
		earlier = append(earlier, req.Segments...)
		found, err := c.askReindex(req)
		for _, id := range found.GetSegments() {
			lacked[segment.Name(id)] = true
		}
		return err
	})
	indexed := func(r *nodev1.CommitRequest) bool { return !lacked[segment.Name(r.Segment)] }
	notes, recent, rest = segment.Recommits(earlier, latest.RecentMs)
	return slices.DeleteFunc(notes, indexed), slices.DeleteFunc(recent, indexed), slices.DeleteFunc(rest, indexed), err
}

// reindex returns errUnread only if it has committed every segment that does not look damaged.
func (c *collector) reindex(latest *nodev1.AnnounceResponse) error {
	notes, recent, rest, err := c.unindexed(latest)
	if err != nil {
		return err
	}
	// If no segment has failed by the end of a stage, the ledger is told, and need not wait for the rest.
	stage := func(commits []*nodev1.CommitRequest, earlierErr error, done *nodev1.ReindexRequest) error {
		err := c.recommitAll(latest.Life, commits)
		if err == nil && earlierErr == nil {
			_, err = c.askReindex(done)
		}
		return err
	}
	notesErr := stage(notes, nil, &nodev1.ReindexRequest{Life: latest.Life, NotesRead: true})
	if notesErr != nil && !errors.Is(notesErr, errUnread) {
		return notesErr
	}
	recentErr := stage(recent, notesErr, &nodev1.ReindexRequest{Life: latest.Life, RecentRead: true})
	oldErr := c.recommitAll(latest.Life, rest)
	if recentErr != nil && !errors.Is(recentErr, errUnread) {
		return recentErr
	}
	return cmp.Or(oldErr, recentErr, notesErr)
}

func (c *collector) recommitAll(life uint64, all []*nodev1.CommitRequest) error {
	// One segment that cannot be read must not keep the others from their feeds.
	var firstErr, firstUnread error
	for commits := range slices.Chunk(all, reindexAtOnce) {
		c.fileIfDue() // results come far faster than usual, and would otherwise fill the ledger's memory
		req := &nodev1.ReindexRequest{Life: life}
		for _, commit := range commits {
			req.Segments = append(req.Segments, commit.Segment)
		}
		unindexed, err := c.askReindex(req) // another collector may have done these meanwhile
		if err != nil {
			return err
		}
		var group sync.WaitGroup
		errs := make([]error, len(commits))
		for i, commit := range commits {
			same := func(id *nodev1.Segment) bool { return proto.Equal(id, commit.Segment) }
			if slices.ContainsFunc(unindexed.Segments, same) {
				group.Go(func() { errs[i] = c.recommit(commit.CloneVT()) })
			}
		}
		group.Wait()
		for _, err := range errs {
			if errors.Is(err, errUnread) {
				firstUnread = cmp.Or(firstUnread, err)
			} else {
				firstErr = cmp.Or(firstErr, err)
			}
		}
	}
	return cmp.Or(firstErr, firstUnread)
}

func (c *collector) askReindex(req *nodev1.ReindexRequest) (*nodev1.Segments, error) {
	ctx, cancel := context.WithTimeout(c.ctx, commitTimeout)
	defer cancel()
	return ledgerclient.Call(ctx, c.ledger, nodev1.LedgerClient.Reindex, req)
}

// recommit commits an index file too, with no entries, so that it expires as a segment does.
func (c *collector) recommit(req *nodev1.CommitRequest) error {
	if !req.Segment.Index {
		name := segment.Name(req.Segment)
		data, err := c.readWhole(name, shipment.SegmentBytes, 0)
		switch {
		case store.MayBeDamage(err) && req.Segment.Notes:
			req.Notes, err = c.readScratchedNotes(name)
		case store.MayBeDamage(err):
			req.Entries, err = c.readIndexAlone(name)
		case err == nil && len(data) == 0:
			return nil // it was deleted after the listing, or its write had hardly begun
		case err == nil && req.Segment.Notes:
			req.Notes = segment.ReadNotes(data)
		case err == nil:
			req.Entries = segment.Index(data)
		}
		if err != nil {
			return fmt.Errorf("reading %s: %w", name, err)
		}
	}
	ctx, cancel := progress.Watch(c.ctx, env.Env{}, commitTimeout)
	defer cancel()
	_, err := ledgerclient.Call(ctx, c.ledger, nodev1.LedgerClient.Commit, req)
	return err
}

// readIndexAlone is for a segment with bad sectors. It marks no result as damaged: a reader finds that, and can try again later.
func (c *collector) readIndexAlone(name string) ([]*nodev1.CommitRequest_Entry, error) {
	data, err := c.readWhole(name, sectorBytes, maxBadSectors)
	if err != nil && !store.MayBeDamage(err) {
		return nil, err
	}
	entries, ok := segment.ReadIndex(data)
	if !ok {
		return nil, errUnread
	}
	return entries, nil
}

func (c *collector) readScratchedNotes(name string) (*nodev1.Notes, error) {
	data, err := c.readWhole(name, sectorBytes, maxBadSectors)
	if err != nil && !store.MayBeDamage(err) {
		return nil, err
	}
	notes := segment.ReadNotes(data)
	if notes == nil {
		return nil, errUnread
	}
	return notes, nil
}

// readWhole reads a segment piece by piece. It passes over up to maxBad pieces that may be damaged, and leaves them zero.
func (c *collector) readWhole(name string, pieceBytes, maxBad int) ([]byte, error) {
	var data []byte
	for {
		offset := len(data)
		data = slices.Grow(data, pieceBytes)[:offset+pieceBytes]
		ctx, cancel := progress.Watch(c.ctx, env.Env{}, reindexReadTimeout)
		piece, err := c.get(ctx, name, int64(offset), data[offset:])
		cancel()
		switch {
		case store.MayBeDamage(err) && maxBad > 0:
			maxBad--
			clear(data[offset:])
		case err != nil:
			return nil, err
		case len(piece) < pieceBytes:
			return data[:offset+len(piece)], nil
		}
	}
}
