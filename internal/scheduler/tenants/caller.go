package tenants

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// ErrNotOperator answers a tenant that makes an operator's call.
var ErrNotOperator = apiv1.Errorf(apiv1.Error_forbidden, "this needs an operator's token, and that one is a tenant's")

// A Caller is whom a token names.
type Caller struct {
	// Tenant is empty for the default tenant, as which an operator makes and reads sandboxes.
	Tenant   string
	Operator bool
}

type callerKey struct{}

// WithCaller takes nil for a call that may reach anything: one of a cluster that has no tenants, or a scheduler's own.
func WithCaller(ctx context.Context, c *Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

// CallerOf returns nil unless the call is confined to a tenant.
func CallerOf(ctx context.Context) *Caller {
	c, _ := ctx.Value(callerKey{}).(*Caller)
	return c
}

// IsOperator reports whether the caller may run the cluster.
func (c *Caller) IsOperator() bool { return c == nil || c.Operator }

// Name is the tenant's as people see it, or empty if the call is confined to none.
func (c *Caller) Name() string {
	if c == nil {
		return ""
	}
	return sandbox.NameOfTenant(c.Tenant)
}

// Of returns a call's tenant.
func Of(ctx context.Context) string {
	if c := CallerOf(ctx); c != nil {
		return c.Tenant
	}
	return ""
}
