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
	// valid ends when a tenant's token is revoked. It is nil for an operator.
	valid  context.Context
	revoke func()
}

// ErrRevoked ends the calls that are open when their token is revoked.
var ErrRevoked = apiv1.Errorf(apiv1.Error_unauthenticated, "the token has been revoked")

// AfterRevocation is context.AfterFunc for the end of the caller's token.
func (c *Caller) AfterRevocation(f func()) (stop func() bool) {
	if c == nil || c.valid == nil {
		return func() bool { return true }
	}
	return context.AfterFunc(c.valid, f)
}

// UntilRevoked returns a context that also ends, with ErrRevoked as its cause, when its caller's token does.
func UntilRevoked(ctx context.Context) (_ context.Context, done func()) {
	c := CallerOf(ctx)
	if c.IsOperator() {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	stop := c.AfterRevocation(func() { cancel(ErrRevoked) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// IsRevoked is for a context from UntilRevoked.
func IsRevoked(ctx context.Context) bool {
	return ctx.Err() != nil && context.Cause(ctx) == error(ErrRevoked)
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
