package tenants

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Scope confines each call to its caller. Runs and images get their tenant on the way in, and lose it on the way out.
// IDs are left to next, which must show a sandbox or a snapshot only to the tenant in the call's context.
//
// A call that has no method here is refused, so a new one cannot reach another tenant by oversight.
func Scope(next apiv1.SwarmboxServer) apiv1.SwarmboxServer { return scoped{next: next} }

type scoped struct {
	apiv1.UnimplementedSwarmboxServer
	next apiv1.SwarmboxServer
}

func scopeRun(ctx context.Context, run *string) { *run = sandbox.Scoped(Of(ctx), *run) }

func unscopeRun(run *string) { _, *run = sandbox.Unscoped(*run) }

// ScopeAuth makes an image's name the tenant's own, as credentials do.
func ScopeAuth(tenant string, auth **apiv1.RegistryAuth) {
	if *auth != nil || tenant != "" {
		*auth = &apiv1.RegistryAuth{Username: (*auth).GetUsername(), Password: (*auth).GetPassword(), IfNeeded: (*auth).GetIfNeeded(), Tenant: tenant}
	}
}

func scopeCreates(ctx context.Context, creates ...*apiv1.CreateRequest) {
	tenant := Of(ctx)
	for _, c := range creates {
		c.Run = sandbox.Scoped(tenant, cmp.Or(c.Run, sandbox.DefaultRun))
		if c.Image != "" && c.Group == nil {
			ScopeAuth(tenant, &c.RegistryAuth)
		}
		for _, service := range c.Group.GetServices() {
			if service != nil {
				ScopeAuth(tenant, &service.RegistryAuth)
			}
		}
	}
}

func unscopeSandbox(sb *apiv1.Sandbox, err error) (*apiv1.Sandbox, error) {
	if sb != nil {
		unscopeRun(&sb.Run)
	}
	return sb, err
}

func unscopeAnswers(answers []*apiv1.Answer) {
	for _, answer := range answers {
		if answer.Sandbox != nil {
			unscopeRun(&answer.Sandbox.Run)
		}
	}
}

func unscopePage(page *apiv1.ReadFeedResponse) {
	for _, result := range page.GetResults() {
		unscopeRun(&result.Run)
	}
}

func unscopeSnapshot(snapshot *apiv1.Snapshot, err error) (*apiv1.Snapshot, error) {
	if fork := snapshot.GetFork(); fork != nil {
		unscopeRun(&fork.Run)
	}
	return snapshot, err
}

// An unscopingStream changes each message before it is sent.
type unscopingStream[M any] struct {
	grpc.ServerStreamingServer[M]
	unscope func(*M)
}

func (s unscopingStream[M]) Send(message *M) error {
	s.unscope(message)
	return s.ServerStreamingServer.Send(message)
}

func (s scoped) Create(ctx context.Context, req *apiv1.CreateRequest) (*apiv1.Sandbox, error) {
	scopeCreates(ctx, req)
	return unscopeSandbox(s.next.Create(ctx, req))
}

func (s scoped) CreateBatch(ctx context.Context, req *apiv1.CreateBatchRequest) (*apiv1.Answers, error) {
	scopeCreates(ctx, req.Requests...)
	answers, err := s.next.CreateBatch(ctx, req)
	unscopeAnswers(answers.GetAnswers())
	return answers, err
}

func (s scoped) CreateStream(req *apiv1.CreateBatchRequest, out apiv1.Swarmbox_CreateStreamServer) error {
	scopeCreates(out.Context(), req.Requests...)
	return s.next.CreateStream(req, unscopingStream[apiv1.SomeAnswers]{out, func(some *apiv1.SomeAnswers) { unscopeAnswers(some.Answers) }})
}

func (s scoped) Get(ctx context.Context, req *apiv1.SandboxRequest) (*apiv1.Sandbox, error) {
	return unscopeSandbox(s.next.Get(ctx, req))
}

func (s scoped) GetBatch(ctx context.Context, req *apiv1.GetBatchRequest) (*apiv1.Answers, error) {
	answers, err := s.next.GetBatch(ctx, req)
	unscopeAnswers(answers.GetAnswers())
	if tenant := Of(ctx); tenant != "" && answers.GetTagSecret() != nil {
		own := hmac.New(sha256.New, answers.TagSecret)
		own.Write([]byte("tenant " + tenant))
		answers.TagSecret = own.Sum(nil)
	}
	return answers, err
}

