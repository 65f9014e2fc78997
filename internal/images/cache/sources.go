package cache

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/images"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// How long a call may take before the next source is tried. A read from a last resort also gets the time of its bytes on a slow link.
	findTimeout, relayTimeout, readTimeout, collectorTimeout = time.Second, time.Second, 2 * time.Second, 5 * time.Second
	slowLinkBytesPerS                                        = 32 << 10
	// A source that has failed is tried last for so long. So, for one layer, is a relay that was slow, and a source that lacked a part.
	avoidFailedFor, avoidSlowRelayFor, avoidLackingFor = 30 * time.Second, 10 * time.Second, 2 * time.Second
	// A worker counts as lacking only after maxLackedReads in a row.
	maxLackedReads = 8
	// When those of an image's cells fail, a worker tries spareCollectors of the cluster's. A layer has trackers of them.
	spareCollectors, trackers = 4, 2
	// A layer that is being fetched looks for other workers after findSoonAfter, and then less and less often, down to findEvery.
	findSoonAfter, findEvery = 50 * time.Millisecond, 2 * time.Second
	// reportEvery is how often it reports damage.
	reportEvery = 2 * time.Second
)

type readMode = nodev1.ReadLayerRequest_Mode

const needed, optional = nodev1.ReadLayerRequest_needed, nodev1.ReadLayerRequest_optional

type sourceKind int

const (
	collectorKind sourceKind = iota
	workerKind               // sends only what it has
	relayKind                // is a worker that fetches what it lacks
)

type source struct {
	*nodev1.Peer
	kind sourceKind
	mode readMode
}

// track returns nil if no tracker answers. The store then has more to send.
func (l *layer) track(ctx context.Context, req *nodev1.FindLayerRequest) (resp *nodev1.FindLayerResponse) {
	req.Sha256 = l.name.Sha256
	collectors := l.cache.ranked(hex.EncodeToString(req.Sha256), trackers)
	if !slices.ContainsFunc(collectors, func(p *nodev1.Peer) bool { return !l.cache.failures.Has(p.Address) }) {
		image := l.image.Load()
		collectors = images.Rank(l.cache.collectorsIn(image.GetCell(), image), hex.EncodeToString(req.Sha256), trackers)
	}
	_ = l.cache.callAny(ctx, collectors, findTimeout, func(ctx context.Context, collector nodev1.CollectorClient) (err error) {
		resp, err = collector.FindLayer(ctx, req)
		return err
	})
	return resp
}

func (l *layer) find(ctx context.Context) *nodev1.FindLayerResponse {
	return l.noteFound(l.track(ctx, &nodev1.FindLayerRequest{}))
}

// findOthers offers this worker as a relay, which it can be once it has the index.
func (l *layer) findOthers(ctx context.Context) {
	l.mu.Lock()
	l.findPause = min(max(2*l.findPause, findSoonAfter), findEvery)
	l.findAt = time.Now().Add(l.findPause)
	l.mu.Unlock()
	l.noteFound(l.track(ctx, &nodev1.FindLayerRequest{Holder: l.asHolder(), IsFetching: true}))
}

func (l *layer) noteFound(resp *nodev1.FindLayerResponse) *nodev1.FindLayerResponse {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(resp.GetHolders()) > 0 {
		l.holders, l.relays = resp.Holders, resp.Relays
	}
	return resp
}

func (l *layer) asHolder() *nodev1.LayerHolder {
	return &nodev1.LayerHolder{Worker: l.cache.Self, HasAll: l.missing.Load() == 0}
}

func (l *layer) announce() {
	l.track(l.ctx, &nodev1.FindLayerRequest{Holder: l.asHolder()})
}

