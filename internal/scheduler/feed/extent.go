package feed

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/collector/segment"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// collectorPatience is how long a read waits for one collector before it also asks the next.
	collectorPatience = time.Second
	fetchTimeout      = 8 * time.Second
)

// Result reads the one result that an extent holds.
func (r *Reader) Result(ctx context.Context, cell uint32, extent *nodev1.Extent) (*apiv1.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	results, err := r.fetch(ctx, cell, extent)
	if err != nil {
		return nil, err
	}
	if len(results) != 1 {
		return nil, sandbox.Unavailable("the ledger's index points at %d results instead of one", len(results))
	}
	return results[0], nil
}

type fetched struct {
	results []*apiv1.Result
	err     error
}

// startFetch is fetch in the background. An entry of nothing but losses has no extent.
func (r *Reader) startFetch(ctx context.Context, cell uint32, extent *nodev1.Extent) <-chan fetched {
	done := make(chan fetched, 1)
	if extent == nil {
		close(done)
		return done
	}
	go func() {
		results, err := r.fetch(ctx, cell, extent)
		done <- fetched{results, err}
	}()
	return done
}

// fetch reads an extent through whichever of the cell's collectors first returns it intact.
func (r *Reader) fetch(ctx context.Context, cell uint32, extent *nodev1.Extent) ([]*apiv1.Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addresses := inOrder(extent.GetCollector(), r.collectors(cell))
	replies := make(chan fetched, len(addresses))
	var err error
	for asked, failed := 0, 0; failed < len(addresses); {
		var impatient <-chan time.Time
		if asked < len(addresses) {
			go func(address string) {
				results, err := r.fetchFrom(ctx, address, extent)
				replies <- fetched{results, err}
			}(addresses[asked])
			asked, impatient = asked+1, time.After(collectorPatience)
		}
		select {
		case got := <-replies:
			if got.err == nil {
				return got.results, nil
			}
			if failed++; err == nil || errors.Is(got.err, segment.ErrDamaged) {
				err = got.err
			}
		case <-impatient:
		}
	}
	return nil, sandbox.Unavailable("cannot read the results in %s of cell %d: %s",
		segment.Name(extent.GetSegment()), cell, apiv1.ErrorOf(err).Message)
}

// inOrder puts the writer first, since it may have the extent in memory, or last if it has gone.
func inOrder(writer string, live []string) []string {
	others := slices.DeleteFunc(slices.Clone(live), func(address string) bool { return address == writer })
	if len(others) == len(live) {
		return append(others, writer)
	}
	return append([]string{writer}, others...)
}

func (r *Reader) fetchFrom(ctx context.Context, address string, extent *nodev1.Extent) ([]*apiv1.Result, error) {
	resp, err := nodev1.NewCollectorClient(r.peers.Conn(address)).Read(ctx, extent)
	if err != nil {
		return nil, err
	}
	if len(resp.Data) != int(extent.GetLength()) {
		return nil, segment.ErrDamaged
	}
	return segment.Results(resp.Data)
}
