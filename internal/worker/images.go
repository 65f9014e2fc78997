package worker

import (
	"cmp"
	"fmt"
	"path/filepath"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/images"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func (w *worker) openImages(peers *rpc.Peers) (*images.Cache, error) {
	if err := w.runtime.CheckImages(); err != nil {
		w.cfg.Logger.Info("this worker cannot run images", "because", err)
	}
	dial := func(p *nodev1.Peer) grpc.ClientConnInterface {
		return peers.Conn(rpc.Target{Address: p.Address, Cell: p.Cell})
	}
	return images.Open(images.Config{
		Dir: filepath.Join(w.cfg.Dir, "images"), MaxBytes: cmp.Or(w.cfg.ImageCacheBytes, images.DefaultMaxBytes),
		Mount: w.runtime.MountImage, Logger: w.cfg.Logger,
		Self:      &nodev1.Peer{Cell: uint32(w.cfg.Cell), Address: w.info.Address},
		Collector: func(p *nodev1.Peer) nodev1.CollectorClient { return nodev1.NewCollectorClient(dial(p)) },
		Worker:    func(p *nodev1.Peer) nodev1.WorkerClient { return nodev1.NewWorkerClient(dial(p)) },
	})
}

// A disk that could never hold the default quota is divided among the worker's slots, but into no fewer or more parts than these.
const minDiskShares, maxDiskShares = 2, 8

// sizeDisks tells schedulers what quotas the worker can take. If its whole disk is too small for the default, it returns
// how much of that disk a sandbox with the default counts as. It goes by the disk's size, so a disk that is merely full refuses.
func (w *worker) sizeDisks() (shareMiB int64) {
	largest := cmp.Or(w.cfg.ScratchMiB, w.runtime.DiskMiB())
	if largest < sandbox.MaxDiskMiB {
		w.info.LargestDiskMib = uint32(largest)
	}
	w.info.TinyDisk = w.info.Images && w.cfg.ScratchMiB == 0 && largest > 0 && largest < sandbox.DefaultDiskMiB
	if !w.info.TinyDisk {
		return 0
	}
	w.cfg.Logger.Warn("this worker's disk is too small for the default disk_mib, so sandboxes that name none can fill it and be lost. "+
		"It gets those only if no worker has a larger disk", "largest_disk_mib", largest)
	shares := min(max(w.cfg.Capacity.Slots, minDiskShares), maxDiskShares)
	return max(largest/shares, sandbox.MinDiskMiB)
}

// useImage keeps a box's image mounted until the box is released, or says why it cannot.
func (w *worker) useImage(b *box) (err error) {
	if err := w.runtime.CheckImages(); err != nil {
		return fmt.Errorf("it cannot run images: %w", err)
	}
	if b.image == nil {
		return fmt.Errorf("it was not told what %s stands for", b.spec.Image)
	}
	b.releaseImage, err = w.images.Use(b.spec.Image, b.image)
	return err
}

func (w *worker) ReadImage(req *nodev1.ReadImageRequest, stream grpc.ServerStreamingServer[nodev1.ReadResponse]) error {
	return w.images.Send(req, stream.Send)
}
