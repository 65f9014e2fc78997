package worker

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/images/cache"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/snapshots"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func (w *worker) openImages(peers *rpc.Peers) (*cache.Cache, error) {
	if err := w.runtime.CheckImages(); err != nil {
		w.cfg.Logger.Info("this worker cannot run images", "because", err)
	}
	dial := func(p *nodev1.Peer) grpc.ClientConnInterface {
		return peers.Conn(rpc.Target{Address: p.Address, Cell: p.Cell})
	}
	if from := w.cfg.ImagesFrom; from != "" {
		if err := cache.Share(filepath.Join(from, "images"), filepath.Join(w.cfg.Dir, "images")); err != nil {
			w.cfg.Logger.Warn("it will fetch again the images of the worker that it replaces", "because", err)
		}
	}
	images, err := cache.Open(cache.Config{
		Dir: filepath.Join(w.cfg.Dir, "images"), MaxBytes: cmp.Or(w.cfg.ImageCacheBytes, cache.DefaultMaxBytes),
		Mount: w.runtime.MountImage, Logger: w.cfg.Logger,
		Self:       &nodev1.Peer{Cell: uint32(w.cfg.Cell), Address: w.info.Address},
		Collectors: func() []string { return *w.collectors.Load() },
		Collector:  func(p *nodev1.Peer) nodev1.CollectorClient { return nodev1.NewCollectorClient(dial(p)) },
		Worker:     func(p *nodev1.Peer) nodev1.WorkerClient { return nodev1.NewWorkerClient(dial(p)) },
	})
	if err == nil {
		w.runtime.ShareDisk(images.Disk)
	}
	return images, err
}

// useImage keeps a box's images mounted until the box is released, or says why it cannot. It is called with mu held.
func (w *worker) useImage(b *box) (err error) {
	specs, images := []*sandbox.Spec{b.spec}, []*nodev1.Image{b.image}
	if b.plan != nil {
		specs, images = b.plan.Specs, b.plan.Images
	} else if b.image != nil {
		if share := w.current.snapshots.ShareFor(b.spec, b.image); share != nil {
			b.snapshots.RunsIn(share)
			images[0] = share.Base()
		}
	}
	for i, image := range images { // past any that it lacks, so that they are all fetched at once
		if image == nil {
			err = fmt.Errorf("it was not told what %s stands for", specs[i].Image)
		} else if why := snapshots.NotPacked(specs[i], image); why != nil {
			err = cmp.Or(err, why)
		} else if user, why := w.images.Use(specs[i], image); why != nil {
			err = cmp.Or(err, why)
		} else {
			b.imageUsers = append(b.imageUsers, user)
		}
	}
	stop := context.AfterFunc(w.current.ctx, b.endImages) // at the fence
	b.releaseImage = func() {
		stop()
		b.snapshots.Share().Release()
		for _, user := range b.imageUsers {
			user.Release()
		}
	}
	if err != nil {
		b.releaseImage()
	}
	return err
}

func (b *box) endImages() {
	for _, user := range b.imageUsers {
		user.End()
	}
}

func (w *worker) ReadLayer(ctx context.Context, req *nodev1.ReadLayerRequest) (*nodev1.ReadLayerResponse, error) {
	return w.images.ReadLayer(ctx, req)
}
