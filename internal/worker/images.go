package worker

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/images/cache"
	"github.com/swarmbox/swarmbox/internal/rpc"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func (w *worker) openImages(peers *rpc.Peers) (*cache.Cache, error) {
	if err := w.runtime.CheckImages(); err != nil {
		w.cfg.Logger.Info("this worker cannot run images", "because", err)
	}
	dial := func(p *nodev1.Peer) grpc.ClientConnInterface {
		return peers.Conn(rpc.Target{Address: p.Address, Cell: p.Cell})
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

// useImage keeps a box's image mounted until the box is released, or says why it cannot. It is called with mu held.
func (w *worker) useImage(b *box) (err error) {
	if b.image == nil {
		return fmt.Errorf("it was not told what %s stands for", b.spec.Image)
	}
	if b.imageUser, err = w.images.Use(b.spec, b.image); err == nil {
		stop := context.AfterFunc(w.current.ctx, b.imageUser.End) // at the fence
		b.releaseImage = func() { stop(); b.imageUser.Release() }
	}
	return err
}

func (w *worker) ReadLayer(_ context.Context, req *nodev1.ReadLayerRequest) (*nodev1.ReadLayerResponse, error) {
	return w.images.ReadLayer(req)
}
