package claim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/claim/witness"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// firstChunkTimeout is how long a stream of bindings may take to begin. It is short, since a dead source holds up a try.
	firstChunkTimeout = timing.SlowRoundTrip + timing.CommitTime
	// longestChunkTimeout is how long one that has begun may be silent. TCP takes several round trips over its first large chunk.
	longestChunkTimeout = 6 * timing.SlowRoundTrip
	// A witness that has not found the base map by this time answers from published state meanwhile.
	publishedAfter   = 2 * time.Second
	publishedRefresh = 10 * time.Second
	// everyEarlierMapWait is how long a life's first witness waits for all the maps of earlier lives, before it makes do with some.
	everyEarlierMapWait = 10 * time.Second
	// disksWait is how long a witness that has only old disks to go by waits for what is yet to be published.
	disksWait = timing.StatusLag
)

// A catchUp settles a witness in one epoch, over as many tries as that takes.
type catchUp struct {
	keeper      *Keeper
	began       time.Time
	publishedAt time.Time
	// enoughSince is when the sources first offered enough to go on with.
	enoughSince time.Time
	// The maps of earlier lives that it has read so far, and their holders.
	inherited     *witness.Merge
	inheritedFrom []*nodev1.Seat
	// sources are connections of its own, so that a large copy does not hold up votes. They outlast a try, since on a slow
	// link a dial takes longer than one.
	sources []source
	// ledgerTimeout replaces firstChunkTimeout, once no replica has answered within that.
	ledgerTimeout time.Duration
	// How many bindings the present try has read, and the most that any has.
	read, mostRead int
}

type source struct {
	target rpc.Target
	conn   rpc.Conn
}

func (c *catchUp) connect(target rpc.Target) rpc.Conn {
	for _, s := range c.sources {
		if s.target == target {
			return s.conn
		}
	}
	conn := c.keeper.claimant.peers.Network().DialNode(target)
	c.sources = append(c.sources, source{target, conn})
	return conn
}

func (c *catchUp) close() {
	for _, s := range c.sources {
		_ = s.conn.Close()
	}
}

// count notes progress only when a try gets further than any before it.
func (c *catchUp) count(bindings int) {
	c.read += bindings
	if c.read > c.mostRead {
		c.mostRead = c.read
		c.keeper.health.noteProgress(c.keeper.env.Now())
	}
}

func (c *catchUp) try(ctx context.Context, seatedIn *nodev1.Panel) error {
	k := c.keeper
	panel := k.panel.Load() // its sources' addresses can change within an epoch
	if panel.Epoch != seatedIn.Epoch || panel.Life != seatedIn.Life {
		return witness.ErrOvertaken
	}
	c.read = 0
	if !k.witness.Has(panel) {
		merge, err := c.findBase(ctx, panel)
		if err != nil {
			return err
		}
		k.witness.Install(merge)
	}
	var logged []*nodev1.Binding
	err := c.readLedger(ctx, k.cell, &nodev1.BindingsRequest{}, func(b []*nodev1.Binding) { logged = append(logged, b...) })
	if err != nil {
		return err
	}
	k.health.setWriting(true)
	defer k.health.setWriting(false)
	return k.witness.Settle(panel.Epoch, logged)
}

func (c *catchUp) findBase(ctx context.Context, panel *nodev1.Panel) (*witness.Merge, error) {
	if panel.Inherits() {
		return c.inherit(ctx, panel)
	}
	merge := witness.NewMerge(panel)
	if panel.Rebuild {
		return merge, c.readPublished(ctx, panel, merge)
	}
	c.copySources(ctx, panel, merge)
	switch {
	case !c.mayGoOn(merge):
	case merge.FromDisks():
		// Even all three disks may be copies, so it waits for every cell's ledger.
		return merge, c.readPublished(ctx, panel, merge)
	default:
		return merge, nil
	}
	if c.keeper.env.Since(c.began) > publishedAfter && c.keeper.env.Since(c.publishedAt) > publishedRefresh {
		askedAt := c.keeper.env.Now()
		if published := witness.NewMerge(panel); c.readPublished(ctx, panel, published) == nil {
			c.keeper.witness.AnswerFrom(published, askedAt)
			c.publishedAt = c.keeper.env.Now()
		}
	}
	return nil, fmt.Errorf("neither a running witness of epoch %d nor enough of their disks can be reached; "+
		"if they are gone for good, wait for the retention to pass or run: swarmbox accept-key-loss %d", panel.Base, panel.Cell)
}

// inherit makes a life's first map, from those of earlier lives and from what the cells have published.
func (c *catchUp) inherit(ctx context.Context, panel *nodev1.Panel) (*witness.Merge, error) {
	if c.inherited == nil {
		c.inherited = witness.NewMerge(panel)
	}
	var unread []string
	for _, holder := range panel.EarlierMaps {
		switch {
		case slices.ContainsFunc(c.inheritedFrom, holder.SameProcess):
		case c.copyEarlierMap(ctx, panel, holder):
			c.inheritedFrom = append(c.inheritedFrom, holder)
		default:
			unread = append(unread, holder.Name)
		}
	}
	if len(unread) > 0 && (len(c.inheritedFrom) == 0 || c.keeper.env.Since(c.began) < everyEarlierMapWait) {
		return nil, fmt.Errorf("cannot read the keys that %v hold from the cell's last life", unread)
	}
	return c.inherited, c.readPublished(ctx, panel, c.inherited)
}

func (c *catchUp) copyEarlierMap(ctx context.Context, panel *nodev1.Panel, holder *nodev1.Seat) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// With no base, a witness gives whatever map it has.
	header, rest := c.openCopy(ctx, c.connect(targetOf(panel, holder)), &nodev1.CopyRequest{Life: panel.Life, Epoch: panel.Epoch})
	return header.GetName() == holder.Name && rest.each(c.inherited.Add) == nil
}

