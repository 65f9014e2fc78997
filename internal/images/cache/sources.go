package cache

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/images"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// How long a call may take before the next source is tried. A read from a last resort also gets the time of its bytes on a slow link.
	findTimeout, readTimeout, collectorTimeout = time.Second, 2 * time.Second, 5 * time.Second
	slowLinkBytesPerS                          = 32 << 10
	// A source that has failed is tried last for so long, and one that lacked a part of a layer is for that layer.
	avoidFailedFor, avoidLackingFor = 30 * time.Second, 2 * time.Second
	// A worker reads through ownCollectors of the cluster's, which bounds its connections. A layer has trackers of them.
	ownCollectors, trackers = 4, 2
	// findEvery is how often a layer that is being fetched looks for holders, and reportEvery how often it reports damage.
	findEvery, reportEvery = 2 * time.Second, 2 * time.Second
)

var fetchedBytesMetric = promauto.NewCounter(prometheus.CounterOpts{
	Name: "swarmbox_image_fetched_bytes_total", Help: "Bytes of images that a worker has received from other workers or the store, as sent.",
})

type source struct {
	*nodev1.Peer
	isWorker bool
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
	resp := l.track(ctx, &nodev1.FindLayerRequest{})
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.foundAt = time.Now(); len(resp.GetHolders()) > 0 {
		l.holders = resp.Holders
	}
	return resp
}

func (l *layer) announce() {
	l.track(l.ctx, &nodev1.FindLayerRequest{Holder: &nodev1.LayerHolder{Worker: l.cache.Self, HasAll: l.missing.Load() == 0}})
}

func (l *layer) reportReads(mount uint64, chunks []uint32) {
	if l.fetched.Load() && l.missing.Load() > 0 { // or else it was small, or was here already
		l.track(l.ctx, &nodev1.FindLayerRequest{Reads: &nodev1.StartupReads{Mount: mount, Chunks: chunks}})
	}
}

// sources lists some workers that have lately had the layer, and then collectors.
func (l *layer) sources() (sources []source) {
	c, image := l.cache, l.image.Load()
	var workers []*nodev1.Peer
	l.mu.Lock()
	if time.Since(l.foundAt) > findEvery {
		l.foundAt = time.Now()
		go l.find(l.ctx)
	}
	for _, holder := range l.holders {
		workers = append(workers, holder.Worker)
	}
	l.mu.Unlock()
	if l.name.MadeHere && image.GetMaker() != nil {
		workers = joined(workers, []*nodev1.Peer{image.Maker})
	}
	for _, worker := range workers {
		if worker.Address != c.Self.Address {
			sources = append(sources, source{worker, true})
		}
	}
	own := c.ranked(c.Self.Address, ownCollectors)
	rand.Shuffle(len(own), func(i, j int) { own[i], own[j] = own[j], own[i] })
	for _, collector := range joined(own, c.collectorsOf(image)) {
		sources = append(sources, source{Peer: collector})
	}
	slices.SortStableFunc(sources, func(a, b source) int {
		return cmp.Or(c.failures.Compare(a.Address, b.Address), l.lacking.Compare(a.Address, b.Address))
	})
	return sources
}

// read returns what the first source that has them gives for some calls, joined. It goes round again only while one is busy.
func (l *layer) read(ctx context.Context, calls [][]*nodev1.ByteRange, isRight func([]byte) bool) ([]byte, error) {
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		failure, busy, storeIsWrong := errors.New("it has no source"), false, false
		for _, s := range l.sources() {
			data, err := l.readFrom(ctx, s, calls)
			if err == nil && !isRight(data) {
				err = images.ErrDamaged
			}
			if err == nil && l.mayBeOnlyHere() {
				l.lostReports.Store(0)
			}
			switch {
			case err == nil || ctx.Err() != nil:
				return data, err
			case codeOf(err) == apiv1.Error_refused:
				busy = true
			case codeOf(err) == apiv1.Error_not_found || err == images.ErrDamaged:
				storeIsWrong = storeIsWrong || !s.isWorker
				l.lacking.Note(s.Address, avoidLackingFor)
			default:
				busy = busy || !l.cache.failures.Has(s.Address) && pause == firstPause // it has yet to be given the longer time
				l.cache.failures.Note(s.Address, avoidFailedFor)
			}
			failure = err
		}
		if storeIsWrong {
			go l.reportDamage(calls[0])
		}
		if !busy || !ctxtime.Sleep(ctx, pause/2+rand.N(pause)) {
			return nil, failure
		}
	}
}

func (l *layer) readFrom(ctx context.Context, s source, calls [][]*nodev1.ByteRange) ([]byte, error) {
	parts := make([][]byte, len(calls))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(fetchesAtOnce)
	for i, ranges := range calls {
		group.Go(func() (err error) {
			parts[i], err = l.call(ctx, s, &nodev1.ReadLayerRequest{Layer: l.name, Ranges: ranges})
			return err
		})
	}
	if err := group.Wait(); err != nil || len(parts) == 1 {
		return parts[0], err
	}
	return slices.Concat(parts...), nil
}

func (l *layer) call(ctx context.Context, s source, req *nodev1.ReadLayerRequest) ([]byte, error) {
	bytes, err := images.CheckRead(req)
	if err != nil {
		return nil, err
	}
	read, timeout := l.cache.Collector(s.Peer).ReadLayer, readTimeout
	if s.isWorker {
		read = l.cache.Worker(s.Peer).ReadLayer
	}
	if l.cache.failures.Has(s.Address) && (!s.isWorker || l.mayBeOnlyHere()) {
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

func (l *layer) isInStore(ctx context.Context) bool {
	_ = l.askStore(ctx) // without an answer it may not be
	return l.isStored.Load()
}

// askStore sets isStored if the store has the layer. It fails unless the store has answered.
func (l *layer) askStore(ctx context.Context) error {
	end := &nodev1.ReadLayerRequest{Layer: l.name, Ranges: []*nodev1.ByteRange{{Offset: uint64(images.FileBytes(l.name)) - 1, Bytes: 1}}}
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
