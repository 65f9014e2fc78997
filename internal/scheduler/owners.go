package scheduler

import (
	"cmp"
	"context"
	"sync"

	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/tenants"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// An ID can be guessed, so it proves nothing. A sandbox's run says whose it is. Its worker knows that until its ledger does.

const maxKnownTenants = 64 << 10

// A tenantCache spares most calls into a sandbox a question. It keeps the IDs of two generations, of which the older is dropped whole.
type tenantCache struct {
	mu           sync.Mutex
	newer, older map[sandbox.ID]string
}

func (c *tenantCache) get(id sandbox.ID) (tenant string, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if tenant, known = c.newer[id]; !known {
		tenant, known = c.older[id]
	}
	return tenant, known
}

func (c *tenantCache) put(id sandbox.ID, tenant string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.newer == nil || len(c.newer) >= maxKnownTenants {
		c.newer, c.older = map[sandbox.ID]string{}, c.newer
	}
	c.newer[id] = tenant
}

func errNoSandbox(id string) *apiv1.Error { return sandbox.NotFound("there is no sandbox %s", id) }

// ownStatuses is statuses for a caller, to whom other tenants' sandboxes do not exist. A silent worker fails no read, so a
// sandbox that nobody can name an owner for reads as a made-up ID of that worker does. A loss is told even to a token in doubt.
func (s *Scheduler) ownStatuses(ctx context.Context, texts []string) []*nodev1.Status {
	statuses, caller := s.statuses(ctx, texts, readPatience), tenants.CallerOf(ctx)
	if caller == nil {
		return statuses
	}
	for i, run := range s.runsOf(ctx, statuses) {
		statuses[i] = statusFor(caller, s.Tenants(), texts[i], run, statuses[i])
	}
	return statuses
}

// statusFor takes an empty run if nobody has named the sandbox's.
func statusFor(caller *tenants.Caller, table *tenants.Table, id, run string, status *nodev1.Status) *nodev1.Status {
	isOthers, isLost := run != "" && sandbox.TenantOf(run) != caller.Tenant, status.Sandbox.GetState() == apiv1.State_lost
	ownerInDoubt, tokenInDoubt := run == "" && len(table.All()) > 1, !caller.Operator && table.MayBeOutdated()
	switch {
	case isLost && !isOthers && (ownerInDoubt || tokenInDoubt):
		return stateAlone(status.Sandbox)
	case tokenInDoubt:
		return &nodev1.Status{Error: errTenantsUnknown()}
	case isOthers:
		return &nodev1.Status{Error: errNoSandbox(id)}
	case ownerInDoubt && isUnpublished(status.Sandbox):
		return stateAlone(status.Sandbox)
	}
	return status
}

func stateAlone(sb *apiv1.Sandbox) *nodev1.Status {
	return &nodev1.Status{Sandbox: &apiv1.Sandbox{Id: sb.Id, State: sb.State, Stale: sb.Stale}}
}

func isUnpublished(sb *apiv1.Sandbox) bool {
	return sb != nil && sb.Run == "" && sb.State < apiv1.State_exited
}

// runsOf asks the workers for the runs that statuses lack. A sandbox that its worker has forgotten has been published meanwhile.
func (s *Scheduler) runsOf(ctx context.Context, statuses []*nodev1.Status) (runs []string) {
	var unpublished []*nodev1.ID
	for _, status := range statuses {
		if runs = append(runs, status.Sandbox.GetRun()); isUnpublished(status.Sandbox) {
			id, _ := sandbox.ParseID(status.Sandbox.Id) // the ledger made it
			unpublished = append(unpublished, id.Proto())
		}
	}
	if len(unpublished) == 0 {
		return runs
	}
	told := s.askWorkers(ctx, unpublished, askFencedWithin, nodev1.WorkerClient.Runs)
	var untold []string
	for _, id := range unpublished {
		if text := sandbox.IDOf(id).String(); told[text] == nil {
			untold = append(untold, text)
		}
	}
	for i, status := range s.statuses(ctx, untold, readPatience) {
		told[untold[i]] = status
	}
	for i, status := range statuses {
		runs[i] = cmp.Or(runs[i], told[status.Sandbox.GetId()].GetSandbox().GetRun())
	}
	return runs
}

// checkTenant returns nil only if a sandbox is known to be the caller's. One that is nobody's yet may be another's a moment later.
func (s *Scheduler) checkTenant(ctx context.Context, id sandbox.ID) error {
	caller := tenants.CallerOf(ctx)
	if caller == nil {
		return nil
	}
	tenant, known := s.tenantOfID.get(id)
	if !known {
		run, err := s.runOf(ctx, id)
		if err != nil {
			return err
		}
		tenant = sandbox.TenantOf(run)
		s.tenantOfID.put(id, tenant)
	}
	if tenant != caller.Tenant {
		return errNoSandbox(id.String())
	}
	return nil
}

// runOf asks the worker before the ledger, since a worker forgets a sandbox only once its ledger has it.
func (s *Scheduler) runOf(ctx context.Context, id sandbox.ID) (string, error) {
	text := id.String()
	if told := s.askWorkers(ctx, []*nodev1.ID{id.Proto()}, readPatience, nodev1.WorkerClient.Runs)[text]; told != nil {
		return told.Sandbox.Run, nil
	}
	status := s.statuses(ctx, []string{text}, readPatience)[0]
	if isUnpublished(status.Sandbox) { // its worker is slow, or not yet in view
		ctx, cancel := context.WithTimeout(ctx, callTimeout+timing.SlowRoundTrip)
		defer cancel()
		told, err := s.workerOf(id, status).Runs(ctx, &nodev1.StatusRequest{Ids: []*nodev1.ID{id.Proto()}})
		if err != nil {
			return "", apiv1.ErrorOf(err)
		}
		if len(told.Statuses) == 1 && told.Statuses[0].Sandbox != nil {
			return told.Statuses[0].Sandbox.Run, nil
		}
		status = s.statuses(ctx, []string{text}, readPatience)[0]
	}
	switch lost := lossIn(status, text); {
	case status.Sandbox.GetRun() != "":
		return status.Sandbox.Run, nil
	case lost != nil:
		return "", lost
	case status.Error != nil:
		return "", status.Error
	}
	return "", sandbox.Unavailable("the worker of sandbox %s does not have it, and its ledger has yet to hear of it", text)
}

func (s *Scheduler) workerOf(id sandbox.ID, status *nodev1.Status) nodev1.WorkerClient {
	return nodev1.NewWorkerClient(s.peers.Conn(rpc.Target{Address: status.Address, Cell: id.Cell, Worker: status.Sandbox.Worker}))
}

func errNoSnapshot(name string) *apiv1.Error {
	return sandbox.NotFound("there is no snapshot %s", name)
}

// findOwnSnapshot is findSnapshot for a caller.
func (s *Scheduler) findOwnSnapshot(ctx context.Context, name string) (*nodev1.FoundSnapshot, error) {
	found, err := s.findSnapshot(ctx, name)
	if err != nil {
		return found, err
	}
	if err := s.checkSnapshotsTenant(ctx, name, found); err != nil {
		return nil, err
	}
	return found, nil
}

// checkSnapshotsTenant is checkTenant for a snapshot. Until that has an image, which names its tenant, it goes by its sandbox.
func (s *Scheduler) checkSnapshotsTenant(ctx context.Context, name string, found *nodev1.FoundSnapshot) *apiv1.Error {
	caller := tenants.CallerOf(ctx)
	if caller == nil {
		return nil
	}
	isOthers := found.Image.GetTenant() != caller.Tenant
	if found.Image.GetFile() == nil {
		id, _ := sandbox.ParseSnapshot(name) // it has been found
		why := apiv1.ErrorOf(s.checkTenant(ctx, id))
		if why.GetRetryable() {
			return why
		}
		isOthers = why.GetCode() == apiv1.Error_not_found
	}
	if isOthers {
		return errNoSnapshot(name)
	}
	return nil
}
