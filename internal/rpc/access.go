package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"strings"

	grpccredentials "google.golang.org/grpc/credentials"
	grpcpeer "google.golang.org/grpc/peer"

	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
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
	nodev1.Worker_Place_FullMethodName:          {scheduler},
	nodev1.Worker_Kill_FullMethodName:           {scheduler},
	nodev1.Worker_AwaitResult_FullMethodName:    {scheduler},
	nodev1.Worker_Fenced_FullMethodName:         {scheduler},
	nodev1.Worker_Runs_FullMethodName:           {scheduler},
	nodev1.Worker_Exec_FullMethodName:           {scheduler},
	nodev1.Worker_AttachExec_FullMethodName:     {scheduler},
	nodev1.Worker_WriteStdin_FullMethodName:     {scheduler},
	nodev1.Worker_SignalExec_FullMethodName:     {scheduler},
	nodev1.Worker_ResizeTerminal_FullMethodName: {scheduler},
	nodev1.Worker_AbandonCall_FullMethodName:    {scheduler},
	nodev1.Worker_Inspect_FullMethodName:        {scheduler},
	nodev1.Worker_ReadLogs_FullMethodName:       {scheduler},
	nodev1.Worker_GetStats_FullMethodName:       {scheduler},
	nodev1.Worker_SetNetwork_FullMethodName:     {scheduler},
	nodev1.Worker_StopService_FullMethodName:    {scheduler},
	nodev1.Worker_SetPaused_FullMethodName:      {scheduler},
	nodev1.Worker_SetTimeout_FullMethodName:     {scheduler},
	nodev1.Worker_SetCpuRequest_FullMethodName:  {scheduler},
	nodev1.Worker_ReadFile_FullMethodName:       {scheduler},
	nodev1.Worker_StageFile_FullMethodName:      {scheduler},
	nodev1.Worker_WriteFile_FullMethodName:      {scheduler},
	nodev1.Worker_Upload_FullMethodName:         {scheduler},
	nodev1.Worker_Dial_FullMethodName:           {scheduler},
	nodev1.Worker_Drain_FullMethodName:          {scheduler},
	nodev1.Worker_ReadLayer_FullMethodName:      {worker},

	nodev1.Worker_CreateSnapshot_FullMethodName:  {scheduler},
	nodev1.Worker_FindSnapshot_FullMethodName:    {scheduler},
	nodev1.Collector_FindSnapshot_FullMethodName: {scheduler},

	nodev1.Collector_ListSnapshots_FullMethodName: {scheduler},
	nodev1.Collector_BuildStep_FullMethodName:     {scheduler},
	nodev1.Collector_StampImages_FullMethodName:   {scheduler},
	nodev1.Collector_StorePiece_FullMethodName:    {scheduler},

	nodev1.Witness_Relay_FullMethodName: {worker, scheduler},
	nodev1.Witness_Claim_FullMethodName: {worker},
	nodev1.Witness_Copy_FullMethodName:  {worker, ledger},

	nodev1.Ledger_Join_FullMethodName:          {worker},
	nodev1.Ledger_Clock_FullMethodName:         {worker},
	nodev1.Ledger_Extend_FullMethodName:        {worker},
	nodev1.Ledger_Publish_FullMethodName:       {worker},
	nodev1.Ledger_Watch_FullMethodName:         {scheduler},
	nodev1.Ledger_Demand_FullMethodName:        {scheduler},
	nodev1.Ledger_Meet_FullMethodName:          {scheduler},
	nodev1.Ledger_Status_FullMethodName:        {scheduler},
	nodev1.Ledger_FindWorkers_FullMethodName:   {scheduler},
	nodev1.Ledger_List_FullMethodName:          {scheduler},
	nodev1.Ledger_ListRuns_FullMethodName:      {scheduler},
	nodev1.Ledger_Now_FullMethodName:           {scheduler},
	nodev1.Ledger_KeepKills_FullMethodName:     {scheduler, ledger},
	nodev1.Ledger_TakeKills_FullMethodName:     {scheduler},
	nodev1.Ledger_DropKills_FullMethodName:     {scheduler},
	nodev1.Ledger_FindKills_FullMethodName:     {scheduler},
	nodev1.Ledger_KeysKept_FullMethodName:      {scheduler},
	nodev1.Ledger_CancelRun_FullMethodName:     {scheduler},
	nodev1.Ledger_DatePause_FullMethodName:     {scheduler},
	nodev1.Ledger_SetRunPaused_FullMethodName:  {scheduler},
	nodev1.Ledger_ReadPauses_FullMethodName:    {ledger},
	nodev1.Ledger_Decide_FullMethodName:        {worker, scheduler, ledger},
	nodev1.Ledger_Bindings_FullMethodName:      {worker, ledger},
	nodev1.Ledger_Audit_FullMethodName:         {worker, ledger},
	nodev1.Ledger_Adopt_FullMethodName:         {worker, ledger},
	nodev1.Ledger_AcceptKeyLoss_FullMethodName: {scheduler},
	nodev1.Ledger_Describe_FullMethodName:      {ledger, collector, scheduler},
	nodev1.Ledger_Found_FullMethodName:         {ledger, collector, scheduler},
	nodev1.Ledger_ReadMap_FullMethodName:       {ledger, collector, scheduler, worker},
	nodev1.Ledger_Identify_FullMethodName:      {ledger, scheduler, collector},
	nodev1.Ledger_CopyMap_FullMethodName:       {ledger},
	nodev1.Ledger_EndMove_FullMethodName:       {ledger},
	nodev1.Ledger_ChangeMap_FullMethodName:     {ledger, scheduler},
	nodev1.Ledger_Announce_FullMethodName:      {collector},
	nodev1.Ledger_Commit_FullMethodName:        {collector},
	nodev1.Ledger_Feed_FullMethodName:          {scheduler},
	nodev1.Ledger_Tail_FullMethodName:          {scheduler, collector},
	nodev1.Ledger_File_FullMethodName:          {collector},
	nodev1.Ledger_NoteDamage_FullMethodName:    {scheduler},
	nodev1.Ledger_Owner_FullMethodName:         {collector},
	nodev1.Ledger_Garbage_FullMethodName:       {collector},
	nodev1.Ledger_Reindex_FullMethodName:       {collector},
	nodev1.Ledger_DueNotes_FullMethodName:      {collector},

	ledgerv1.Replica_Deliver_FullMethodName: {ledger},

	nodev1.Collector_Ship_FullMethodName:   {worker},
	nodev1.Collector_Recall_FullMethodName: {scheduler},
	nodev1.Collector_Read_FullMethodName:   {scheduler},

	nodev1.Collector_PrepareImage_FullMethodName:   {scheduler},
	nodev1.Collector_ListImages_FullMethodName:     {scheduler},
	nodev1.Collector_RemoveImage_FullMethodName:    {scheduler},
	nodev1.Collector_ConvertLayer_FullMethodName:   {collector},
	nodev1.Collector_FindLayer_FullMethodName:      {worker},
	nodev1.Collector_ReadLayer_FullMethodName:      {worker, collector},
	nodev1.Collector_CacheLayer_FullMethodName:     {collector},
	nodev1.Collector_FindCollectors_FullMethodName: {worker},
	nodev1.Collector_UseImage_FullMethodName:       {worker},
	nodev1.Collector_StoreLayer_FullMethodName:     {worker},
	nodev1.Collector_KeepImage_FullMethodName:      {worker},
}

