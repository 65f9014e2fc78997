package cache

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/images"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Each cell may have a store of its own, and collectors come back at new addresses. So an image is found by its cells, and the
// addresses that came with it are only a first guess. The worker's ledger lists its own cell's collectors, and those find the others.

// lookUpCellEvery is how often a worker asks where another cell's collectors are, while some fail.
const lookUpCellEvery = 2 * time.Second

// otherCells is where the collectors of other cells were last found.
type otherCells struct {
	mu        sync.Mutex
	addresses map[uint32][]string
	askedAt   map[uint32]time.Time
}

func peersIn(cell uint32, addresses []string) (peers []*nodev1.Peer) {
	for _, address := range addresses {
		peers = append(peers, &nodev1.Peer{Cell: cell, Address: address})
	}
	return peers
}

// cellsOf returns the cells whose stores have an image's layers between them.
func cellsOf(image *nodev1.Image) []uint32 {
	return append([]uint32{image.GetCell()}, image.GetSourceCells()...)
}

// SetMaker marks an image as having a last layer from this worker. Its earlier layers stay where they were until it is stored.
func (c *Cache) SetMaker(image *nodev1.Image) {
	image.SourceCells = slices.DeleteFunc(cellsOf(image), func(cell uint32) bool { return cell == c.Self.Cell })
	image.Maker, image.Cell, image.Collectors = c.Self, c.Self.Cell, c.Collectors()
}

func (c *Cache) cellCollectors() []*nodev1.Peer {
	all := peersIn(c.Self.Cell, c.Collectors())
	return images.Rank(all, c.Self.Address, len(all))
}

// collectorsIn returns those of one of an image's cells.
func (c *Cache) collectorsIn(cell uint32, image *nodev1.Image) []*nodev1.Peer {
	var named []*nodev1.Peer
	if cell == image.GetCell() {
		named = peersIn(cell, image.GetCollectors())
	} else if puller := image.GetPuller(); puller != nil && puller.Cell == cell {
		named = []*nodev1.Peer{puller}
	}
	if cell == c.Self.Cell {
		return joined(c.cellCollectors(), named)
	}
	others := &c.otherCells
	others.mu.Lock()
	defer others.mu.Unlock()
	known := joined(peersIn(cell, others.addresses[cell]), named)
	inDoubt := len(known) == 0 || slices.ContainsFunc(known, func(p *nodev1.Peer) bool { return c.failures.Has(p.Address) })
	if inDoubt && time.Since(others.askedAt[cell]) > lookUpCellEvery {
		if others.askedAt == nil {
			others.addresses, others.askedAt = map[uint32][]string{}, map[uint32]time.Time{}
		}
		others.askedAt[cell] = time.Now()
		go c.lookUpCell(cell)
	}
	return known
}

// lookUpCell ignores a failure, since whoever still needs the cell has it called again.
func (c *Cache) lookUpCell(cell uint32) {
	_ = c.callAny(c.ctx, c.cellCollectors(), collectorTimeout, func(ctx context.Context, collector nodev1.CollectorClient) error {
		found, err := collector.FindCollectors(ctx, &nodev1.CellCollectors{Cell: cell})
		if len(found.GetAddresses()) > 0 {
			c.otherCells.mu.Lock()
			defer c.otherCells.mu.Unlock()
			c.otherCells.addresses[cell] = found.Addresses
		}
		return err
	})
}

// collectorsOf returns those of all of an image's cells, and then of the worker's, which may share their store.
func (c *Cache) collectorsOf(image *nodev1.Image) (all []*nodev1.Peer) {
	for _, cell := range cellsOf(image) {
		all = joined(all, c.collectorsIn(cell, image))
	}
	return joined(all, c.cellCollectors())
}

// ranked returns nothing until a collector has named the others.
func (c *Cache) ranked(key string, few int) []*nodev1.Peer {
	if all := c.collectors.Load(); all != nil {
		return images.Rank(*all, key, few)
	}
	return nil
}

// joined has each collector once.
func joined(first, second []*nodev1.Peer) []*nodev1.Peer {
	for _, peer := range second {
		if !slices.ContainsFunc(first, func(other *nodev1.Peer) bool { return other.Address == peer.Address }) {
			first = append(first, peer)
		}
	}
	return first
}

// callAny tries collectors in turn, and those that have failed lately last.
func (c *Cache) callAny(ctx context.Context, collectors []*nodev1.Peer, timeout time.Duration, call func(context.Context, nodev1.CollectorClient) error) error {
	slices.SortStableFunc(collectors, func(a, b *nodev1.Peer) int { return c.failures.Compare(a.Address, b.Address) })
	err := errors.New("no collector is known")
	for _, collector := range collectors {
		callCtx, cancel := context.WithTimeout(ctx, timeout)
		err = call(callCtx, c.Collector(collector))
		cancel()
		if err == nil || ctx.Err() != nil || codeOf(err) == apiv1.Error_bad_request {
			break
		}
		c.failures.Note(collector.Address, avoidFailedFor)
	}
	return err
}

func codeOf(err error) apiv1.Error_Code { return apiv1.ErrorOf(err).GetCode() }

// useImage reports whether a collector has answered for each of the image's cells. Any other may share the store of one that is down.
func (c *Cache) useImage(ctx context.Context, image *nodev1.Image, req *nodev1.UseImageRequest) bool {
	timeout := collectorTimeout
	if req.File == nil { // it only asks for the collectors
		timeout = findTimeout
	}
	var errs []error
	for _, cell := range cellsOf(image) {
		collectors := joined(c.collectorsIn(cell, image), c.cellCollectors())
		errs = append(errs, c.callAny(ctx, collectors, timeout, func(ctx context.Context, collector nodev1.CollectorClient) error {
			resp, err := collector.UseImage(ctx, req)
			if len(resp.GetCollectors()) > 0 {
				c.collectors.Store(&resp.Collectors)
			}
			return err
		}))
	}
	return errors.Join(errs...) == nil
}