// openCopy returns no header if the source fails, or has nothing to offer. The copy lasts until ctx ends.
func (c *catchUp) openCopy(ctx context.Context, conn rpc.Conn, req *nodev1.CopyRequest) (header *nodev1.CopyChunk, rest *chunkStream) {
	rest = openChunks(ctx, c, firstChunkTimeout, nodev1.NewWitnessClient(conn).Copy, req)
	header, rest.err = rest.next()
	return header, rest
}

// awaitCopy is openCopy, but asks again for a while if the source has yet to hear of the epoch. To leave that to the next
// try would cost as long as a silent source holds this one up.
func (c *catchUp) awaitCopy(ctx context.Context, conn rpc.Conn, req *nodev1.CopyRequest) (*nodev1.CopyChunk, *chunkStream) {
	for began := c.keeper.env.Now(); ; {
		header, rest := c.openCopy(ctx, conn, req)
		if !errors.Is(rest.err, io.EOF) || c.keeper.env.Since(began) >= firstChunkTimeout || !c.keeper.env.Sleep(ctx, retryAfter) {
			return header, rest
		}
	}
}

// copySources asks every source at once what it has, and reads one live map, or else every disk.
func (c *catchUp) copySources(ctx context.Context, panel *nodev1.Panel, merge *witness.Merge) {
	if merge.Complete() {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type offer struct {
		header *nodev1.CopyChunk
		rest   *chunkStream
	}
	sources := merge.Sources()
	offers := make(chan offer, len(sources))
	req := merge.Request()
	for _, seat := range sources {
		conn := c.connect(targetOf(panel, seat))
		c.keeper.env.Go(func() {
			header, stream := c.awaitCopy(ctx, conn, req)
			offers <- offer{header, stream}
		})
	}
	read := func(o offer) {
		if !merge.Useful(o.header) || o.rest.each(merge.Add) == nil {
			merge.Finish(o.header)
		}
	}
	var others []offer
	offered := witness.NewMerge(panel) // only of the headers, since the disks may be large and not yet enough
	for range sources {
		o, err := env.Receive(ctx, c.keeper.env, offers)
		switch {
		case err != nil:
			return
		case o.header == nil:
		case o.header.Live && merge.Useful(o.header):
			read(o)
			if merge.Complete() {
				return
			}
		default:
			offered.Finish(o.header)
			others = append(others, o)
		}
	}
	if c.mayGoOn(offered) {
		for _, o := range others {
			read(o)
		}
	}
}

func (c *catchUp) mayGoOn(merge *witness.Merge) bool {
	if merge.Complete() && c.enoughSince.IsZero() {
		c.enoughSince = c.keeper.env.Now()
	}
	return merge.Complete() && (!merge.WorthWaiting() || c.keeper.env.Since(c.enoughSince) >= disksWait)
}

func (c *catchUp) readPublished(ctx context.Context, panel *nodev1.Panel, merge *witness.Merge) error {
	req := &nodev1.BindingsRequest{Published: true, Home: panel.Cell, MapVersion: panel.Share.GetMapVersion(), Cells: uint32(len(c.keeper.ledgers.Cells()))}
	for cell := range req.Cells {
		err := c.readLedger(ctx, cell, req, merge.AddPublished)
		if err != nil {
			return err
		}
	}
	return nil
}

// readLedger tries each replica in turn. A replica that fails partway may have given some bindings,
// which are as true as the rest.
func (c *catchUp) readLedger(ctx context.Context, cell uint32, req *nodev1.BindingsRequest, add func([]*nodev1.Binding)) (err error) {
	ledger := c.keeper.ledgers.Cell(cell)
	began, timeout := c.keeper.env.Now(), max(firstChunkTimeout, c.ledgerTimeout)
	for _, replica := range ledger.ByPreference() {
		err = openChunks(ctx, c, timeout, replica.Bindings, req).each(add)
		if err == nil {
			return nil
		}
	}
	if c.keeper.env.Since(began) >= timeout { // its links may be slow, and its first chunk large
		c.ledgerTimeout = min(2*timeout, longestChunkTimeout)
	}
	return fmt.Errorf("reading bindings from cell %d: %w", cell, err)
}

// A chunkStream is a stream of bindings that fails if it goes silent.
type chunkStream struct {
	stream  grpc.ServerStreamingClient[nodev1.CopyChunk]
	owner   *catchUp
	timeout time.Duration // for the next chunk
	err     error
	cancel  context.CancelFunc
}

func openChunks[Req any](ctx context.Context, c *catchUp, timeout time.Duration, open func(context.Context, Req, ...grpc.CallOption) (grpc.ServerStreamingClient[nodev1.CopyChunk], error), req Req) *chunkStream {
	s := &chunkStream{owner: c, timeout: timeout}
	ctx, s.cancel = context.WithCancel(ctx)
	stopTimeout := s.owner.keeper.env.AfterFunc(s.timeout, s.cancel)
	defer stopTimeout()
	s.stream, s.err = open(ctx, req)
	return s
}

func (s *chunkStream) next() (*nodev1.CopyChunk, error) {
	if s.err != nil {
		return nil, s.err
	}
	stopTimeout := s.owner.keeper.env.AfterFunc(s.timeout, s.cancel)
	defer stopTimeout()
	s.timeout = longestChunkTimeout
	return s.stream.Recv()
}

func (s *chunkStream) each(add func([]*nodev1.Binding)) error {
	defer s.cancel()
	for {
		chunk, err := s.next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		add(chunk.Bindings)
		s.owner.count(max(len(chunk.Bindings), 1)) // an empty chunk is a step of a scan
	}
}
