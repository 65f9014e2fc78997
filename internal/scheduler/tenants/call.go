package tenants

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// keptCalls bounds the keys that the map remembers. A copy of an older call is still refused by its version.
const keptCalls = 1024

// A Call is a request to set or remove a tenant.
type Call interface {
	proto.Message
	GetName() string
	GetKey() string
	GetUnchangedSince() uint64
}

// Once makes a call's edit of the next map, unless a copy of the call has, or it could undo a later call.
func Once(next *nodev1.ClusterMap, call Call, edit func() error) error {
	if err := sandbox.CheckKey(call.GetKey()); err != nil {
		return err
	}
	name, nonce := sandbox.TenantNamed(call.GetName()), nonceOf(call)
	if slices.Contains(next.Tenancy.GetCalls(), nonce) {
		return nil
	}
	changedIn := next.Tenancy.GetRemovedIn()
	if i, found := find(next, name); found {
		changedIn = next.Tenancy.Tenants[i].ChangedIn
	}
	if since := call.GetUnchangedSince(); since != 0 && changedIn > since {
		return sandbox.Conflict("the tenant %.64q may have changed after version %d; nothing was changed", call.GetName(), since)
	}
	if err := edit(); err != nil {
		return err
	}
	t := next.Tenancy
	if i, found := find(next, name); found {
		t.Tenants[i].ChangedIn = next.Version
	} else {
		t.RemovedIn = next.Version
	}
	if call.GetKey() != "" {
		t.Calls = append(t.Calls[max(0, len(t.Calls)+1-keptCalls):], nonce)
	}
	return nil
}

// nonceOf covers all that a call asks for, so that another request with the same key is never taken for done.
func nonceOf(call Call) uint64 {
	asked := proto.Clone(call).ProtoReflect()
	asked.Clear(asked.Descriptor().Fields().ByName("unchanged_since")) // a retry may have read it again
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(asked.Interface())
	return sandbox.Nonce(string(asked.Descriptor().Name())+string(encoded), call.GetKey())
}