func (s scoped) Wait(ctx context.Context, req *apiv1.WaitRequest) (*apiv1.Sandbox, error) {
	return unscopeSandbox(s.next.Wait(ctx, req))
}

func (s scoped) Kill(ctx context.Context, req *apiv1.SandboxRequest) (*apiv1.Sandbox, error) {
	return unscopeSandbox(s.next.Kill(ctx, req))
}

func (s scoped) GetResult(ctx context.Context, req *apiv1.WaitRequest) (*apiv1.Result, error) {
	result, err := s.next.GetResult(ctx, req)
	if result != nil {
		unscopeRun(&result.Run)
	}
	return result, err
}

func (s scoped) CreateSnapshot(ctx context.Context, req *apiv1.CreateSnapshotRequest) (*apiv1.Snapshot, error) {
	return unscopeSnapshot(s.next.CreateSnapshot(ctx, req))
}

func (s scoped) GetSnapshot(ctx context.Context, req *apiv1.GetSnapshotRequest) (*apiv1.Snapshot, error) {
	return unscopeSnapshot(s.next.GetSnapshot(ctx, req))
}

func (s scoped) ListSnapshots(ctx context.Context, req *apiv1.ListSnapshotsRequest) (*apiv1.ListSnapshotsResponse, error) {
	return s.next.ListSnapshots(ctx, req)
}

func (s scoped) Build(req *apiv1.BuildRequest, out apiv1.Swarmbox_BuildServer) error {
	req.Run = sandbox.Scoped(Of(out.Context()), cmp.Or(req.Run, sandbox.BuildRun))
	return s.next.Build(req, out)
}

func (s scoped) UploadBuildPiece(ctx context.Context, req *apiv1.UploadBuildPieceRequest) (*apiv1.Empty, error) {
	scopeRun(ctx, &req.Run)
	return s.next.UploadBuildPiece(ctx, req)
}

// ListRuns scopes even an empty cursor, since a ledger lists the runs of its cursor's tenant.
func (s scoped) ListRuns(ctx context.Context, req *apiv1.ListRunsRequest) (*apiv1.ListRunsResponse, error) {
	scopeRun(ctx, &req.Cursor)
	if req.Run != "" {
		scopeRun(ctx, &req.Run)
	}
	page, err := s.next.ListRuns(ctx, req)
	for _, run := range page.GetRuns() {
		unscopeRun(&run.Name)
	}
	if page.GetCursor() != "" {
		unscopeRun(page.Cursor)
	}
	return page, err
}

func (s scoped) List(ctx context.Context, req *apiv1.ListRequest) (*apiv1.ListResponse, error) {
	scopeRun(ctx, &req.Run)
	page, err := s.next.List(ctx, req)
	for _, sb := range page.GetSandboxes() {
		unscopeRun(&sb.Run)
	}
	return page, err
}

func (s scoped) KillRun(ctx context.Context, req *apiv1.KillRunRequest) (*apiv1.KillRunResponse, error) {
	scopeRun(ctx, &req.Run)
	return s.next.KillRun(ctx, req)
}

func (s scoped) Pause(ctx context.Context, req *apiv1.PauseRequest) (*apiv1.Sandbox, error) {
	return unscopeSandbox(s.next.Pause(ctx, req))
}

func (s scoped) PauseRun(ctx context.Context, req *apiv1.PauseRunRequest) (*apiv1.PauseRunResponse, error) {
	scopeRun(ctx, &req.Run)
	return s.next.PauseRun(ctx, req)
}

func (s scoped) Resume(ctx context.Context, req *apiv1.PauseRequest) (*apiv1.Sandbox, error) {
	return unscopeSandbox(s.next.Resume(ctx, req))
}

func (s scoped) ResumeRun(ctx context.Context, req *apiv1.PauseRunRequest) (*apiv1.PauseRunResponse, error) {
	scopeRun(ctx, &req.Run)
	return s.next.ResumeRun(ctx, req)
}

func (s scoped) ReportUnscored(ctx context.Context, req *apiv1.ReportUnscoredRequest) (*apiv1.Empty, error) {
	scopeRun(ctx, &req.Run)
	return s.next.ReportUnscored(ctx, req)
}

