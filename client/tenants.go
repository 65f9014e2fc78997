package client

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// NewToken draws a token for a tenant. The cluster is given only its hash, in SetTenantRequest.TokenSha256.
func NewToken() (token, sha256 string) {
	token = credentials.NewToken()
	return token, credentials.HashToken(token)
}

// SetTenant adds a tenant, or changes what the request names of one. It needs an operator's token.
func (c *Client) SetTenant(ctx context.Context, req *apiv1.SetTenantRequest) (*apiv1.Tenant, error) {
	return call(ctx, c, (*scheduler).SetTenant, req, manner{inTurn: true})
}

// RemoveTenant revokes a tenant's tokens and kills its sandboxes, if there is such a tenant. It needs an operator's token.
func (c *Client) RemoveTenant(ctx context.Context, name string) error {
	_, err := call(ctx, c, (*scheduler).RemoveTenant, &apiv1.RemoveTenantRequest{Name: name}, manner{inTurn: true})
	return err
}

// Tenants returns each tenant's settings and use. A tenant's token shows only its own.
func (c *Client) Tenants(ctx context.Context) ([]*apiv1.Tenant, error) {
	list, err := call(ctx, c, (*scheduler).ListTenants, &apiv1.Empty{}, manner{})
	return list.GetTenants(), err
}
