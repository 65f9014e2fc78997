package proxy

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"time"

	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
)

// Relay passes requests on to the first of some schedulers that takes a connection, so that one address can serve the
// public API too. secure is nil for a cluster without credentials.
func Relay(schedulers []string, secure *tls.Config) http.Handler {
	r := &relay{schedulers: schedulers, secure: secure}
	r.plain, r.grpc = r.reverseProxy(false), r.reverseProxy(true)
	return r
}

type relay struct {
	schedulers  []string
	secure      *tls.Config
	plain, grpc http.Handler
}

// idleFor is less than a scheduler allows, so that it closes no connection just as that is used again.
const idleFor = time.Minute

func (r *relay) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	switch {
	case request.ProtoMajor == 2: // which to a scheduler means gRPC
		r.grpc.ServeHTTP(w, request)
	case request.Header.Get("Upgrade") != "" || !request.ProtoAtLeast(1, 1):
		r.splice(w, request)
	default:
		_ = http.NewResponseController(w).EnableFullDuplex() // a server in a sandbox may answer before it has read the request
		r.plain.ServeHTTP(w, request)
	}
}

func (r *relay) dial(ctx context.Context, _, _ string) (conn net.Conn, err error) {
	for _, address := range r.schedulers {
		if conn, err = new(net.Dialer).DialContext(ctx, "tcp", address); err == nil {
			break
		}
	}
	return conn, err
}

func (r *relay) reverseProxy(http2 bool) http.Handler {
	scheme, protocols := "http", &http.Protocols{}
	if r.secure != nil {
		scheme = "https"
	}
	protocols.SetHTTP1(!http2)
	protocols.SetHTTP2(http2)
	protocols.SetUnencryptedHTTP2(http2)
	return &httputil.ReverseProxy{
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL.Scheme, p.Out.URL.Host, p.Out.URL.RawQuery = scheme, r.schedulers[0], p.In.URL.RawQuery
		},
		Transport:     &http.Transport{DialContext: r.dial, TLSClientConfig: r.secure.Clone(), Protocols: protocols, DisableCompression: true, IdleConnTimeout: idleFor},
		FlushInterval: -1,
		ErrorHandler:  writeUnavailable,
		ErrorLog:      log.New(io.Discard, "", 0), // its callers see each failure
	}
}

// splice hands the whole connection on. It is for data that ends with its connection, where a reverse proxy would turn a
// break into an orderly end.
func (r *relay) splice(w http.ResponseWriter, request *http.Request) {
	head, _ := httputil.DumpRequest(request, false) // it reads no body, and so cannot fail
	scheduler, err := r.dial(request.Context(), "", "")
	if err != nil {
		writeUnavailable(w, request, err)
		return
	}
	defer scheduler.Close()
	caller, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		writeUnavailable(w, request, err)
		return
	}
	if r.secure != nil {
		scheduler = tls.Client(scheduler, r.secure)
	}
	inside, outside := endOf(scheduler), endOf(caller)
	early, _ := buffered.Peek(buffered.Reader.Buffered())
	_, _ = inside.Write(append(head, early...)) // Join finds out
	tunnel.Join(outside, inside)
}

func endOf(conn net.Conn) tunnel.End {
	if secure, ok := conn.(*tls.Conn); ok {
		return tunnel.NewSocket(secure, secure.NetConn().(*net.TCPConn))
	}
	return tunnel.NewSocket(conn.(*net.TCPConn), conn.(*net.TCPConn))
}

func writeUnavailable(w http.ResponseWriter, _ *http.Request, err error) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusServiceUnavailable)
	_, _ = fmt.Fprintf(w, `{"code":"unavailable","message":%q,"retryable":true}`, "no scheduler answered: "+err.Error())
}
