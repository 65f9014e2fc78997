package port

import (
	"cmp"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// New connections wait in the kernel's accept queue in order, so a flood of handshakes would delay every client behind it.
// An address is flooding if it keeps floodSize strangers open, and none of its connections is admitted. While the port is
// full, its further connections are closed at once, which keeps that queue short, and its strangers make way for others.
const floodSize = 4

// maxAdmitted bounds the addresses that are remembered as having been admitted. Beyond it they are all forgotten.
const maxAdmitted = 1 << 16

// sources has the strangers of each address.
type sources struct {
	mu        sync.Mutex
	byAddress map[string]*source
	// crowded has the addresses with at least floodSize strangers.
	crowded map[string]bool
	// admitted has the addresses of known callers. Their handshakes get the whole grace before they count as a flood.
	admitted map[string]bool
	// The strangers of other addresses that are being read: those that have never been answered, and those that have.
	unanswered, answered silences
}

type source struct {
	strangers map[*Conn]struct{}
	// stalledAt is when it last had no stranger, or had one admitted.
	stalledAt time.Time
}

var localhost = netip.MustParseAddr("127.0.0.1")

// sourceOf returns "" for localhost, which every caller on this machine has.
func sourceOf(conn net.Conn) string {
	remote, ok := conn.RemoteAddr().(*net.TCPAddr)
	if !ok {
		return ""
	}
	address := remote.AddrPort().Addr().Unmap()
	if address == localhost || address == netip.IPv6Loopback() {
		return ""
	}
	return address.String()
}

func (s *sources) add(c *Conn) {
	if c.source == "" {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byAddress[c.source] == nil {
		s.byAddress[c.source] = &source{map[*Conn]struct{}{}, time.Now()}
	}
	s.byAddress[c.source].strangers[c] = struct{}{}
	if len(s.byAddress[c.source].strangers) >= floodSize {
		s.crowded[c.source] = true
	}
}

// remove is for a stranger that is admitted or closed.
func (s *sources) remove(c *Conn, admitted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from := s.byAddress[c.source]
	if from == nil {
		return
	}
	delete(from.strangers, c)
	if len(from.strangers) < floodSize {
		delete(s.crowded, c.source)
	}
	if admitted {
		from.stalledAt = time.Now()
		if len(s.admitted) >= maxAdmitted {
			clear(s.admitted)
		}
		s.admitted[c.source] = true
	}
	if len(from.strangers) == 0 {
		delete(s.byAddress, c.source)
	}
}

// toClose returns the newcomer if its address is flooding, or else a stranger of one that is, or else a silent one, or nil.
func (s *sources) toClose(newcomer net.Conn, limits Limits) net.Conn {
	flooding := func(address string) bool {
		from, floodAfter := s.byAddress[address], cmp.Or(limits.FloodAfter, limits.Grace)
		if s.admitted[address] {
			floodAfter = limits.Grace
		}
		return from != nil && len(from.strangers) >= floodSize && time.Since(from.stalledAt) >= floodAfter
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if flooding(sourceOf(newcomer)) {
		return newcomer
	}
	for address := range s.crowded {
		if flooding(address) {
			for c := range s.byAddress[address].strangers {
				return c
			}
		}
	}
	return s.silentToClose(newcomer, limits.FloodAfter)
}

// place returns a new stranger once there is room for it. It returns nil if it has closed the connection instead.
func (l *listener) place(plain net.Conn) *Conn {
	for {
		if !l.full() || !l.moving() {
			if c := l.newStranger(plain); c != nil {
				return c
			}
		}
		var unwanted net.Conn
		if !l.moving() {
			unwanted = l.sources.toClose(plain, l.limits)
		}
		if unwanted == nil && !ctxtime.Sleep(l.open, acceptPause) {
			unwanted = plain
		}
		if unwanted != nil {
			_ = unwanted.Close()
		}
		if unwanted == plain {
			return nil
		}
	}
}
