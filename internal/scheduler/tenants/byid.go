package tenants

import (
	"context"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// These calls name no run, and reach a sandbox only through its worker. The scheduler finds that for the sandbox's tenant alone.

func (s scoped) Exec(req *apiv1.ExecRequest, out apiv1.Swarmbox_ExecServer) error {
	return s.next.Exec(req, out)
}

func (s scoped) AttachExec(req *apiv1.AttachExecRequest, out apiv1.Swarmbox_AttachExecServer) error {
	return s.next.AttachExec(req, out)
}

func (s scoped) ExecBatch(req *apiv1.ExecBatchRequest, out apiv1.Swarmbox_ExecBatchServer) error {
	return s.next.ExecBatch(req, out)
}

func (s scoped) WriteStdin(ctx context.Context, req *apiv1.WriteStdinRequest) (*apiv1.WriteStdinResponse, error) {
	return s.next.WriteStdin(ctx, req)
}

func (s scoped) SignalExec(ctx context.Context, req *apiv1.SignalExecRequest) (*apiv1.Empty, error) {
	return s.next.SignalExec(ctx, req)
}

func (s scoped) ResizeTerminal(ctx context.Context, req *apiv1.ResizeTerminalRequest) (*apiv1.Empty, error) {
	return s.next.ResizeTerminal(ctx, req)
}

func (s scoped) ReadFile(ctx context.Context, req *apiv1.ReadFileRequest) (*apiv1.File, error) {
	return s.next.ReadFile(ctx, req)
}

func (s scoped) WriteFile(ctx context.Context, req *apiv1.WriteFileRequest) (*apiv1.Empty, error) {
	return s.next.WriteFile(ctx, req)
}

func (s scoped) StageFile(ctx context.Context, req *apiv1.StageFileRequest) (*apiv1.Empty, error) {
	return s.next.StageFile(ctx, req)
}

func (s scoped) Inspect(ctx context.Context, req *apiv1.SandboxRequest) (*apiv1.Details, error) {
	return s.next.Inspect(ctx, req)
}

func (s scoped) GetStats(ctx context.Context, req *apiv1.GetStatsRequest) (*apiv1.Stats, error) {
	return s.next.GetStats(ctx, req)
}

// ReadLogs takes only output from a result, which the scheduler also finds for its tenant alone.
func (s scoped) ReadLogs(ctx context.Context, req *apiv1.ReadLogsRequest) (*apiv1.Logs, error) {
	return s.next.ReadLogs(ctx, req)
}

func (s scoped) SetTimeout(ctx context.Context, req *apiv1.SetTimeoutRequest) (*apiv1.Details, error) {
	return s.next.SetTimeout(ctx, req)
}

func (s scoped) SetCpuRequest(ctx context.Context, req *apiv1.SetCpuRequestRequest) (*apiv1.Details, error) {
	return s.next.SetCpuRequest(ctx, req)
}

func (s scoped) SetNetwork(ctx context.Context, req *apiv1.SetNetworkRequest) (*apiv1.Network, error) {
	return s.next.SetNetwork(ctx, req)
}

func (s scoped) AbandonCall(ctx context.Context, req *apiv1.AbandonCallRequest) (*apiv1.Empty, error) {
	return s.next.AbandonCall(ctx, req)
}

func (s scoped) StopService(ctx context.Context, req *apiv1.StopServiceRequest) (*apiv1.ServiceStatus, error) {
	return s.next.StopService(ctx, req)
}
