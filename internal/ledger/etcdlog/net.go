package etcdlog

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/swarmbox/swarmbox/internal/credentials"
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
func (c Config) peerTLS() transport.TLSInfo {
	if c.Credentials == nil {
		return transport.TLSInfo{}
	}
	file := func(name string) string { return filepath.Join(c.Credentials.Dir, name) }
	return transport.TLSInfo{
		CertFile: file(credentials.CertFile), KeyFile: file(credentials.KeyFile), TrustedCAFile: file(credentials.CAFile),
		ClientCertAuth: true, MinVersion: tls.VersionTLS13,
		// Both ends must be ledgers. Certificates bear a role, and no address to check.
		ServerName: credentials.Ledger.Host(), AllowedHostnames: []string{credentials.Ledger.Host()}, SkipClientSANVerify: true,
	}
}

func (c Config) scheme() string {
	if c.Credentials == nil {
		return "http"
	}
	return "https"
}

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
