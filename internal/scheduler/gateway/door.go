package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"

	"google.golang.org/grpc"
	"google.golang.org/grpc/tap"

	"github.com/swarmbox/swarmbox/internal/platform/credentials"
	"github.com/swarmbox/swarmbox/internal/platform/rpc"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

var errNoToken = apiv1.Errorf(apiv1.Error_unauthenticated, `the token is missing or wrong: set SWARMBOX_TOKEN, or send "Authorization: Bearer TOKEN"`)

// A door decides who gets in.
type door struct {
	// node is nil when the scheduler has no credentials.
	node     *credentials.Node
	loopback bool
}

func newDoor(config Config) door {
	return door{config.Network.Node, rpc.IsLoopback(config.Listener.Addr().String())}
}

func (d door) listener(plain net.Listener) net.Listener {
	if d.node == nil {
		return plain
	}
	config := d.node.PublicTLS()
	// The server's order wins. Browsers and curl offer both and get HTTP/1.1; gRPC offers only h2.
	config.NextProtos = []string{"http/1.1", "h2"}
	return tls.NewListener(plain, config)
}

func (d door) grpcOptions() []grpc.ServerOption {
	if d.node == nil {
		return nil
	}
	// A tap sees a call's headers before its body is read, so a stranger cannot make us buffer one.
	return []grpc.ServerOption{grpc.InTapHandle(func(ctx context.Context, call *tap.Info) (context.Context, error) {
		if values := call.Header["authorization"]; len(values) != 1 || !d.node.Admits(values[0]) {
			return nil, errNoToken
		}
		return ctx, nil
	})}
}

func (d door) requireToken(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		authorization := r.Header.Get("Authorization")
		// A caller of /run_code may have nothing to set but a URL, which can hold a password.
		if _, token, ok := r.BasicAuth(); ok {
			authorization = "Bearer " + token
		}
		if d.node != nil && !d.node.Admits(authorization) {
			writeError(w, errNoToken)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// refuseOtherSites keeps a web page from using its visitor's browser to reach a cluster that trusts
// loopback: either by posting across origins, or by pointing its own host name at 127.0.0.1.
func (d door) refuseOtherSites(next http.Handler) http.Handler {
	origins := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case origins.Check(r) != nil:
			writeError(w, apiv1.Errorf(apiv1.Error_forbidden, "pages from other sites may not use this API"))
		case d.node == nil && d.loopback && !isLocalName(r.Host):
			writeError(w, apiv1.Errorf(apiv1.Error_forbidden, "without credentials, reach this scheduler as localhost or by its IP address"))
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// isLocalName says whether nobody else's DNS can decide what host means.
func isLocalName(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	return name == "localhost" || net.ParseIP(name) != nil
}
