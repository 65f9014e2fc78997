package gateway

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/rpc/port"
	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/tenants"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	portRoute = "/v1/sandboxes/{id}/ports/{port}"
	// tunnelBytes covers a connection's buffers, and what may pile up on its way from the worker.
	tunnelBytes = 512 << 10
	// maxInsideHeaderBytes bounds the headers that a sandbox answers with.
	maxInsideHeaderBytes = 16 << 10
	// endWait is how long the end of a proxied request waits for a sandbox that does not read.
	endWait = time.Second
)

// A PortDialer connects to a port inside a sandbox. The service is empty unless the port is named as SERVICE:PORT.
type PortDialer func(ctx context.Context, id, service string, port uint16) (tunnel.End, error)

// servePorts adds two routes. The port's own path upgrades to raw TCP, and those below it are proxied as HTTP.
func (d door) servePorts(routes *http.ServeMux, dial PortDialer) {
	routes.Handle("GET "+portRoute, d.withTunnel(dial, serveTCP))
	routes.Handle(portRoute+"/", d.withoutTokens(d.withTunnel(dial, proxyHTTP)))
}

// belowPort divides an escaped path into a port's own, and the sandbox's.
var belowPort = regexp.MustCompile(`^(/v1/sandboxes/[^/]+/ports/[^/]+)(/.*)$`)

// notInPath finds what a path may hold only escaped, though browsers and curl send some of it raw.
var notInPath = regexp.MustCompile(`[^\w.~!$&'()*+,;=:@\[\]%/-]`)

// sentPath keeps each escape of a path. If it also has such a character, EscapedPath would turn %2F into a slash.
func sentPath(u *url.URL) string {
	return notInPath.ReplaceAllStringFunc(cmp.Or(u.RawPath, u.EscapedPath()), url.PathEscape)
}

// routedByPort hides the sandbox's part of a path from a ServeMux, which would clean it. The request's RequestURI keeps it.
func routedByPort(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if parts := belowPort.FindStringSubmatch(sentPath(r.URL)); parts != nil {
			r.URL.RawPath = parts[1] + "/"
			r.URL.Path, _ = url.PathUnescape(r.URL.RawPath) // the server has parsed it
		}
		next.ServeHTTP(w, r)
	}
}

func (d door) withoutTokens(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !d.removeTokens(r) {
			writeError(w, sandbox.BadRequest("the URL holds the cluster's token, which the sandbox must not see"))
			return
		}
		next.ServeHTTP(w, r)
	}
}

// portOf divides the [SERVICE:]PORT of a request's path.
func portOf(r *http.Request) (service, digits string) {
	named := r.PathValue("port")
	colon := strings.Index(named, ":")
	return named[:max(colon, 0)], named[colon+1:]
}

func (d door) withTunnel(dial PortDialer, serve func(http.ResponseWriter, *http.Request, tunnel.End)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		service, digits := portOf(r)
		number, err := strconv.ParseUint(digits, 10, 16)
		if err != nil || number == 0 {
			writeError(w, sandbox.BadRequest("a port is a number from 1 to 65535"))
			return
		}
		conn := port.OfRequest(r)
		held, evict := context.WithCancel(d.stopping)
		defer evict()
		caller := tenants.CallerOf(r.Context())
		defer caller.AfterRevocation(evict)()
		hold := d.calls.OpenFor(caller.Name(), d.tunnelPrice, budget.Half, evict) // a sandbox decides how long it lasts, so it must leave room for commands
		if hold == nil {
			writeError(w, budget.ErrShort)
			return
		}
		defer hold.Close()
		conn.SetBusy(true)
		defer conn.SetBusy(false)
		inside, err := dial(r.Context(), r.PathValue("id"), service, uint16(number))
		if err != nil {
			writeError(w, err)
			return
		}
		defer inside.Close()
		defer context.AfterFunc(held, func() {
			_ = socketOf(r).SetLinger(0) // a reset, so that it does not read as the end of the data
			conn.Abort()
			inside.Close()
		})()
		serve(w, r, evictable{inside, hold})
	}
}

// An evictable connection can lose its hold while the sandbox does not read, and once its client has ended and the sandbox
// is silent. In both cases the client may be long gone.
type evictable struct {
	tunnel.End
	hold *budget.Hold
}

func (e evictable) Write(p []byte) (int, error) {
	e.hold.AwaitPeer()
	defer e.hold.Busy()
	return e.End.Write(p)
}

func (e evictable) CloseWrite() error {
	e.hold.AwaitPeer()
	return e.End.CloseWrite()
}

func (e evictable) Read(p []byte) (int, error) {
	n, err := e.End.Read(p)
	e.hold.Moved(n)
	return n, err
}

