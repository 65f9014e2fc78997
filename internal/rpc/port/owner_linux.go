package port

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

const (
	// A refused connection stays open for refusalLinger, or a reset could overtake the answer. At most maxLingering do.
	refusalLinger, maxLingering = 200 * time.Millisecond, 64
	warnEvery                   = time.Minute
)

// ListenForOwner is Listen for a port that asks for no credentials. On loopback, it accepts only this process's user and root.
func ListenForOwner(address string) (net.Listener, error) {
	plain, err := Listen(address)
	if err != nil || !plain.Addr().(*net.TCPAddr).IP.IsLoopback() {
		return plain, err
	}
	return &ownersListener{TCPListener: plain.(*net.TCPListener), lingering: semaphore.NewWeighted(maxLingering), warn: rate.Sometimes{Interval: warnEvery}}, nil
}

type ownersListener struct {
	*net.TCPListener
	lingering *semaphore.Weighted
	warn      rate.Sometimes
}

func (l *ownersListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.TCPListener.Accept()
		if err != nil || Admits(l, conn) {
			return conn, err
		}
	}
}

// Admits reports whether a listener would have returned a connection to its port. If not, it closes it.
func Admits(listener net.Listener, conn net.Conn) bool {
	l, checks := listener.(*ownersListener)
	if !checks {
		return true
	}
	peer, err := peerOf(conn)
	switch {
	case errors.Is(err, errPeerGone):
		_ = conn.Close()
	case err != nil:
		l.refuse(conn, "503 Service Unavailable", "unavailable", err)
	case peer.UID != 0 && int(peer.UID) != os.Geteuid():
		l.refuse(conn, "403 Forbidden", "forbidden", fmt.Errorf("without credentials this port serves only uid %d and root, and the caller is uid %d", os.Geteuid(), peer.UID))
	default:
		return true
	}
	return false
}

// refuse answers in HTTP, which is what a person is likeliest to be speaking. Callers of other kinds find the reason in the log.
func (l *ownersListener) refuse(conn net.Conn, status, code string, why error) {
	l.warn.Do(func() { slog.Warn("refused a connection", "port", l.Addr().String(), "error", why) })
	body := fmt.Sprintf(`{"code":%q,"message":%q}`, code, why)
	_, _ = fmt.Fprintf(conn, "HTTP/1.1 %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s", status, len(body), body)
	if !l.lingering.TryAcquire(1) {
		_ = conn.Close()
		return
	}
	time.AfterFunc(refusalLinger, func() {
		_ = conn.Close()
		l.lingering.Release(1)
	})
}
