package port

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// A backlog is a kernel's queue of connections.
type backlog struct {
	net.Listener
	queue chan net.Conn
}

func (b backlog) Accept() (net.Conn, error) {
	if conn := <-b.queue; conn != nil {
		return conn, nil
	}
	return nil, net.ErrClosed
}

type connFrom struct {
	net.Conn
	source string
}

func (c connFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.source)} }
func (connFrom) Close() error           { return nil }

// waitBehindFlood returns how long a newcomer waits, while some addresses connect faster than strangers make way.
func waitBehindFlood(flooders ...string) time.Duration {
	const places, floodPerS = 64, 50
	plain := backlog{queue: make(chan net.Conn, 4*places)}
	guard := Guard(plain, Limits{Strangers: places, Known: 1, Grace: 5 * time.Second, FloodAfter: time.Second})
	served := make(chan time.Time, 1)
	go func() {
		for conn, err := guard.Accept(); err == nil; conn, err = guard.Accept() {
			if sourceOf(conn) == "10.0.0.2" {
				served <- time.Now()
			}
		}
	}()
	for i := range 30 * floodPerS {
		time.Sleep(time.Second / floodPerS)
		if len(plain.queue) < cap(plain.queue)-1 {
			plain.queue <- connFrom{source: flooders[i%len(flooders)]}
		}
	}
	began := time.Now()
	plain.queue <- connFrom{source: "10.0.0.2"}
	close(plain.queue)
	defer time.Sleep(2 * StrangerTimeout)
	return (<-served).Sub(began)
}

func TestAFloodFromOneAddressKeepsNoOtherWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unnamed := waitBehindFlood("127.0.0.1")
		t.Log("behind a flood that cannot be told apart:", unnamed)
		require.Greater(t, unnamed, 10*time.Second)
		require.Zero(t, waitBehindFlood("10.0.0.1"))
	})
}

func TestAFloodFromManyAddressesKeepsNoOtherWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var flooders []string
		for i := range 8 {
			flooders = append(flooders, fmt.Sprint("10.1.0.", i))
		}
		require.Zero(t, waitBehindFlood(flooders...))
	})
}

type closable struct {
	connFrom
	closed *atomic.Int64
}

func (c closable) Close() error { c.closed.Add(1); return nil }

// E2B's SDKs open a connection for each call and retry nothing, and a busy trainer finishes its handshakes late.
func TestACrowdFromAnAddressThatHasBeenAdmittedIsNoFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const places, handshake = 64, 3 * time.Second
		plain := backlog{queue: make(chan net.Conn, 4*places)}
		guard := Guard(plain, Limits{Strangers: places, Known: 1000, Grace: 5 * time.Second, FloodAfter: time.Second})
		go func() {
			for conn, err := guard.Accept(); err == nil; conn, err = guard.Accept() {
				time.AfterFunc(handshake, func() { _ = conn.(*Conn).Admit() })
			}
		}()
		var closed atomic.Int64
		for _, crowd := range []int{1, 4 * places} {
			for range crowd {
				plain.queue <- closable{connFrom{source: "10.0.0.1"}, &closed}
			}
			time.Sleep(time.Minute)
		}
		close(plain.queue)
		require.Zero(t, closed.Load())
	})
}

type pipeFrom struct {
	net.Conn
	source net.IP
}

func (p pipeFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: p.source} }

func TestASilentFloodFromAnyNumberOfAddressesKeepsNoOtherWaiting(t *testing.T) {
	connectInFlood(t, nil, net.IPv4(10, 9, 0, 1), 2*time.Second)
}

func TestAFloodOfHellosKeepsNoKnownAddressWaiting(t *testing.T) {
	connectInFlood(t, []byte("hello"), net.IPv4(127, 0, 0, 1), 3*time.Second)
}

// Each flooder has an address of its own, sends only its hello, and is replaced 200 ms after it has been closed.
func connectInFlood(t *testing.T, hello []byte, from net.IP, after time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		const places, flooders, roundTrip = 32, 120, 2 * time.Second
		plain := backlog{queue: make(chan net.Conn, flooders+1)}
		guard := Guard(plain, Limits{Strangers: places, Known: 1, Grace: 5 * time.Second, FloodAfter: time.Second})
		go func() {
			for conn, err := guard.Accept(); err == nil; conn, err = guard.Accept() {
				go func() { _, _ = io.Copy(conn, conn) }()
			}
		}()
		var addresses atomic.Uint32
		dial := func(source net.IP) net.Conn {
			caller, server := net.Pipe()
			plain.queue <- &pipeFrom{server, source}
			return caller
		}
		flood, stop := context.WithCancel(t.Context())
		var flooding sync.WaitGroup
		for range flooders {
			flooding.Go(func() {
				for ctxtime.Sleep(flood, 200*time.Millisecond) {
					conn := dial(binary.BigEndian.AppendUint32(nil, 10<<24+addresses.Add(1)))
					if hello != nil {
						_, _ = conn.Write(hello)
					}
					_, _ = io.ReadAll(conn)
				}
			})
		}
		time.Sleep(after)
		began, client := time.Now(), dial(from)
		for range 2 { // a handshake on a slow link
			_, err := client.Write([]byte{0})
			assert.NoError(t, err)
			_, err = client.Read([]byte{0})
			assert.NoError(t, err)
			time.Sleep(roundTrip)
		}
		assert.Less(t, time.Since(began), 2*roundTrip+time.Second)
		stop()
		flooding.Wait()
		close(plain.queue)
		time.Sleep(StrangerTimeout)
	})
}

// An HTTP server reads on while it handles a request, to see its caller hang up. That read can begin before the admission.
func TestASilentFloodClosesNothingOfACallerThatWasAdmittedDuringARead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const places = 32
		plain := backlog{queue: make(chan net.Conn, 1)}
		guard := Guard(plain, Limits{Strangers: places, Known: 1, Grace: 5 * time.Second, FloodAfter: time.Second})
		var closed sync.Map
		accept := func(name string, source net.IP) *Conn {
			_, server := net.Pipe()
			plain.queue <- &pipeFrom{server, source}
			conn, err := guard.Accept()
			require.NoError(t, err)
			t.Cleanup(func() { conn.Close() })
			go func() {
				_, _ = conn.Read([]byte{0})
				closed.Store(name, true)
			}()
			synctest.Wait()
			return conn.(*Conn)
		}
		trainer := net.IPv4(10, 0, 0, 1)
		first := accept("its call", trainer)
		accept("its late handshake", trainer)
		require.NoError(t, first.Admit())
		first.SetBusy(true)
		for i := range byte(2 * places) {
			accept("a flooder", net.IPv4(10, 1, 0, i))
		}
		for name, want := range map[string]bool{"its call": false, "its late handshake": false, "a flooder": true} {
			_, got := closed.Load(name)
			assert.Equal(t, want, got, name)
		}
	})
}