func serveTCP(w http.ResponseWriter, r *http.Request, inside tunnel.End) {
	if !strings.EqualFold(r.Header.Get("Upgrade"), "tcp") {
		_ = inside.CloseWrite() // the program sees an empty connection, and not a broken one
		writeError(w, sandbox.BadRequest(`send "Upgrade: tcp" for a raw connection, or add a slash and a path for HTTP`))
		return
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		writeError(w, err)
		return
	}
	outside := tunnel.NewSocket(hijacked{conn, buffered.Reader}, socketOf(r))
	_, _ = io.WriteString(outside, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: tcp\r\n\r\n") // Join finds out
	tunnel.Join(outside, inside)
}

func socketOf(r *http.Request) *net.TCPConn { return port.OfRequest(r).Conn.(*net.TCPConn) }

// hijacked is a client's connection, with what had already been read from it.
type hijacked struct {
	net.Conn
	buffered *bufio.Reader
}

func (h hijacked) Read(p []byte) (int, error) {
	if h.buffered.Buffered() > 0 {
		return h.buffered.Read(p)
	}
	return h.Conn.Read(p)
}

// CloseWrite looks through our wrappers for TLS, or else for the socket.
func (h hijacked) CloseWrite() error {
	for conn := h.Conn; ; conn = conn.(interface{ NetConn() net.Conn }).NetConn() {
		switch c := conn.(type) {
		case *tls.Conn:
			return c.CloseWrite()
		case *port.Conn:
			return c.Conn.(tunnel.End).CloseWrite()
		}
	}
}

// proxyHTTP passes on one request. What answers is hostile code, which portheaders.go keeps from seeing the cluster's
// token, and from using a browser or a redirect to act with it.
func proxyHTTP(w http.ResponseWriter, r *http.Request, inside tunnel.End) {
	const prefixSegments = 6                      // the empty one before the first slash too
	asked, _ := url.ParseRequestURI(r.RequestURI) // as the server has
	segments := strings.SplitN(sentPath(asked), "/", prefixSegments+1)
	prefix := strings.Join(segments[:prefixSegments], "/")
	_, digits := portOf(r)
	target, err := url.Parse("http://localhost:" + digits + "/" + segments[prefixSegments])
	if err != nil {
		writeError(w, sandbox.BadRequest("%v", err))
		return
	}
	target.RawQuery = r.URL.RawQuery
	watched := &tunnel.Watched{End: inside}
	conn := &insideConn{End: watched}
	defer conn.Close()
	proxy := httputil.ReverseProxy{
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL, p.Out.Host = target, target.Host
			for _, name := range []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto"} {
				p.Out.Header[name] = p.In.Header[name] // which the proxy has taken out
			}
			// After an upgrade to HTTP/2, the client would send the sandbox its later calls to the scheduler.
			if !strings.EqualFold(p.Out.Header.Get("Upgrade"), "websocket") {
				p.Out.Header.Del("Upgrade")
				p.Out.Header.Del("Connection")
			}
		},
		Transport: &http.Transport{
			DialContext:       func(context.Context, string, string) (net.Conn, error) { return conn, nil },
			DisableKeepAlives: true, DisableCompression: true, MaxResponseHeaderBytes: maxInsideHeaderBytes,
		},
		FlushInterval: -1,
		ModifyResponse: func(resp *http.Response) error {
			if resp.StatusCode < http.StatusContinue { // which the server would panic at
				return errors.New("its status is below 100")
			}
			confineHeaders(resp, prefix)
			if upgraded, ok := resp.Body.(tunnel.End); ok {
				resp.Body = resetOnBreak{upgraded, watched, socketOf(r)}
			}
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			// Only the worker can say that the program broke the connection. Any other break is the platform's.
			if broke := apiv1.ErrorOf(watched.ReadErr()); broke != nil && broke.Code != apiv1.Error_conflict {
				writeError(w, broke)
				return
			}
			writeError(w, sandbox.Conflict("the sandbox's port gave no HTTP answer: %.200s", err))
		},
		ErrorLog: log.New(io.Discard, "", 0), // a sandbox must not be able to fill the log
	}
	if r.ProtoMajor == 1 && r.ContentLength != 0 {
		// By default the server closes a request's body when the answer begins. The proxy may still be
		// reading it, and would then break off the answer.
		_ = http.NewResponseController(w).EnableFullDuplex()
		w.Header().Set("Connection", "close") // since some of the body may never be read
	}
	confined := confinedWriter{w}
	defer confined.confineTrailers()
	if r.ProtoAtLeast(1, 1) {
		proxy.ServeHTTP(confined, r)
		return
	}
	// An answer in HTTP/1.0 may end with its connection, so one that is cut short needs a reset. The proxy panics then.
	socket, whole := socketOf(r), false
	_ = socket.SetLinger(0)
	defer func() {
		if !whole {
			socket.Close() // before TLS can say that the data has ended
		}
	}()
	proxy.ServeHTTP(confined, r)
	whole = true
	_ = socket.SetLinger(-1)
}

// resetOnBreak is the sandbox's side of a WebSocket. If that breaks, the proxy would end the client's side in order.
type resetOnBreak struct {
	tunnel.End
	inside *tunnel.Watched
	client *net.TCPConn
}

func (c resetOnBreak) Read(p []byte) (int, error) {
	n, err := c.End.Read(p)
	if err != nil && c.inside.ReadErr() != nil {
		_ = c.client.SetLinger(0)
		c.client.Close()
	}
	return n, err
}

// An insideConn has the methods of a net.Conn that an HTTP/1.1 client uses.
type insideConn struct {
	tunnel.End
	unusedMethods
	closing sync.Once
	writing sync.Mutex // held during a write, and guards ended
	ended   bool
}

// Write leaves it to Read to fail, which knows why the connection broke, and first gives any answer that came.
func (c *insideConn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.ended {
		return 0, net.ErrClosed
	}
	_, _ = c.End.Write(p)
	return len(p), nil
}

func (c *insideConn) CloseWrite() error {
	c.writing.Lock()
	defer c.writing.Unlock()
	if c.ended {
		return nil
	}
	c.ended = true
	return c.End.CloseWrite()
}

// Close ends the data in order, as any HTTP client does. HTTP itself shows whether a request was whole.
func (c *insideConn) Close() error {
	c.closing.Do(func() {
		defer time.AfterFunc(endWait, func() { c.End.Close() }).Stop()
		_ = c.CloseWrite()
		c.End.Close()
	})
	return nil
}

type unusedMethods struct{ net.Conn }
