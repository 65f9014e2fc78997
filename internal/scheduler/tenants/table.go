// Package tenants keeps the teams of one cluster apart. table.go has the tenants, which are part of the cluster's map,
// caller.go says whose a call is, and scope.go confines each call of the API to its caller.
package tenants

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// These keep the table under a third of the largest map.
	maxTenants, maxTokens = 256, 16
	keptRemovals          = maxTenants
	maxShare              = 1_000_000
	maxAmount             = 1 << 48
)

var validName = regexp.MustCompile(`^[a-z0-9][a-z0-9_-]*$`)

// A Table is the tenants of one version of the map. It never changes.
type Table struct {
	of   *nodev1.ClusterMap
	from *Tables
	// Both go by the names used inside the cluster.
	byName  map[string]*nodev1.Tenancy_Tenant
	byToken map[string]*Caller
}

// Tables makes a table once for each map.
type Tables struct {
	making      sync.Mutex
	latest      atomic.Pointer[Table]
	confirmedAt atomic.Pointer[time.Time]
}

// TrustedFor is how long a scheduler that reaches no ledger goes by its tokens. If the ledgers are really down, no sandbox is left by then.
const TrustedFor = timing.LostWithin

// MapArrivesWithin is how long a map that the ledgers have takes to reach every scheduler that hears them.
const MapArrivesWithin = 1200 * time.Millisecond

// Confirm notes that some ledger had no newer map at a time.
func (ts *Tables) Confirm(at time.Time) { ts.confirmedAt.Store(&at) }

// Of takes nil for a map that has yet to arrive. A map that is newer than the last ends the calls of the tokens that it lacks.
// For an older one, Of returns the last table.
func (ts *Tables) Of(m *nodev1.ClusterMap) *Table {
	if t := ts.latest.Load(); t != nil && t.of == m {
		return t
	}
	ts.making.Lock()
	defer ts.making.Unlock()
	last := ts.latest.Load()
	if last == nil {
		last = &Table{}
	} else if last.of == m || last.Version() > m.GetVersion() {
		return last
	}
	t := &Table{of: m, from: ts, byName: map[string]*nodev1.Tenancy_Tenant{}, byToken: map[string]*Caller{}}
	for _, tenant := range m.GetTenancy().GetTenants() {
		t.byName[tenant.Name] = tenant
		for _, hash := range tenant.TokenSha256 {
			c := last.byToken[hash]
			if c == nil || c.Tenant != tenant.Name {
				c = &Caller{Tenant: tenant.Name}
				c.valid, c.revoke = context.WithCancel(context.Background())
			}
			t.byToken[hash] = c
		}
	}
	ts.latest.Store(t)
	for hash, c := range last.byToken {
		if t.byToken[hash] != c {
			c.revoke()
		}
	}
	return t
}

// Known reports whether the map has arrived.
func (t *Table) Known() bool { return t.of != nil }

// Version is that of the map.
func (t *Table) Version() uint64 { return t.of.GetVersion() }

// MayBeOutdated reports whether tokens may have been added or revoked unheard.
func (t *Table) MayBeOutdated() bool { return t.UnconfirmedFor(TrustedFor) }

// UnconfirmedFor reports whether no ledger has confirmed the map for so long.
func (t *Table) UnconfirmedFor(age time.Duration) bool {
	at := t.from.confirmedAt.Load()
	return !t.Known() || at != nil && time.Since(*at) > age
}

// InUse reports whether the cluster has ever had a tenant. Until then, all that it holds is the default tenant's.
func (t *Table) InUse() bool { return t.of.GetTenancy() != nil }

// All returns the tenants in order of name, beginning with the default one.
func (t *Table) All() []*nodev1.Tenancy_Tenant { return t.of.GetTenancy().GetTenants() }

// Named returns nil if there is no such tenant.
func (t *Table) Named(name string) *nodev1.Tenancy_Tenant { return t.byName[name] }

// OfToken returns nil unless a token is a tenant's.
func (t *Table) OfToken(token string) *Caller {
	if len(t.byToken) == 0 || token == "" {
		return nil
	}
	return t.byToken[credentials.HashToken(token)]
}

// CheckCreate refuses for good a sandbox that its tenant could never have.
func (t *Table) CheckCreate(spec *sandbox.Spec) *apiv1.Error {
	switch tenant := t.Named(sandbox.TenantOf(spec.Run)); {
	case tenant == nil: // its call is about to be ended
		return apiv1.Errorf(apiv1.Error_forbidden, "tenant %s has been removed", sandbox.NameOfTenant(sandbox.TenantOf(spec.Run)))
	case overCap(tenant, sandbox.FullShape(spec)):
		return sandbox.BadRequest("the sandbox alone is larger than tenant %s's cap on CPU or memory", sandbox.NameOfTenant(tenant.Name))
	}
	return nil
}

func overCap(t *nodev1.Tenancy_Tenant, r sandbox.Resources) bool {
	over := func(amount, limit int64) bool { return limit > 0 && amount > limit }
	limit := sandbox.ResourcesOf(t.GetCap())
	return over(r.Slots, limit.Slots) || over(r.CPUMillis, limit.CPUMillis) || over(r.MemoryMiB, limit.MemoryMiB)
}

func find(m *nodev1.ClusterMap, name string) (int, bool) {
	return slices.BinarySearchFunc(m.GetTenancy().GetTenants(), name, func(t *nodev1.Tenancy_Tenant, name string) int {
		return strings.Compare(sandbox.TenantNamed(sandbox.NameOfTenant(t.Name)), name)
	})
}

