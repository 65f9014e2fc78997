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

// A Relay passes requests on to the first of some schedulers that takes a connection, so that one address can serve the
// public API too.
type Relay struct {
	schedulers []string
	secure     *tls.Config
	plain      http.Handler
}

// idleFor is less than a scheduler allows, so that it closes no connection just as that is used again.
const idleFor = time.Minute

// NewRelay is given no secure for a cluster without credentials.
func NewRelay(schedulers []string, secure *tls.Config) *Relay {
	r := &Relay{schedulers: schedulers, secure: secure}
	scheme := "http"
	if secure != nil {
		scheme = "https"
	}
	r.plain = &httputil.ReverseProxy{
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL.Scheme, p.Out.URL.Host, p.Out.URL.RawQuery = scheme, schedulers[0], p.In.URL.RawQuery
		},
		Transport:     &http.Transport{DialContext: r.dial, TLSClientConfig: secure.Clone(), DisableCompression: true, IdleConnTimeout: idleFor},
		FlushInterval: -1,
		ErrorHandler:  writeUnavailable,
		ErrorLog:      log.New(io.Discard, "", 0), // its callers see each failure
	}
	return r
}

// serveBehind gives the relay all that a server's routes lack, and every connection of HTTP/2, which to a scheduler means
// gRPC. Those are handed on whole: a reverse proxy loses the status of some answers that have no body, and queues calls
// beyond its own limit on streams.
func (r *Relay) serveBehind(server *http.Server, routes *http.ServeMux) {
	routes.HandleFunc("/", r.serveHTTP1)
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == "PRI" && request.ProtoMajor == 2 { // with no TLS, HTTP/2 begins as if it were this request
			r.hijack(w, request, []byte("PRI * HTTP/2.0\r\n\r\n"))
			return
		}
		next.ServeHTTP(w, request)
	})
	server.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){"h2": func(_ *http.Server, caller *tls.Conn, _ http.Handler) {
		if scheduler, err := r.dial(context.Background(), "", ""); err == nil { // or else the caller's connection is closed
			r.splice(caller, scheduler, "h2", nil)
		}
	}}
}

func (r *Relay) serveHTTP1(w http.ResponseWriter, request *http.Request) {
	// Here data ends with its connection, and a reverse proxy would turn a break into an orderly end.
	if request.Header.Get("Upgrade") != "" || !request.ProtoAtLeast(1, 1) {
		head, _ := httputil.DumpRequest(request, false) // it reads no body, and so cannot fail
		r.hijack(w, request, head)
		return
	}
	_ = http.NewResponseController(w).EnableFullDuplex() // a server in a sandbox may answer before it has read the request
	r.plain.ServeHTTP(w, request)
}

func (r *Relay) dial(ctx context.Context, _, _ string) (conn net.Conn, err error) {
	for _, address := range r.schedulers {
		if conn, err = new(net.Dialer).DialContext(ctx, "tcp", address); err == nil {
			break
		}
	}
	return conn, err
}

// hijack hands on a request's whole connection. head is what the server has read of it.
func (r *Relay) hijack(w http.ResponseWriter, request *http.Request, head []byte) {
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
	early, _ := buffered.Peek(buffered.Reader.Buffered())
	r.splice(caller, scheduler, "http/1.1", append(head, early...))
}

// splice closes both connections. protocol is what to ask for if there is TLS.
func (r *Relay) splice(caller, scheduler net.Conn, protocol string, first []byte) {
	if r.secure != nil {
		secure := r.secure.Clone()
		secure.NextProtos = []string{protocol}
		scheduler = tls.Client(scheduler, secure)
	}
	inside, outside := endOf(scheduler), endOf(caller)
	_, _ = inside.Write(first) // Join finds out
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