// sources lists whom to ask for the part that has an offset, in order: a relay, workers that may have it, and collectors.
// In a launch, a worker that has only some of the layer is unlikely to have what its relays lack, so it comes last.
func (l *layer) sources(offset int64, mode readMode) (sources []source) {
	c, image := l.cache, l.image.Load()
	l.mu.Lock()
	holders, relays, hasIndex := l.holders, l.relays, l.chunks != nil
	if hasIndex && time.Now().After(l.findAt) {
		l.findAt = time.Now().Add(findEvery)
		go l.findOthers(l.ctx)
	}
	l.mu.Unlock()
	isUsable := func(p *nodev1.Peer) bool { return !c.failures.Has(p.Address) && !l.lacking.Has(p.Address) }
	if relay := images.NextRelay(c.Self, relays, l.name, offset); relay != nil && hasIndex {
		if !isUsable(relay) {
			relay = images.NextRelay(c.Self, slices.DeleteFunc(slices.Clone(relays), func(p *nodev1.Peer) bool { return !isUsable(p) }), l.name, offset)
		}
		if relay != nil {
			sources = append(sources, source{relay, relayKind, optional})
		}
	}
	var first, last []*nodev1.Peer
	for _, holder := range holders {
		if holder.HasAll || len(relays) == 0 {
			first = append(first, holder.Worker)
		} else {
			last = append(last, holder.Worker)
		}
	}
	if l.name.MadeHere && image.GetMaker() != nil {
		first = joined(first, []*nodev1.Peer{image.Maker})
	}
	addWorkers := func(workers []*nodev1.Peer) {
		for _, worker := range workers {
			if worker.Address != c.Self.Address {
				sources = append(sources, source{worker, workerKind, needed})
			}
		}
	}
	addWorkers(first)
	for _, collector := range l.collectorsAt(offset) {
		sources = append(sources, source{collector, collectorKind, mode})
	}
	addWorkers(last)
	slices.SortStableFunc(sources, func(a, b source) int {
		return cmp.Or(c.failures.Compare(a.Address, b.Address), l.lacking.Compare(a.Address, b.Address))
	})
	return sources
}

// collectorsAt begins with the span's home, in the cell that pulled the layer or stores it.
func (l *layer) collectorsAt(offset int64) []*nodev1.Peer {
	c, image := l.cache, l.image.Load()
	cell := image.GetCell()
	if !l.name.MadeHere && image.GetPuller() != nil {
		cell = image.Puller.Cell
	}
	live := peersIn(cell, c.Collectors())
	if cell != c.Self.Cell {
		live = c.collectorsIn(cell, image)
	}
	return joined(joined(images.Homes(live, l.name, offset, len(live)), c.collectorsOf(image)), c.ranked(c.Self.Address, spareCollectors))
}

// read returns what the first source that has them gives for some calls, joined. It goes round again only while one is busy.
func (l *layer) read(ctx context.Context, calls [][]*nodev1.ByteRange, mode readMode, isRight func([]byte) bool) ([]byte, error) {
	readChecked := func(s source) ([]byte, error) {
		data, err := l.readFrom(ctx, s, calls)
		if err == nil && !isRight(data) {
			return nil, images.ErrDamaged
		}
		return data, err
	}
	for pauses, isFirst := fetchPauses, true; ; isFirst = false {
		failure, busy, storeIsWrong := errors.New("it has no source"), false, false
		// Collectors would look for a pending layer in the store, which may be slow or hung. Its maker has room again within milliseconds.
		awaitsMaker := false
		for _, s := range l.sources(int64(calls[0][0].Offset), mode) {
			if awaitsMaker && s.kind == collectorKind {
				continue
			}
			data, err := readChecked(s)
			if err == images.ErrDamaged && s.kind == collectorKind { // it may have cached what the store has since had mended
				data, err = readChecked(source{s.Peer, s.kind, nodev1.ReadLayerRequest_from_store})
			}
			if err == nil && l.mayBeOnlyHere() {
				l.lostReports.Store(0)
			}
			switch {
			case err == nil || ctx.Err() != nil:
				l.noteSent(s)
				return data, err
			case codeOf(err) == apiv1.Error_refused:
				busy = true
				awaitsMaker = awaitsMaker || l.mayBeOnlyHere() && s.Address == l.image.Load().GetMaker().GetAddress()
			case codeOf(err) == apiv1.Error_not_found || err == images.ErrDamaged:
				storeIsWrong = storeIsWrong || s.kind == collectorKind
				l.noteLacking(s)
			case s.kind == relayKind: // which may only have waited for another
				l.lacking.Note(s.Address, avoidSlowRelayFor)
			default:
				busy = busy || !l.cache.failures.Has(s.Address) && isFirst // it has yet to be given the longer time
				l.cache.failures.Note(s.Address, avoidFailedFor)
			}
			failure = err
		}
		if storeIsWrong {
			go l.reportDamage(calls[0])
		}
		if !busy || mode == optional || !pauses.Wait(ctx) {
			return nil, failure
		}
	}
}

func (l *layer) noteSent(s source) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.lacked, s.Address)
}

// noteLacking goes on asking a worker that has lacked only a few reads in a row, since it may well have the next.
func (l *layer) noteLacking(s source) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lacked[s.Address]++; s.kind != workerKind || l.lacked[s.Address] == maxLackedReads {
		delete(l.lacked, s.Address)
		l.lacking.Note(s.Address, avoidLackingFor)
	}
}

