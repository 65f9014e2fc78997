package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"regexp"
	"sync"

	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/rpc/port"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/tenants"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

var errNoToken = apiv1.Errorf(apiv1.Error_unauthenticated, `the token is missing or wrong: set SWARMBOX_TOKEN, or send "Authorization: Bearer TOKEN"`)

// errTenantsUnknown sends a tenant's client to another scheduler, where errNoToken would make it give up.
var errTenantsUnknown = sandbox.Unavailable("this scheduler has yet to hear the present tenants from a ledger, so it cannot tell whether the token is a tenant's")

// A door authenticates callers, and charges their calls to the budget.
type door struct {
	// node is nil when the scheduler has no credentials.
	node    *credentials.Node
	tenants func() *tenants.Table
	site    port.Site
	calls   *budget.Budget
	// tunnelPrice is what a connection into a sandbox takes of calls.
	tunnelPrice int64
	// stopping ends just before the connections are closed.
	stopping context.Context
}

func newDoor(config Config) door {
	node := config.Network.Node
	site := port.Site{Trusting: node == nil && rpc.IsLoopback(config.Listener.Addr().String())}
	table := config.Tenants
	if table == nil {
		table = sync.OnceValue(func() *tenants.Table { return new(tenants.Tables).Of(&nodev1.ClusterMap{}) })
	}
	calls := budget.NewPerPeer(callBudgetBytes(config.MemoryBytes), tenantBudgetBytes(config.MemoryBytes))
	return door{node, table, site, calls, tunnelPrice(config.MemoryBytes, portLimits(config.MemoryBytes)), context.Background()}
}

func (d door) listener(guarded net.Listener) net.Listener {
	if d.node == nil {
		return guarded
	}
	config := d.node.PublicTLS()
	// The server's order wins. Browsers and curl offer both and get HTTP/1.1; gRPC offers only h2.
	config.NextProtos = []string{"http/1.1", "h2"}
	return tls.NewListener(guarded, config)
}

// isToken reports whether some text is any caller's token.
func (d door) isToken(text string) bool {
	_, err := d.identifyForStatus(text)
	return err == nil
}

// identify returns whom a token names, or nil if the cluster has no tenants to keep apart.
func (d door) identify(token string) (*tenants.Caller, error) {
	table := d.tenants()
	outdated := table.MayBeOutdated()
	if caller := table.OfToken(token); caller != nil && !outdated {
		return caller, nil
	}
	switch isOperator := d.node == nil || d.node.Admits("Bearer "+token); {
	case isOperator && (table.InUse() || d.node != nil && table.UnconfirmedFor(tenants.MapArrivesWithin)): // it may have missed the first tenant
		return &tenants.Caller{Operator: true}, nil
	case isOperator:
		return nil, nil
	case token != "" && outdated:
		return nil, errTenantsUnknown
	}
	return nil, errNoToken
}

// identifyForStatus goes by the tokens however old they are. A tenant must learn that its sandboxes are lost while no ledger answers,
// and the scheduler tells it nothing else.
func (d door) identifyForStatus(token string) (*tenants.Caller, error) {
	if caller := d.tenants().OfToken(token); caller != nil {
		return caller, nil
	}
	return d.identify(token)
}

// statusCall matches the calls that only read statuses by ID: a method of gRPC, or a method and path of HTTP.
var statusCall = regexp.MustCompile(`^(/swarmbox\.v1\.Swarmbox/(Get|GetBatch|Wait)|GET /v1/sandboxes/[\w-]+(/wait)?|POST /v1/sandboxes:batchGet)$`)

func (d door) identifierFor(call string) func(token string) (*tenants.Caller, error) {
	if d.tenants().MayBeOutdated() && statusCall.MatchString(call) {
		return d.identifyForStatus
	}
	return d.identify
}

func (d door) callerOf(r *http.Request) (*tenants.Caller, error) {
	identify := d.identifierFor(r.Method + " " + r.URL.Path)
	if token := r.Header.Get(tokenHeader); token != "" {
		if caller, err := identify(token); err != errNoToken {
			return caller, err
		}
	}
	// A caller may have nothing to set but a URL, which can hold a password.
	if _, token, ok := r.BasicAuth(); ok {
		return identify(token)
	}
	return identify(credentials.Bearer(r.Header.Get("Authorization")))
}

func (d door) requireToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller, err := d.callerOf(r)
		if err != nil {
			writeError(w, err)
			return
		}
		ctx, done := tenants.UntilRevoked(tenants.WithCaller(r.Context(), caller))
		defer done()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

func requireOperator(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !tenants.CallerOf(r.Context()).IsOperator() {
			writeError(w, tenants.ErrNotOperator)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// admit refuses other sites, and lets a connection stay if its caller has the token.
func (d door) admit(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		known, err := false, d.site.Check(r)
		if err != nil {
			err = apiv1.Errorf(apiv1.Error_forbidden, "%v", err)
		} else if _, stranger := d.callerOf(r); stranger == nil {
			err = port.OfRequest(r).Admit()
			known = err == nil
		}
		if !known {
			// An unauthenticated connection is soon closed anyway. Close it now, and not in the middle of its next
			// request.
			w.Header().Set("Connection", "close")
		}
		if err != nil {
			writeError(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}
