package etcdlog

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"reflect"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/swarmbox/swarmbox/internal/platform/credentials"
)

// All listening and dialling is set up here.

const (
	// A stream that is silent for this long is dialled afresh, rather than left to TCP's backoff,
	// which can outlast a cut by as long again.
	streamTimeout = 1500 * time.Millisecond
	// dialTimeout is shorter than TCP's own wait between tries, so that a mended link is found soon.
	dialTimeout = 400 * time.Millisecond
	// transferTimeout ends a write or a copy of a peer's log that makes no progress.
	transferTimeout = 3 * time.Second
)

// etcd sends something on an idle stream three times in each ConnReadTimeout.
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

// newTransport returns a transport whose connections end after readTimeout of silence.
func newTransport(cfg Config, readTimeout time.Duration) (*http.Transport, error) {
	t, err := transport.NewTimeoutTransport(cfg.peerTLS(), dialTimeout, readTimeout, transferTimeout)
	if err != nil {
		return nil, err
	}
	// etcd 3.7 puts the timeouts in Dial, and then also sets DialContext, which net/http prefers.
	t.DialContext, t.Proxy = nil, nil
	return t, nil
}

// redialSilentStreams makes a server that has not started use newTransport for its Raft streams.
// With its own, for the reason given there, they never time out. etcd has no setting for this, so
// we reach into it. If a new version moves these fields, every test fails.
func redialSilentStreams(server *etcdserver.EtcdServer, cfg Config) error {
	streams, err := newTransport(cfg, streamTimeout)
	if err != nil {
		return err
	}
	raft := private[rafthttp.Transporter](server, "r", "transport")
	(*raft).RemoveAllPeers()
	*private[http.RoundTripper](*raft, "streamRt") = streams
	for replica := range cfg.Peers {
		if replica != cfg.Self {
			(*raft).AddPeer(memberID(replica), []string{cfg.peerURL(replica).String()})
		}
	}
	return nil
}

// private returns the address of an unexported field. It panics if there is none of type T.
func private[T any](owner any, path ...string) *T {
	field := reflect.ValueOf(owner).Elem()
	for _, name := range path {
		field = field.FieldByName(name)
	}
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}
