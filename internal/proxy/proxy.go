// Package proxy serves other projects' protocols on the trainer's own machine, over the Go client: E2B's API, and
// SandboxFusion's /run_code.
//
// Their own clients give calls no ID, know one address, and score a broken connection as the program's failure. Here the
// only link that they depend on is loopback. Keys, call IDs and failover are the Go client's.
package proxy

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/proxy/e2b"
	"github.com/swarmbox/swarmbox/internal/proxy/keeper"
	"github.com/swarmbox/swarmbox/internal/proxy/runcode"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/rpc/port"
)

const runCodePath = "/run_code"

// Config says what to serve, and where.
type Config struct {
	// Listener must be on loopback. Unless there are Credentials, it decides who may call.
	Listener net.Listener
	Client   *client.Client
	// E2BBaseImage, if set, is the image for E2B's default template.
	E2BBaseImage string
	// E2BPack is as for sandbox.Pack.
	E2BPack uint32
	// RunCodePreload are the modules to preload for the Python of /run_code.
	RunCodePreload []string
	// Credentials, if set, are a scheduler's. They turn on TLS, and ask each caller for the cluster's token.
	Credentials *credentials.Node
	// Relay, if set, gets gRPC and every other path.
	Relay  *Relay
	Logger *slog.Logger
}

type connKey struct{}

// Serve serves until ctx ends, and closes the listener.
func Serve(ctx context.Context, config Config) error {
	tokens := e2b.NewAccessTokens()
	routes := http.NewServeMux()
	for pattern, handler := range e2b.Routes(e2b.Config{Client: config.Client, BaseImage: config.E2BBaseImage, Pack: config.E2BPack, Tokens: tokens, HungUp: hungUp}) {
		routes.Handle(pattern, requireToken(config.Credentials, tokens, handler))
	}
	routes.Handle("POST "+runCodePath, requireToken(config.Credentials, nil, runcode.Handler(config.Client, config.Logger, config.RunCodePreload...)))

	// No connection is closed for being idle, since its caller might be sending a call just then.
	server := &http.Server{
		Handler: refuseOtherSites(port.Site{Trusting: config.Credentials == nil}, e2b.RefuseOtherPorts(routes)),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, conn)
		},
		ConnState: keeper.NoteState,
		ErrorLog:  slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}
	if config.Relay != nil {
		config.Relay.serveBehind(server, routes)
	}
	listener := config.Listener
	if config.Credentials != nil {
		secure := config.Credentials.PublicTLS()
		secure.NextProtos = []string{"http/1.1", "h2"} // only gRPC offers h2 alone
		listener = tls.NewListener(listener, secure)
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

func hungUp(r *http.Request) bool { return port.HungUp(r.Context().Value(connKey{}).(net.Conn)) }

func refuseOtherSites(site port.Site, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := site.Check(r); err != nil {
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// requireToken also admits a sandbox's own access token, if tokens is set.
func requireToken(node *credentials.Node, tokens e2b.AccessTokens, next http.Handler) http.Handler {
	if node == nil {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A caller of /run_code may have nothing to set but a URL, which can hold a password.
		_, password, _ := r.BasicAuth()
		if !node.Admits(r.Header.Get("Authorization")) && !node.Admits("Bearer "+cmp.Or(r.Header.Get(e2b.KeyHeader), password)) && !tokens.Admit(r) {
			http.Error(w, "the key must be the cluster's token", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// Environment returns this process's variables, and those that point E2B's SDKs and SandboxFusion's clients at a proxy.
func Environment(address net.Addr) []string {
	url := "http://" + address.String()
	host, _, _ := net.SplitHostPort(address.String())
	direct := strings.TrimPrefix(cmp.Or(os.Getenv("no_proxy"), os.Getenv("NO_PROXY"))+","+host, ",")
	if strings.HasPrefix(direct, "*,") { // which means every host only if it stands alone
		direct = "*"
	}
	return append(os.Environ(),
		"E2B_API_URL="+url, "E2B_SANDBOX_URL="+url, "E2B_API_KEY=e2b_"+strings.Repeat("0", 40),
		"SANDBOX_FUSION_ENDPOINT="+url, "SANDBOX_FUSION_URL="+url+runCodePath,
		"SLIME_AGENT_SANDBOX_IMAGE_METADATA_KEY="+e2b.ImageMetadata,
		"no_proxy="+direct, "NO_PROXY="+direct,
	)
}
