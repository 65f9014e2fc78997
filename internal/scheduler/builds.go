package scheduler

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"github.com/swarmbox/swarmbox/internal/build"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/tenants"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Build implements the API. The builder is a client of the cluster, which runs here so that no other language needs one.
func (s *Scheduler) Build(req *apiv1.BuildRequest, out apiv1.Swarmbox_BuildServer) error {
	if err := cmp.Or(s.cfg.PermitNetwork.Permit(req.AllowNetwork), sandbox.CheckIsolation(req.Isolation)); err != nil {
		return err
	}
	return build.Run(out.Context(), buildCluster{s}, req, out.Send)
}

// UploadBuildPiece implements the API.
func (s *Scheduler) UploadBuildPiece(ctx context.Context, req *apiv1.UploadBuildPieceRequest) (*apiv1.Empty, error) {
	return &apiv1.Empty{}, s.images.CallAny(ctx, req.Name, func(ctx context.Context, collector nodev1.CollectorClient) error {
		_, err := collector.StorePiece(ctx, &nodev1.StorePieceRequest{Tenant: sandbox.TenantOf(req.Run), Name: req.Name, Data: req.Data})
		return err
	})
}

func (s *Scheduler) findBuilt(ctx context.Context, root string) (*nodev1.FoundSnapshot, error) {
	resp, err := buildCluster{s}.Step(ctx, &nodev1.BuildStepRequest{Root: root, IsNamed: true})
	switch {
	case err != nil:
		return nil, err
	case resp.Image != nil:
		return &nodev1.FoundSnapshot{State: apiv1.Snapshot_stored, Image: resp.Image}, nil
	case resp.UnderWay:
		return nil, sandbox.Unavailable("the image is still being built")
	case resp.Lost:
		return &nodev1.FoundSnapshot{Error: sandbox.Lost("the store has lost a layer of the built image, so build it again")}, nil
	}
	return &nodev1.FoundSnapshot{Error: sandbox.NotFound("no such image has been built, or it was removed, or it went unused for 7 days")}, nil
}

func (s *Scheduler) prepareBuilt(ctx context.Context, name string) (*apiv1.Image, error) {
	found, err := s.findBuilt(ctx, sandbox.BuiltRoot(tenants.Of(ctx), name))
	switch {
	case err != nil:
		return nil, err
	case found.Error != nil:
		return nil, found.Error
	}
	return &apiv1.Image{Name: name, Ready: true, Digest: found.Image.Digest, Config: found.Image.Config}, nil
}

func (s *Scheduler) removeBuilt(ctx context.Context, req *apiv1.RemoveImageRequest) error {
	root := sandbox.BuiltRoot(tenants.Of(ctx), req.Image)
	_, err := buildCluster{s}.Step(ctx, &nodev1.BuildStepRequest{Root: root, Replace: true, Key: req.Key, BeganUs: req.BeganUs})
	s.noteSnapshot(root, &nodev1.FoundSnapshot{}, err)
	return err
}

// buildCluster adds what a build needs beside the API.
type buildCluster struct{ *Scheduler }

func (c buildCluster) DefaultNetwork() []string {
	if len(c.cfg.BuildNetwork) > 0 {
		return c.cfg.BuildNetwork.Texts()
	}
	return c.cfg.PermitNetwork.OnlyPublic().Texts() // a Dockerfile is often somebody else's
}

func (c buildCluster) KeyForSecrets() []byte {
	key := []byte("the secrets of builds: ")
	if node := c.cfg.Network.Node; node != nil {
		key = append(key, node.TagSecret...)
	}
	return key
}

func (c buildCluster) RunCommand(ctx context.Context, req *apiv1.ExecRequest, emit func(*apiv1.ExecEvent) error) error {
	return c.exec(ctx, req, emit)
}

func (c buildCluster) FollowCommand(ctx context.Context, req *apiv1.AttachExecRequest, emit func(*apiv1.ExecEvent) error) error {
	return relay(ctx, c.Scheduler, nodev1.WorkerClient.AttachExec, req, emit)
}

func (c buildCluster) FindImage(ctx context.Context, tenant, name string, auth *apiv1.RegistryAuth, began time.Time) (_ *nodev1.Image, _ *apiv1.Image, err error) {
	var found *nodev1.FoundSnapshot
	switch {
	case sandbox.IsBuilt(name):
		found, err = c.findBuilt(ctx, sandbox.BuiltRoot(tenant, name))
	case sandbox.IsSnapshot(name):
		if found, err = c.findOwnSnapshot(ctx, name); found.GetState() == apiv1.Snapshot_stored {
			found, err = c.confirm(ctx, name, found)
		}
	default:
		tenants.ScopeAuth(tenant, &auth)
		return c.images.Find(ctx, name, auth, began)
	}
	if why := cmp.Or(apiv1.ErrorOf(err), whyUnusable(name, found)); why != nil {
		return nil, nil, why
	}
	if found.State != apiv1.Snapshot_stored {
		return nil, &apiv1.Image{Name: name, Step: "being stored"}, nil
	}
	return found.Image, nil, nil
}

func (c buildCluster) Step(ctx context.Context, req *nodev1.BuildStepRequest) (resp *nodev1.BuildStepResponse, err error) {
	askedAt := time.Now()
	if req.Replace && req.Key == "" {
		req.Key = rand.Text()
	}
	if req.IsNamed && req.Parent == nil {
		resp, err = c.images.FindBuilt(ctx, req)
	} else {
		err = c.images.CallAny(ctx, req.Root, func(ctx context.Context, collector nodev1.CollectorClient) (err error) {
			resp, err = collector.BuildStep(ctx, req)
			return err
		})
	}
	if err == nil && req.Replace && (req.IsNamed || req.Parent == nil) {
		c.images.StampEveryCell(ctx)
	}
	if req.IsNamed && resp.GetImage() != nil { // which saves the next create a look-up
		c.snapshots.note(req.Root, askedAt, &nodev1.FoundSnapshot{State: apiv1.Snapshot_stored, Image: resp.Image}, nil)
	}
	return resp, err
}