// servers says which role may answer each service.
var servers = map[string]credentials.Role{
	nodev1.Worker_ServiceDesc.ServiceName:    worker,
	nodev1.Witness_ServiceDesc.ServiceName:   worker,
	nodev1.Ledger_ServiceDesc.ServiceName:    ledger,
	ledgerv1.Replica_ServiceDesc.ServiceName: ledger,
	nodev1.Collector_ServiceDesc.ServiceName: collector,
}

func checkCaller(caller *tls.ConnectionState, method string) error {
	if role := credentials.PeerOf(caller).Role; !slices.Contains(callers[method], role) {
		return apiv1.Errorf(apiv1.Error_forbidden, "a %s may not call %s", role, method)
	}
	return nil
}

// untrustedName returns "" for the roles that run no sandbox, and otherwise the name on the certificate.
func untrustedName(other *tls.ConnectionState) string {
	id := credentials.PeerOf(other)
	if id.Role == ledger || id.Role == collector || id.Role == scheduler {
		return ""
	}
	return string(id.Role) + " " + id.Name
}

func callerOf(ctx context.Context) credentials.Identity {
	p, ok := grpcpeer.FromContext(ctx)
	if !ok {
		return credentials.Identity{}
	}
	info, _ := p.AuthInfo.(grpccredentials.TLSInfo)
	return credentials.PeerOf(&info.State)
}

// checkServer stops a call before it is sent to a node of the wrong role, or to the wrong worker.
func (t Target) checkServer(server *tls.ConnectionState, method string) error {
	service, _, _ := strings.Cut(strings.TrimPrefix(method, "/"), "/")
	switch id := credentials.PeerOf(server); {
	case id.Role != servers[service]:
		return apiv1.Errorf(apiv1.Error_unavailable, "a %s may not answer %s", id.Role, method)
	case t.Worker != "" && !id.IsWorker(t.Worker):
		return apiv1.Errorf(apiv1.Error_unavailable, "the worker at %s has the certificate of %q, and is not %q", t.Address, id.Name, t.Worker)
	}
	return nil
}

// IsLoopback says whether only this machine can reach address, which is HOST:PORT.
func IsLoopback(address string) bool {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	return err == nil && resolved.IP.IsLoopback()
}