func (s scoped) ReadFeed(ctx context.Context, req *apiv1.ReadFeedRequest) (*apiv1.ReadFeedResponse, error) {
	scopeRun(ctx, &req.Run)
	page, err := s.next.ReadFeed(ctx, req)
	unscopePage(page)
	return page, err
}

func (s scoped) ReadFeedStream(req *apiv1.ReadFeedRequest, out apiv1.Swarmbox_ReadFeedStreamServer) error {
	scopeRun(out.Context(), &req.Run)
	return s.next.ReadFeedStream(req, unscopingStream[apiv1.ReadFeedResponse]{out, unscopePage})
}

func (s scoped) PrepareImage(ctx context.Context, req *apiv1.PrepareImageRequest) (*apiv1.Image, error) {
	ScopeAuth(Of(ctx), &req.RegistryAuth)
	return s.next.PrepareImage(ctx, req)
}

func (s scoped) ListImages(ctx context.Context, req *apiv1.ListImagesRequest) (*apiv1.ListImagesResponse, error) {
	page, err := s.next.ListImages(ctx, req)
	if err != nil {
		return nil, err
	}
	caller := Of(ctx)
	page.Images = slices.DeleteFunc(page.Images, func(image *apiv1.StoredImage) bool {
		var tenant string
		tenant, image.Name = sandbox.Unscoped(image.Name)
		return tenant != caller
	})
	return page, nil
}

func (s scoped) RemoveImage(ctx context.Context, req *apiv1.RemoveImageRequest) (*apiv1.Empty, error) {
	ScopeAuth(Of(ctx), &req.RegistryAuth)
	return s.next.RemoveImage(ctx, req)
}

// GetFleet tells a tenant how large and how busy each cell is, and nothing of its nodes.
func (s scoped) GetFleet(ctx context.Context, req *apiv1.GetFleetRequest) (*apiv1.Fleet, error) {
	if CallerOf(ctx).IsOperator() {
		return s.next.GetFleet(ctx, req)
	}
	fleet, err := s.next.GetFleet(ctx, &apiv1.GetFleetRequest{CellsOnly: true})
	shown := &apiv1.Fleet{}
	for _, c := range fleet.GetCells() {
		shown.Cells = append(shown.Cells, &apiv1.Fleet_Cell{
			Cell: c.Cell, Reachable: c.Reachable, Epoch: c.Epoch, FastPath: c.FastPath, Workers: c.Workers, Capacity: c.Capacity, Free: c.Free,
			Counts: c.Counts, Backlog: c.Backlog, BacklogAgeS: c.BacklogAgeS, Collectors: unnamed(c.Collectors), Witnesses: unnamed(c.Witnesses),
		})
	}
	return shown, err
}

// unnamed keeps the number of some nodes, by which a cell's health is told.
func unnamed(nodes []string) []string { return slices.Repeat([]string{"-"}, len(nodes)) }

func forOperator[Req, Resp any](ctx context.Context, call func(context.Context, Req) (*Resp, error), req Req) (*Resp, error) {
	if !CallerOf(ctx).IsOperator() {
		return nil, ErrNotOperator
	}
	return call(ctx, req)
}

func (s scoped) Drain(ctx context.Context, req *apiv1.DrainRequest) (*apiv1.Empty, error) {
	return forOperator(ctx, s.next.Drain, req)
}

func (s scoped) AcceptKeyLoss(ctx context.Context, req *apiv1.AcceptKeyLossRequest) (*apiv1.Empty, error) {
	return forOperator(ctx, s.next.AcceptKeyLoss, req)
}

func (s scoped) SetTenant(ctx context.Context, req *apiv1.SetTenantRequest) (*apiv1.Tenant, error) {
	return forOperator(ctx, s.next.SetTenant, req)
}

func (s scoped) RemoveTenant(ctx context.Context, req *apiv1.RemoveTenantRequest) (*apiv1.Empty, error) {
	return forOperator(ctx, s.next.RemoveTenant, req)
}

func (s scoped) ListTenants(ctx context.Context, req *apiv1.Empty) (*apiv1.Tenants, error) {
	list, err := s.next.ListTenants(ctx, req)
	if caller := CallerOf(ctx); err == nil && !caller.IsOperator() {
		list.Tenants = slices.DeleteFunc(list.Tenants, func(t *apiv1.Tenant) bool { return t.Name != caller.Name() })
	}
	return list, err
}