// In returns a map's tenant by the name that people give it, or nil.
func In(m *nodev1.ClusterMap, name string) *nodev1.Tenancy_Tenant {
	if i, found := find(m, sandbox.TenantNamed(name)); found {
		return m.Tenancy.Tenants[i]
	}
	return nil
}

// LastRemoved returns what the last removed tenant of a name was called inside the cluster, and whether the map records its removal.
func LastRemoved(m *nodev1.ClusterMap, name string) (tenant string, recorded bool) {
	for _, tenant := range slices.Backward(m.GetTenancy().GetRemoved()) {
		if sandbox.NameOfTenant(tenant) == name {
			return tenant, true
		}
	}
	return name, false
}

// Set adds a tenant to a map, or changes one. After an error the map must be dropped.
func Set(m *nodev1.ClusterMap, req *apiv1.SetTenantRequest) error {
	if err := checkRequest(req); err != nil {
		return err
	}
	if m.Tenancy == nil {
		m.Tenancy = &nodev1.Tenancy{Tenants: []*nodev1.Tenancy_Tenant{{Share: 1}}, ListsRemovals: true}
	}
	name := sandbox.TenantNamed(req.Name)
	i, found := find(m, name)
	if !found {
		if len(m.Tenancy.Removed) > 0 || !m.Tenancy.ListsRemovals {
			name = sandbox.TenantAddedIn(name, m.Version)
		}
		m.Tenancy.Tenants = slices.Insert(m.Tenancy.Tenants, i, &nodev1.Tenancy_Tenant{Name: name, Share: 1})
	}
	t := m.Tenancy.Tenants[i]
	t.Share, t.Cap, t.Reserve = cmp.Or(req.GetShare(), t.Share), cmp.Or(req.Cap, t.Cap), cmp.Or(req.Reserve, t.Reserve)
	if req.Isolation != nil {
		t.Isolation = *req.Isolation
	}
	if req.RevokeTokens {
		t.TokenSha256 = nil
	}
	if hash := strings.ToLower(req.TokenSha256); hash != "" && !slices.Contains(t.TokenSha256, hash) {
		if slices.ContainsFunc(m.Tenancy.Tenants, func(other *nodev1.Tenancy_Tenant) bool { return slices.Contains(other.TokenSha256, hash) }) {
			return sandbox.BadRequest("another tenant has that token")
		}
		t.TokenSha256 = append(t.TokenSha256, hash)
	}
	switch {
	case len(m.Tenancy.Tenants) > maxTenants:
		return sandbox.BadRequest("a cluster may have %d tenants", maxTenants)
	case len(t.TokenSha256) > maxTokens:
		return sandbox.BadRequest("a tenant may have %d tokens: revoke the old ones", maxTokens)
	case overCap(t, sandbox.ResourcesOf(t.Reserve)):
		return sandbox.BadRequest("a tenant's reserve must be within its cap")
	}
	return nil
}

func checkName(name string) error {
	if len(name) > sandbox.MaxTenantBytes || !validName.MatchString(name) {
		return sandbox.BadRequest("a tenant's name must be 1 to %d small letters, digits, - or _, and begin with a letter or digit", sandbox.MaxTenantBytes)
	}
	return nil
}

func checkRequest(req *apiv1.SetTenantRequest) error {
	if req.Share != nil && (*req.Share < 1 || *req.Share > maxShare) {
		return sandbox.BadRequest("share must be from 1 to %d", maxShare)
	}
	for _, r := range []sandbox.Resources{sandbox.ResourcesOf(req.Cap), sandbox.ResourcesOf(req.Reserve)} {
		if min(r.Slots, r.CPUMillis, r.MemoryMiB) < 0 || max(r.Slots, r.CPUMillis, r.MemoryMiB) > maxAmount {
			return sandbox.BadRequest("each amount of a cap or a reserve must be from 0 to %d", maxAmount)
		}
	}
	if hash, err := hex.DecodeString(req.TokenSha256); req.TokenSha256 != "" && (err != nil || len(hash) != sha256.Size) {
		return sandbox.BadRequest("token_sha256 must be a token's SHA-256, in hexadecimal")
	}
	return cmp.Or(checkName(req.Name), sandbox.CheckIsolation(req.GetIsolation()))
}

// Remove takes a tenant out of a map.
func Remove(m *nodev1.ClusterMap, name string) error {
	if err := checkName(name); err != nil {
		return err
	}
	if name == sandbox.DefaultTenant {
		return sandbox.BadRequest("the default tenant cannot be removed")
	}
	i, found := find(m, name)
	if !found {
		return sandbox.NotFound("there is no tenant %s", name)
	}
	earlier := m.Tenancy.Removed
	m.Tenancy.Removed = append(earlier[max(0, len(earlier)+1-keptRemovals):], m.Tenancy.Tenants[i].Name)
	m.Tenancy.Tenants = slices.Delete(m.Tenancy.Tenants, i, i+1)
	return nil
}

// Describe gives a tenant's settings as the API shows them.
func Describe(t *nodev1.Tenancy_Tenant) *apiv1.Tenant {
	return &apiv1.Tenant{
		Name: sandbox.NameOfTenant(t.Name), Share: t.Share, Tokens: uint32(len(t.TokenSha256)), Isolation: t.Isolation,
		Cap: sandbox.ResourcesOf(t.Cap).Proto(), Reserve: sandbox.ResourcesOf(t.Reserve).Proto(),
	}
}
