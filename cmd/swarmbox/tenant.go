package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func init() { root.AddCommand(tenantCommand()) }

func tenantCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tenant",
		Short: "List the cluster's tenants and their use, or add, change or remove one",
		Long: `A tenant is a team that sees only its own runs, and has a share of a full fleet. See docs/tenants.md.
With no subcommand, list the tenants and their use. A tenant's token shows only its own.`,
		Args: cobra.NoArgs,
	}
	cmd.AddCommand(setTenantCommand(true), setTenantCommand(false), removeTenantCommand())
	return withSession(withJSON(cmd), func(ctx context.Context, s session, _ []string) error {
		tenants, err := s.Tenants(ctx)
		if err == nil {
			s.show.Tenants(tenants)
		}
		return err
	})
}

func setTenantCommand(adds bool) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set NAME",
		Short: "Change a tenant. What is left out stays as it was",
		Example: `  swarmbox tenant set evals --share 2 --cap sandboxes=0
  swarmbox tenant set evals --new-token --revoke-tokens`,
		Args: cobra.ExactArgs(1),
	}
	req, newToken, flags := &apiv1.SetTenantRequest{}, adds, cmd.Flags()
	share := flags.Uint32("share", 1, "its weight when tenants compete for a full fleet")
	limit := flags.StringToInt64("cap", nil, "the most that it may hold, as sandboxes=N,cpu-millis=N,memory-mib=N; an amount that is 0 or left out has no cap")
	reserve := flags.StringToInt64("reserve", nil, "what others cannot take, in the same form")
	isolation := flags.String("require-isolation", "", requireIsolationHelp+", or empty to let each create choose")
	if adds {
		cmd.Use, cmd.Short = "add NAME", "Add a tenant, and print its token"
		cmd.Example = "  swarmbox tenant add evals --cap sandboxes=5000 --reserve sandboxes=100,cpu-millis=100000,memory-mib=51200 > evals.token"
	} else {
		flags.BoolVar(&newToken, "new-token", false, "give it another token, and print that")
		flags.BoolVar(&req.RevokeTokens, "revoke-tokens", false, "revoke the tokens that it had")
	}
	return withSession(cmd, func(ctx context.Context, s session, args []string) (err error) {
		req.Name = args[0]
		if flags.Changed("share") {
			req.Share = share
		}
		if flags.Changed("require-isolation") {
			req.Isolation = isolation
		}
		if req.Cap, err = parseAmounts(*limit); err != nil {
			return fmt.Errorf("--cap: %w", err)
		}
		if req.Reserve, err = parseAmounts(*reserve); err != nil {
			return fmt.Errorf("--reserve: %w", err)
		}
		switch exists, err := hasTenant(ctx, s, req.Name); {
		case err != nil:
			return err
		case adds && exists:
			return fmt.Errorf("there is a tenant %s already: see `swarmbox tenant set`", req.Name)
		case !adds && !exists:
			return fmt.Errorf("there is no tenant %q: see `swarmbox tenant add`", req.Name)
		}
		var token string
		if newToken {
			token, req.TokenSha256 = client.NewToken()
		}
		tenant, err := s.SetTenant(ctx, req)
		if err == nil && newToken {
			fmt.Fprintln(s.show.Out, token)
		} else if err == nil {
			s.show.Tenants([]*apiv1.Tenant{tenant})
		}
		return err
	})
}

func hasTenant(ctx context.Context, s session, name string) (bool, error) {
	tenants, err := s.Tenants(ctx)
	return name == sandbox.DefaultTenant || slices.ContainsFunc(tenants, func(t *apiv1.Tenant) bool { return t.Name == name }), err
}

// parseAmounts returns nil for a flag that was not given.
func parseAmounts(amounts map[string]int64) (*apiv1.Resources, error) {
	if len(amounts) == 0 {
		return nil, nil
	}
	r := &apiv1.Resources{}
	fields := map[string]*int64{"sandboxes": &r.Slots, "cpu-millis": &r.CpuMillis, "memory-mib": &r.MemoryMib}
	for name, amount := range amounts {
		if fields[name] == nil {
			return nil, fmt.Errorf("%q is not sandboxes, cpu-millis or memory-mib", name)
		}
		*fields[name] = amount
	}
	return r, nil
}

func removeTenantCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NAME",
		Short: "Revoke a tenant's tokens, and kill its sandboxes",
		Long: `Revoke a tenant's tokens, and kill its sandboxes. Its results, images and snapshots expire as they would have.
Until then, a tenant that is added under the same name has them.`,
		Args: cobra.ExactArgs(1),
	}
	return withSession(cmd, func(ctx context.Context, s session, args []string) error {
		existed, err := hasTenant(ctx, s, args[0])
		if err == nil {
			err = s.RemoveTenant(ctx, args[0]) // even if not, since an earlier try may have left sandboxes
		}
		if err == nil && !existed {
			return fmt.Errorf("there is no tenant %s", args[0])
		}
		return err
	})
}

const requireIsolationHelp = "gvisor, to give every sandbox a kernel of its own"
