package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// NewToken draws a token for a tenant. The cluster is given only its hash, in SetTenantRequest.TokenSha256.
func NewToken() (token, sha256 string) {
	token = credentials.NewToken()
	return token, credentials.HashToken(token)
}

// SetTenant adds a tenant, or changes what the request names of one. It needs an operator's token.
// No late copy of the call undoes a later call, whether or not this one succeeds.
func (c *Client) SetTenant(ctx context.Context, req *apiv1.SetTenantRequest) (tenant *apiv1.Tenant, err error) {
	key := cmp.Or(req.GetKey(), rand.Text())
	err = c.changeTenant(ctx, req.GetUnchangedSince(), func(version uint64) (err error) {
		dated := cmp.Or(req.CloneVT(), &apiv1.SetTenantRequest{})
		dated.Key, dated.UnchangedSince = key, version
		tenant, err = call(ctx, c, (*scheduler).SetTenant, dated, manner{inTurn: true})
		return err
	})
	return tenant, err
}

// changeTenant sends a change with the present version of the tenants, until no other comes between. A caller's own version is sent once.
func (c *Client) changeTenant(ctx context.Context, version uint64, send func(version uint64) error) error {
	const listLag = 200 * time.Millisecond
	if version != 0 {
		return send(version)
	}
	for {
		list, err := call(ctx, c, (*scheduler).ListTenants, &apiv1.Empty{}, manner{})
		if err == nil {
			err = send(list.GetVersion())
		}
		if e, ok := errors.AsType[*Error](err); !ok || e.Code != apiv1.Error_conflict || !ctxtime.Sleep(ctx, listLag) {
			return err
		}
	}
}

// RemoveTenant revokes a tenant's tokens and kills its sandboxes, if there is such a tenant. It needs an operator's token.
func (c *Client) RemoveTenant(ctx context.Context, name string) error {
	key := rand.Text()
	return c.changeTenant(ctx, 0, func(version uint64) error {
		req := &apiv1.RemoveTenantRequest{Name: name, Key: key, UnchangedSince: version}
		_, err := call(ctx, c, (*scheduler).RemoveTenant, req, manner{inTurn: true})
		return err
	})
}

// Tenants returns each tenant's settings and use. A tenant's token shows only its own.
func (c *Client) Tenants(ctx context.Context) ([]*apiv1.Tenant, error) {
	list, err := call(ctx, c, (*scheduler).ListTenants, &apiv1.Empty{}, manner{})
	return list.GetTenants(), err
}
