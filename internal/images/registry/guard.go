package registry

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"path"
	"slices"
	"syscall"
	"time"
)

const (
	// silenceLimit is how long a registry may send nothing.
	silenceLimit = 30 * time.Second
	// maxDocumentBytes bounds every answer but a blob. A manifest can take 200 times its size to decode.
	maxDocumentBytes = 512 << 10
	// maxHeadBytes bounds an answer's headers, and a URL, into which the library copies every scope that it was ever sent.
	maxHeadBytes = 64 << 10
	maxRedirects = 10
)

var errSilent = fmt.Errorf("the registry sent nothing for %v", silenceLimit)

// A guard is the HTTP transport. It keeps credentials off plain HTTP, bounds what a registry can make us do,
// and marks the network's failures as outages, so that they can be told from a damaged image.
type guard struct {
	// outward is for hosts that nobody has vouched for. It connects to no address of this machine's loopback or link.
	inner, outward *http.Transport
	insecure       []string
	// local is set for a registry on loopback, if those are allowed. No other may send us to the services there.
	local bool
	// registry is the HOST[:PORT] that the image names, and realms is a list of REGISTRY=HOST: see realms.go.
	registry string
	realms   []string
	limit    *rateLimit
}

func newGuard(insecure []string) guard {
	inner := http.DefaultTransport.(*http.Transport).Clone()
	inner.MaxResponseHeaderBytes = maxHeadBytes
	outward := inner.Clone()
	outward.DialContext = (&net.Dialer{Control: refuseLocal}).DialContext
	return guard{inner: inner, outward: outward, insecure: insecure}
}

var errLocal = errors.New("a registry at a loopback or link-local address needs the collectors' --insecure-registry")

// refuseLocal goes by the address that is dialled, since any name can stand for one.
func refuseLocal(_, address string, _ syscall.RawConn) error {
	to, err := netip.ParseAddrPort(address)
	if ip := to.Addr().Unmap().WithZone(""); ip.IsLoopback() || ip.IsUnspecified() || ip.IsLinkLocalUnicast() {
		return errLocal
	}
	return err
}

// transportFor lets a request reach a local address if the operator has allowed its host, or has set a proxy for it.
func (g guard) transportFor(req *http.Request) *http.Transport {
	if g.trusts(req) {
		return g.inner
	}
	if proxy, _ := http.ProxyFromEnvironment(req); proxy != nil { // if this fails, so will the request
		return g.inner
	}
	return g.outward
}

func isLoopback(u *url.URL) bool {
	return u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback()
}

func (g guard) trusts(req *http.Request) bool {
	return g.local && isLoopback(req.URL) || slices.Contains(g.insecure, req.URL.Host)
}

// firstOf returns the request that was redirected to this one, and how many times.
func firstOf(req *http.Request) (first *http.Request, redirects int) {
	for ; req.Response != nil; req = req.Response.Request {
		redirects++
	}
	return req, redirects
}

func (g guard) RoundTrip(req *http.Request) (*http.Response, error) {
	errPlain := fmt.Errorf("%s speaks plain HTTP, which needs the collectors' --insecure-registry", req.URL.Host)
	if req.URL.Scheme != "https" && !g.trusts(req) {
		return nil, errPlain
	}
	if len(req.URL.RawQuery) > maxHeadBytes {
		return nil, fmt.Errorf("the registry asked for a URL of over %d bytes", maxHeadBytes)
	}
	first, redirects := firstOf(req)
	if redirects > maxRedirects {
		return nil, fmt.Errorf("the registry sent over %d redirects", maxRedirects)
	}
	if err := cmp.Or(g.checkHost(req, first), g.limit.check()); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(req.Context())
	silence := time.AfterFunc(silenceLimit, func() { cancel(errSilent) })
	resp, err := g.transportFor(req).RoundTrip(req.WithContext(ctx))
	silence.Stop()
	if err == nil {
		g.limit.note(resp)
		isBlob := path.Base(path.Dir(first.URL.Path)) == "blobs" // whose manifest bounds it
		resp.Body = &guardedBody{body: resp.Body, silence: silence, cancel: cancel, isBlob: isBlob}
		return resp, nil
	}
	cancel(nil)
	if errors.Is(err, errLocal) {
		return nil, errLocal
	}
	if _, notTLS := errors.AsType[tls.RecordHeaderError](err); notTLS {
		return nil, errPlain
	}
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		return nil, err
	}
	return nil, Outage{err}
}

type guardedBody struct {
	body    io.ReadCloser
	silence *time.Timer
	cancel  context.CancelCauseFunc
	isBlob  bool
	bytes   int
}

func (b *guardedBody) Read(p []byte) (int, error) {
	b.silence.Reset(silenceLimit)
	defer b.silence.Stop()
	n, err := b.body.Read(p)
	b.bytes += n
	if !b.isBlob && b.bytes > maxDocumentBytes {
		return 0, fmt.Errorf("the registry sent an answer of over %d bytes", maxDocumentBytes)
	}
	return n, AsOutage(err)
}

func (b *guardedBody) Close() error {
	defer b.cancel(nil)
	return b.body.Close()
}
