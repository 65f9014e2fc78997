package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/rpc/port"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

var errNoToken = apiv1.Errorf(apiv1.Error_unauthenticated, `the token is missing or wrong: set SWARMBOX_TOKEN, or send "Authorization: Bearer TOKEN"`)

// A door authenticates callers, and charges their calls to the budget.
type door struct {
	// node is nil when the scheduler has no credentials.
	node  *credentials.Node
	site  port.Site
	calls *budget.Budget
	// tunnelPrice is what a connection into a sandbox takes of calls.
	tunnelPrice int64
	// stopping ends just before the connections are closed.
	stopping context.Context
}

func newDoor(config Config) door {
	node := config.Network.Node
	site := port.Site{Trusting: node == nil && rpc.IsLoopback(config.Listener.Addr().String())}
	return door{node, site, budget.New(callBudgetBytes(config.MemoryBytes)), tunnelPrice(config.MemoryBytes, portLimits(config.MemoryBytes)), context.Background()}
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

func (d door) hasToken(r *http.Request) bool {
	authorization := r.Header.Get("Authorization")
	// A caller may have nothing to set but a URL, which can hold a password.
	if _, token, ok := r.BasicAuth(); ok {
		authorization = "Bearer " + token
	}
	return d.node == nil || d.node.Admits(authorization) || d.node.Admits("Bearer "+r.Header.Get(tokenHeader))
}

func (d door) requireToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !d.hasToken(r) {
			writeError(w, errNoToken)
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
		} else if d.hasToken(r) {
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
