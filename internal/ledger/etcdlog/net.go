package etcdlog

import (
	"fmt"
	"net/http"
	"net/url"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// All listening and dialling is set up here.

const (
	// A stream that is silent for this long is dialled afresh, rather than left to TCP's backoff,
	// which can outlast a cut by as long again.
	streamTimeout = 1500 * time.Millisecond
	// transferTimeout ends a write or a copy of a peer's log that makes no progress.
	transferTimeout = 3 * time.Second
)

func init() { rafthttp.ConnReadTimeout = streamTimeout }

// peerTLS secures the peer port, for etcd and for us, in both directions. Empty means plain TCP.
func (Config) peerTLS() transport.TLSInfo { return transport.TLSInfo{} }

func (Config) scheme() string { return "http" }

func (c Config) peerURL(replica int) *url.URL {
	return &url.URL{Scheme: c.scheme(), Host: c.Peers[replica]}
}

// listen serves the peer port until the server is closed.
func listen(cfg Config, handler http.Handler) (*http.Server, error) {
	listener, err := transport.NewListenerWithOpts(cfg.Listen, cfg.scheme(),
		transport.WithTLSInfo(new(cfg.peerTLS())), transport.WithTimeout(0, transferTimeout))
	if err != nil {
		return nil, fmt.Errorf("ledger peer port: %w", err)
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	go server.Serve(listener)
	return server, nil
}

// newClient returns the client for join's questions. etcd makes its own, from peerTLS.
func newClient(cfg Config) (*http.Client, error) {
	// An answer may be a while in starting: the peer first commits an entry and reads its WAL.
	dialler, err := transport.NewTimeoutTransport(cfg.peerTLS(), streamTimeout, requestTimeout+transferTimeout, transferTimeout)
	if err != nil {
		return nil, err
	}
	dialler.Proxy = nil
	return &http.Client{Transport: dialler}, nil
}
