package scheduler

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"github.com/swarmbox/swarmbox/internal/images/names"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/dispatch"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func (s *Scheduler) newImageCache() *names.Cache {
	dial := func(cell uint32, address string) nodev1.CollectorClient {
		return nodev1.NewCollectorClient(s.peers.Conn(rpc.Target{Address: address, Cell: cell}))
	}
	return names.New(names.Fleet{Cells: s.directory.CellCount, Collectors: s.view.Collectors, IsAbsent: s.isAbsent, Dial: dial})
}

func (s *Scheduler) PrepareImage(ctx context.Context, req *apiv1.PrepareImageRequest) (*apiv1.Image, error) {
	if !(req.WaitS >= 0 && req.WaitS <= maxWaitS) {
		return nil, sandbox.BadRequest("wait_s must be between 0 and %d", maxWaitS)
	}
	if !(req.GetWaitedS() >= 0 && req.GetWaitedS() <= sandbox.MaxTimeout.Seconds()) {
		return nil, sandbox.BadRequest("waited_s must be between 0 and %.0f", sandbox.MaxTimeout.Seconds())
	}
	if err := sandbox.CheckImage(req.Image, req.RegistryAuth); err != nil {
		return nil, err
	}
	if sandbox.IsSnapshot(req.Image) {
		return s.prepareSnapshot(ctx, req)
	}
	if sandbox.IsBuilt(req.Image) {
		return s.prepareBuilt(ctx, req.Image)
	}
	return s.images.Prepare(ctx, req)
}

func (s *Scheduler) ListImages(ctx context.Context, req *apiv1.ListImagesRequest) (*apiv1.ListImagesResponse, error) {
	return s.images.List(ctx, req)
}

func (s *Scheduler) RemoveImage(ctx context.Context, req *apiv1.RemoveImageRequest) (*apiv1.Empty, error) {
	if req.Key == "" { // so this is its only attempt
		req.Key, req.BeganUs = rand.Text(), cmp.Or(req.BeganUs, time.Now().UnixMicro())
	}
	if err := sandbox.CheckImage(req.Image, req.RegistryAuth); err != nil {
		return nil, err
	}
	if err := sandbox.CheckKey(req.Key); err != nil {
		return nil, err
	}
	if sandbox.IsSnapshot(req.Image) {
		return &apiv1.Empty{}, s.removeSnapshot(ctx, req.Image)
	}
	if req.BeganUs <= 0 {
		return nil, sandbox.BadRequest("a removal that has a key needs began_us too, the time of the call in microseconds since 1970, or a late copy could undo a later pull or build")
	}
	if sandbox.IsBuilt(req.Image) {
		return &apiv1.Empty{}, s.removeBuilt(ctx, req)
	}
	return &apiv1.Empty{}, s.images.Remove(ctx, req)
}

// pinImages blocks the creates whose images cannot be had now. Their keys are still looked up, so that a
// retry finds its sandbox whatever has become of the image.
func (s *Scheduler) pinImages(ctx context.Context, creates []*dispatch.Create) {
	creates, passOn := standIns(creates)
	defer passOn()
	defer s.pinSnapshots(ctx, creates)()
	var named []*dispatch.Create
	var specs []*sandbox.Spec
	for _, c := range creates {
		if c.Spec.Image != "" && !isMadeHere(c.Spec.Image) {
			named, specs = append(named, c), append(specs, c.Spec)
		}
	}
	if len(named) == 0 {
		return
	}
	for i, err := range s.images.Pin(ctx, specs) {
		named[i].Blocked = err
	}
}
