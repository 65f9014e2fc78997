package rpc

import (
	"cmp"
	"context"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// What a worker sends is kept by other nodes, or passed on in a message that it shares with other workers. So
// it may send only what an honest one could, and is refused alone.
const (
	maxJoinBytes, maxNameBytes = 16 << 10, 128
	// A ledger keeps the rest of a publish until the next, and passes the wanted shapes on to every scheduler.
	maxPublishBytes, maxWantedShapes = 1 << 20, 64
	// maxUses is every priority of every tenant.
	maxUses = 2560
	// A change has labels, which take about five times their own bytes if they are short.
	maxChangeBytes  = 10 << 10
	maxBindingBytes = 512
	// maxRunBytes has room for a tenant's name and version before the run's.
	maxRunBytes = 47 + maxNameBytes
)

// checkWorkerRequest surrounds every unary call that comes with a certificate.
func checkWorkerRequest(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
	if wire.PeerOf(ctx) == "" {
		return next(ctx, request)
	}
	var err error
	switch r := request.(type) {
	case *nodev1.JoinRequest:
		err = cmp.Or(checkName(ctx, r.GetWorker().GetName()), atMost(r.SizeVT(), maxJoinBytes, "bytes of a join"),
			atMost(len(r.Secret), maxNameBytes, "bytes of a secret"))
	case *nodev1.PublishRequest:
		err = cmp.Or(checkName(ctx, r.Name), atMost(r.SizeVT(), maxPublishBytes, "bytes of a publish"),
			atMost(len(r.Wanted), maxWantedShapes, "wanted shapes"), atMost(len(r.Uses), maxUses, "uses"), each(r.Changes, checkChange))
	case *nodev1.ShipRequest:
		err = cmp.Or(checkName(ctx, r.Worker), each(r.Shipments, func(sh *nodev1.Shipment) error { return checkChange(sh.Exit) }))
	case *nodev1.DecideRequest:
		err = checkBindings(r.Candidates)
	case *nodev1.AdoptRequest:
		err = checkBindings(r.Winners)
		if err == nil && r.Fenced {
			err = each(r.Winners, func(b *nodev1.Binding) error { return checkName(ctx, b.GetWorker()) })
		}
	case *nodev1.RelayRequest: // half, since the relay adds others' claims to them
		err = cmp.Or(atMost(len(r.Claims), nodev1.MaxBindings/2, "claims"), checkBindings(r.Claims))
	case *nodev1.ClaimRequest:
		err = checkBindings(r.Claims)
	case *nodev1.AuditRequest:
		err = cmp.Or(atMost(len(r.Ids), nodev1.MaxBindings, "IDs"), atMost(len(r.Runs), len(r.Ids), "runs"), each(r.Runs, checkRun))
	}
	if err != nil {
		return nil, err
	}
	return next(ctx, request)
}

// checkName is for the worker that a request claims to speak for. The ledger goes on to check that the
// request's incarnations belong to that name.
func checkName(ctx context.Context, name string) error {
	if caller := callerOf(ctx); !caller.IsWorker(name) {
		return apiv1.Errorf(apiv1.Error_forbidden, "the certificate of %q cannot speak for the worker %.128q", caller.Name, name)
	}
	return atMost(len(name), maxNameBytes, "bytes of a worker's name")
}

// CheckOwner refuses a call with the certificate of another worker than the one that owner names. Without credentials it asks nothing.
func CheckOwner(ctx context.Context, owner func() (string, error)) error {
	if wire.PeerOf(ctx) == "" {
		return nil
	}
	name, err := owner()
	if err != nil {
		return err
	}
	return checkName(ctx, name)
}

func checkRun(run string) error { return atMost(len(run), maxRunBytes, "bytes of a run's name") }

func checkChange(c *nodev1.Change) error {
	return cmp.Or(checkRun(c.GetRun()), atMost(c.SizeVT(), maxChangeBytes, "bytes of a change"))
}

func checkBindings(bindings []*nodev1.Binding) error {
	return cmp.Or(atMost(len(bindings), nodev1.MaxBindings, "keys"), each(bindings, func(b *nodev1.Binding) error {
		return cmp.Or(atMost(b.SizeVT(), maxBindingBytes, "bytes of a binding"), checkRun(b.GetRun()))
	}))
}

func each[T any](list []T, check func(T) error) error {
	for _, item := range list {
		if err := check(item); err != nil {
			return err
		}
	}
	return nil
}

func atMost(n, limit int, what string) error {
	if n > limit {
		return apiv1.Errorf(apiv1.Error_bad_request, "a worker may send %d %s, and this is %d", limit, what, n)
	}
	return nil
}
