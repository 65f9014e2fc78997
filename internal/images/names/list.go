package names

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A collector has storeTimeout for a call. The last that is asked has longer, since it may be the store that is slow.
const storeTimeout, lastStoreTimeout = 15 * time.Second, 45 * time.Second

// readPatience is how long a read waits for one collector before it also asks another.
const readPatience = 250 * time.Millisecond

// List returns a page of the names that the store has.
func (c *Cache) List(ctx context.Context, req *apiv1.ListImagesRequest) (page *apiv1.ListImagesResponse, err error) {
	err = c.CallAny(ctx, "", func(ctx context.Context, collector nodev1.CollectorClient) (err error) {
		page, err = collector.ListImages(ctx, req)
		return err
	})
	return page, err
}

// Remove has this scheduler, the name's collector and the store forget a name, as it was pulled with each choice of credentials.
func (c *Cache) Remove(ctx context.Context, req *apiv1.RemoveImageRequest) error {
	isNotFound := func(err error) bool { return apiv1.ErrorOf(err).GetCode() == apiv1.Error_not_found }
	choices := allChoices(req.RegistryAuth)
	first := c.removeWith(ctx, req, choices[0])
	if !choices.hasSecond() || first != nil && !isNotFound(first) {
		return first
	}
	if second := c.removeWith(ctx, req, choices[1]); !isNotFound(second) {
		return second
	}
	return first
}

func (c *Cache) removeWith(ctx context.Context, req *apiv1.RemoveImageRequest, auth *apiv1.RegistryAuth) error {
	req = &apiv1.RemoveImageRequest{Image: canonical(req.Image), RegistryAuth: auth, Key: req.Key, BeganUs: req.BeganUs}
	c.mu.Lock()
	delete(c.names, sandbox.ImageKeyOf(req.Image, req.RegistryAuth))
	c.mu.Unlock()
	return c.CallAny(ctx, req.Image, func(ctx context.Context, collector nodev1.CollectorClient) error {
		_, err := collector.RemoveImage(ctx, req)
		return err
	})
}

// CallAny tries the collectors that a name picks, in turn.
func (c *Cache) CallAny(ctx context.Context, image string, call func(context.Context, nodev1.CollectorClient) error) (err error) {
	err = sandbox.Unavailable("no collector is known")
	peers, timeout := c.choose(c.collectors(), image), storeTimeout
	for i, peer := range peers {
		if i == len(peers)-1 {
			timeout = lastStoreTimeout
		}
		callCtx, cancel := context.WithTimeout(ctx, timeout)
		err = call(callCtx, c.fleet.Dial(peer.Cell, peer.Address))
		cancel()
		if err == nil || !apiv1.ErrorOf(err).Retryable || ctx.Err() != nil {
			break
		}
		c.failures.Note(peer.Address, avoidFor)
	}
	return err
}

// FindBuilt takes a request that only looks. Creates by tag wait for it, so it does not wait out a silent collector.
func (c *Cache) FindBuilt(ctx context.Context, req *nodev1.BuildStepRequest) (*nodev1.BuildStepResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return Hedge(ctx, c, c.choose(c.collectors(), req.Root), readPatience, nodev1.CollectorClient.BuildStep, req)
}

// StampEveryCell follows a change to a built image, for which any cell answers. A cell that is down goes without.
func (c *Cache) StampEveryCell(ctx context.Context) {
	if c.fleet.Cells() == 1 { // the change has stamped it
		return
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for cell := range uint32(c.fleet.Cells()) {
		peers := c.Collectors(func(other uint32) bool { return other == cell })
		calls.Go(func() { _, _ = Hedge(ctx, c, peers, readPatience, nodev1.CollectorClient.StampImages, &apiv1.Empty{}) })
	}
	calls.Wait()
}

// Hedge returns the first answer of some collectors. It asks one more whenever one has failed, or has been silent for some time.
func Hedge[Req, Resp any](ctx context.Context, c *Cache, peers []*nodev1.Peer, patience time.Duration,
	method func(nodev1.CollectorClient, context.Context, Req, ...grpc.CallOption) (*Resp, error), req Req,
) (*Resp, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, failures := make(chan *Resp, len(peers)), make(chan error, len(peers))
	var err error = sandbox.Unavailable("no collector is known")
	isOwn := false
	for waiting := 0; waiting+len(peers) > 0; {
		if len(peers) > 0 {
			peer := peers[0]
			peers, waiting = peers[1:], waiting+1
			go func() {
				resp, err := method(c.fleet.Dial(peer.Cell, peer.Address), ctx, req)
				if err == nil {
					answers <- resp
					return
				}
				if ctx.Err() != context.Canceled && apiv1.ErrorOf(err).Retryable {
					c.failures.Note(peer.Address, avoidFor)
				}
				failures <- err
			}()
		}
		select {
		case resp := <-answers:
			return resp, nil
		case failure := <-failures:
			waiting--
			// Only a collector's own error has details, and it says more than a failure to reach another.
			if hasDetails := len(status.Convert(failure).Details()) > 0; hasDetails || !isOwn {
				err, isOwn = failure, hasDetails
			}
		case <-time.After(patience):
		}
	}
	return nil, err
}
