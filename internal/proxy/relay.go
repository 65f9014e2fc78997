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
)

// Relay passes requests on to the first of some schedulers that takes a connection, so that one address can serve the
// public API too. secure is nil for a cluster without credentials.
func Relay(schedulers []string, secure *tls.Config) http.Handler {
	dial := func(ctx context.Context, network, _ string) (conn net.Conn, err error) {
		for _, address := range schedulers {
			if conn, err = new(net.Dialer).DialContext(ctx, network, address); err == nil {
				break
			}
		}
		return conn, err
	}
	scheme := "http"
	if secure != nil {
		scheme = "https"
	}
	// To a scheduler, HTTP/2 means gRPC.
	over := func(http2 bool) http.Handler {
		protocols := &http.Protocols{}
		protocols.SetHTTP1(!http2)
		protocols.SetHTTP2(http2)
		protocols.SetUnencryptedHTTP2(http2)
		return &httputil.ReverseProxy{
			Rewrite: func(p *httputil.ProxyRequest) {
				p.Out.URL.Scheme, p.Out.URL.Host, p.Out.URL.RawQuery = scheme, schedulers[0], p.In.URL.RawQuery
			},
			Transport:     &http.Transport{DialContext: dial, TLSClientConfig: secure.Clone(), Protocols: protocols, DisableCompression: true},
			FlushInterval: -1,
			ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
				w.Header().Set("Content-Type", "application/json")
				w.WriteHeader(http.StatusServiceUnavailable)
				_, _ = fmt.Fprintf(w, `{"code":"unavailable","message":%q,"retryable":true}`, "no scheduler answered: "+err.Error())
			},
			ErrorLog: log.New(io.Discard, "", 0), // its callers see each failure
		}
	}
	plain, grpc := over(false), over(true)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor == 2 {
			grpc.ServeHTTP(w, r)
			return
		}
		_ = http.NewResponseController(w).EnableFullDuplex() // a server in a sandbox may answer before it has read the request
		plain.ServeHTTP(w, r)
	})
}
