package etcdlog

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"
)

// listen serves the peer port until the server is closed.
func listen(address string, handler http.Handler) (*http.Server, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("ledger peer port: %w", err)
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	go server.Serve(listener)
	return server, nil
}

func peerURL(address string) url.URL { return url.URL{Scheme: "http", Host: address} }

func (l *Log) handler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if m := l.member.Load(); m != nil {
			m.handler.ServeHTTP(w, r)
			return
		}
		http.Error(w, "etcd is not running", http.StatusServiceUnavailable)
	})
}