func (l *layer) readFrom(ctx context.Context, s source, calls [][]*nodev1.ByteRange) ([]byte, error) {
	if len(calls) == 1 {
		return l.call(ctx, s, calls[0])
	}
	parts := make([][]byte, len(calls))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fetchesAtOnce)
	for i, ranges := range calls {
		group.Go(func() (err error) {
			parts[i], err = l.call(ctx, s, ranges)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(parts...), nil
}

func (l *layer) call(ctx context.Context, s source, ranges []*nodev1.ByteRange) ([]byte, error) {
	req := &nodev1.ReadLayerRequest{Layer: l.name, Ranges: ranges, Mode: s.mode}
	bytes, err := images.CheckRead(req)
	if err != nil {
		return nil, err
	}
	read, timeout := l.cache.Collector(s.Peer).ReadLayer, readTimeout
	if s.kind != collectorKind {
		read = l.cache.Worker(s.Peer).ReadLayer
	}
	if s.kind == relayKind {
		timeout = relayTimeout
	} else if l.cache.failures.Has(s.Address) && (s.kind == collectorKind || l.mayBeOnlyHere()) {
		timeout = collectorTimeout + time.Duration(bytes)*time.Second/slowLinkBytesPerS
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	resp, err := read(ctx, req)
	fetchedBytesMetric.Add(float64(len(resp.GetData())))
	if err == nil && len(resp.Data) != bytes {
		return nil, images.ErrDamaged
	}
	return resp.GetData(), err
}

// mayBeOnlyHere is true of a layer that a worker made, until the store is known to have it.
func (l *layer) mayBeOnlyHere() bool { return l.name.MadeHere && !l.isStored.Load() }

// isInStore has little patience for a small layer, which is fetched whole sooner than every collector gives up on a hung store.
func (l *layer) isInStore(ctx context.Context) bool {
	if l.name.ChunkBytes <= maxWarmedBytes {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, findTimeout)
		defer cancel()
	}
	_ = l.askStore(ctx) // without an answer it may not be
	return l.isStored.Load()
}

// askStore sets isStored if the store has the layer. It fails unless the store has answered.
func (l *layer) askStore(ctx context.Context) error {
	end := &nodev1.ReadLayerRequest{
		Layer: l.name, Ranges: []*nodev1.ByteRange{{Offset: uint64(images.FileBytes(l.name)) - 1, Bytes: 1}}, Mode: nodev1.ReadLayerRequest_from_store,
	}
	return l.cache.callAny(ctx, l.cache.collectorsOf(l.image.Load()), findTimeout, func(ctx context.Context, collector nodev1.CollectorClient) error {
		_, err := collector.ReadLayer(ctx, end)
		if err == nil {
			l.isStored.Store(true)
		} else if codeOf(err) == apiv1.Error_not_found {
			return nil
		}
		return err
	})
}

// reportDamage asks one collector after another, since only one that knows a name of the layer can have it converted again.
func (l *layer) reportDamage(ranges []*nodev1.ByteRange) {
	if !l.reporting.TryLock() {
		return
	}
	defer l.reporting.Unlock()
	defer ctxtime.Sleep(l.ctx, reportEvery)
	if l.mayBeOnlyHere() && l.askStore(l.cache.ctx) != nil {
		return
	}
	if l.mayBeOnlyHere() { // and no worker has sent that part
		l.lostReports.Add(1)
		return
	}
	c, image, isLost := l.cache, l.image.Load(), true
	req := &nodev1.UseImageRequest{Failed: &nodev1.ReadLayerRequest{Layer: l.name, Ranges: ranges}}
	for _, cell := range cellsOf(image) { // it is lost only if no store has it
		collectors, isLostInCell := c.collectorsIn(cell, image), false
		if image.GetPuller() != nil && !l.name.MadeHere {
			collectors = joined(collectors, []*nodev1.Peer{image.Puller})
		}
		for _, collector := range collectors {
			ctx, cancel := context.WithTimeout(c.ctx, collectorTimeout)
			_, err := c.Collector(collector).UseImage(ctx, req)
			cancel()
			if err == nil {
				l.lostReports.Store(0)
				return
			}
			isLostInCell = isLostInCell || collector.Cell == cell && codeOf(err) == apiv1.Error_lost
		}
		isLost = isLost && isLostInCell
	}
	if isLost {
		l.lostReports.Add(1)
	}
}
