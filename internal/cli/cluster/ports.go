package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

const (
	lowestPort = 10000
	// defaultEphemeralPort is where Linux starts to pick ports for outgoing connections.
	defaultEphemeralPort = 32768
)

// ports holds a cluster's addresses for as long as it is open, also while a node is down. Each is
// claimed by binding an abstract socket named after it, which no other cluster can then bind and
// which the kernel frees when this process dies.
type ports struct {
	claims []net.Listener
}

// claim takes count ports in a row from first, or none of them.
func (p *ports) claim(first netip.AddrPort, count int) bool {
	held := len(p.claims)
	for i := range count {
		address := netip.AddrPortFrom(first.Addr(), first.Port()+uint16(i)).String()
		claim, err := net.Listen("unix", "@swarmbox/"+address)
		if err == nil {
			p.claims = append(p.claims, claim)
		}
		if err != nil || inUse(address) {
			p.releaseFrom(held)
			return false
		}
	}
	return true
}

// pick takes count ports in a row, wherever they are free. Those that a stopped cluster has reserved come last.
func (p *ports) pick(host netip.Addr, count int) (netip.AddrPort, error) {
	low, high := portRange()
	span := high - low - count
	start := rand.IntN(span)
	for i := range 2 * span {
		first := netip.AddrPortFrom(host, uint16(low+(start+i)%span))
		if (i >= span || !isReserved(first)) && p.claim(first, count) {
			return first, nil
		}
	}
	return netip.AddrPort{}, fmt.Errorf("cannot claim a port of %s from %d to %d: all are taken, or too many files are open", host, low, high)
}

// reserve keeps this user's other clusters off an address that clients know, for as long as its cluster's directory exists.
// If that fails, the cluster may come back on another.
func reserve(address netip.AddrPort, dir string) {
	link := reservation(address)
	_ = os.Mkdir(filepath.Dir(link), 0o700)
	_ = renameio.Symlink(dir, link)
}

func isReserved(address netip.AddrPort) bool {
	_, err := os.Stat(reservation(address))
	return err == nil
}

// reservation is the path of a symbolic link to a cluster's directory.
func reservation(address netip.AddrPort) string {
	return filepath.Join("/dev/shm", fmt.Sprint("swarmbox-ports-", os.Geteuid()), address.String())
}

func (p *ports) releaseFrom(i int) {
	for _, claim := range p.claims[i:] {
		_ = claim.Close()
	}
	p.claims = p.claims[:i]
}

// inUse binds without listening: a listener would linger in any child forked at that moment,
// and could turn away the node that the port is for.
func inUse(address string) bool {
	at := netip.MustParseAddrPort(address)
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|closeOnExec, 0)
	if err != nil {
		return true
	}
	defer syscall.Close(fd)
	_ = syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	err = syscall.Bind(fd, &syscall.SockaddrInet4{Addr: at.Addr().As4(), Port: int(at.Port())})
	return errors.Is(err, syscall.EADDRINUSE)
}

// portRange keeps below the ports that outgoing connections take, unless they take nearly all.
func portRange() (low, high int) {
	const fewestPorts = 4096
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &high); err != nil || high < lowestPort+fewestPorts {
		high = defaultEphemeralPort
	}
	return lowestPort, high
}

// privateLoopback picks one of 16 million loopback addresses. A ledger cannot move, so it gets an
// address that no other cluster will take while this one is stopped.
func privateLoopback() netip.Addr {
	part := func() byte { return byte(1 + rand.IntN(254)) }
	return netip.AddrFrom4([4]byte{127, part(), part(), part()})
}
