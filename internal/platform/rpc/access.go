package rpc

import (
	"context"
	"net"
	"slices"
	"strings"

	"google.golang.org/grpc"
	grpccredentials "google.golang.org/grpc/credentials"
	grpcpeer "google.golang.org/grpc/peer"

	"github.com/swarmbox/swarmbox/internal/platform/credentials"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	ledger    = credentials.Ledger
	collector = credentials.Collector
	scheduler = credentials.Scheduler
	worker    = credentials.Worker
)

// callers says which roles may make each call between nodes. Nobody may make one that is missing.
var callers = map[string][]credentials.Role{
	nodev1.Worker_Place_FullMethodName:     {scheduler},
	nodev1.Worker_Kill_FullMethodName:      {scheduler},
	nodev1.Worker_Exec_FullMethodName:      {scheduler},
	nodev1.Worker_ReadFile_FullMethodName:  {scheduler},
	nodev1.Worker_WriteFile_FullMethodName: {scheduler},
	nodev1.Worker_Drain_FullMethodName:     {scheduler},

	nodev1.Witness_Relay_FullMethodName: {worker, scheduler},
	nodev1.Witness_Claim_FullMethodName: {worker},
	nodev1.Witness_Copy_FullMethodName:  {worker},

	nodev1.Ledger_Join_FullMethodName:          {worker},
	nodev1.Ledger_Publish_FullMethodName:       {worker},
	nodev1.Ledger_Watch_FullMethodName:         {scheduler},
	nodev1.Ledger_Status_FullMethodName:        {scheduler},
	nodev1.Ledger_List_FullMethodName:          {scheduler},
	nodev1.Ledger_ListRuns_FullMethodName:      {scheduler},
	nodev1.Ledger_Now_FullMethodName:           {scheduler},
	nodev1.Ledger_CancelRun_FullMethodName:     {scheduler},
	nodev1.Ledger_Decide_FullMethodName:        {worker, scheduler},
	nodev1.Ledger_Bindings_FullMethodName:      {worker},
	nodev1.Ledger_Audit_FullMethodName:         {worker, ledger},
	nodev1.Ledger_Adopt_FullMethodName:         {worker, ledger},
	nodev1.Ledger_AcceptKeyLoss_FullMethodName: {scheduler},
	nodev1.Ledger_Announce_FullMethodName:      {collector},
	nodev1.Ledger_Commit_FullMethodName:        {collector},
	nodev1.Ledger_Feed_FullMethodName:          {scheduler},
	nodev1.Ledger_Tail_FullMethodName:          {scheduler, collector},
	nodev1.Ledger_File_FullMethodName:          {collector},
	nodev1.Ledger_NoteDamage_FullMethodName:    {scheduler},
	nodev1.Ledger_Garbage_FullMethodName:       {collector},

	nodev1.Collector_Ship_FullMethodName: {worker},
	nodev1.Collector_Read_FullMethodName: {scheduler},
}

// servers says which role may answer each service.
var servers = map[string]credentials.Role{
	nodev1.Worker_ServiceDesc.ServiceName:    worker,
	nodev1.Witness_ServiceDesc.ServiceName:   worker,
	nodev1.Ledger_ServiceDesc.ServiceName:    ledger,
	nodev1.Collector_ServiceDesc.ServiceName: collector,
}

// workerNamedIn returns the worker for which a request claims to speak. The ledger goes on to
// check that the request's incarnations belong to that name.
func workerNamedIn(request any) (name string, ok bool) {
	switch r := request.(type) {
	case *nodev1.JoinRequest:
		return r.GetWorker().GetName(), true
	case *nodev1.PublishRequest:
		return r.Name, true
	case *nodev1.ShipRequest:
		return r.Worker, true
	}
	return "", false
}

func checkCaller(ctx context.Context, method string, request any) error {
	var caller credentials.Identity
	if p, ok := grpcpeer.FromContext(ctx); ok {
		caller = identityIn(p.AuthInfo)
	}
	if !slices.Contains(callers[method], caller.Role) {
		return apiv1.Errorf(apiv1.Error_forbidden, "a %s may not call %s", caller.Role, method)
	}
	if name, ok := workerNamedIn(request); ok && !caller.IsWorker(name) {
		return apiv1.Errorf(apiv1.Error_forbidden, "the certificate of %q cannot speak for the worker %q", caller.Name, name)
	}
	return nil
}

func identityIn(info grpccredentials.AuthInfo) credentials.Identity {
	tlsInfo, _ := info.(grpccredentials.TLSInfo)
	return credentials.PeerOf(&tlsInfo.State)
}

func guardCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
	if err := checkCaller(ctx, info.FullMethod, request); err != nil {
		return nil, err
	}
	return next(ctx, request)
}

func guardStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler) error {
	if err := checkCaller(stream.Context(), info.FullMethod, nil); err != nil {
		return err
	}
	return next(server, stream)
}

// serverCheck stops a call before it is sent to a node of the wrong role. It poses as per-call
// credentials because no other hook sees both the method and the connection's certificate.
type serverCheck struct{}

func (serverCheck) RequireTransportSecurity() bool { return true }

func (serverCheck) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	call, _ := grpccredentials.RequestInfoFromContext(ctx)
	service, _, _ := strings.Cut(strings.TrimPrefix(call.Method, "/"), "/")
	if role := identityIn(call.AuthInfo).Role; role != servers[service] {
		return nil, apiv1.Errorf(apiv1.Error_unavailable, "a %s may not answer %s", role, call.Method)
	}
	return nil, nil
}

// bearer sends a client's token with each call.
type bearer map[string]string

func (bearer) RequireTransportSecurity() bool { return true }

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return b, nil
}

// IsLoopback says whether only this machine can reach address, which is HOST:PORT.
func IsLoopback(address string) bool {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	return err == nil && resolved.IP.IsLoopback()
}
