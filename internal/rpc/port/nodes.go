package port

import (
	"net"
	"net/netip"
	"sync"
)

// nodes has an entry for each machine of the cluster that this process has heard of, and so is bounded by the fleet.
var nodes sync.Map

// NoteNode records the address of a node's end of a connection.
func NoteNode(address net.Addr) {
	if tcp, ok := address.(*net.TCPAddr); ok {
		nodes.LoadOrStore(tcp.AddrPort().Addr().Unmap(), nil)
	}
}

// IsNode reports whether an address is this machine's, or that of a node which this process has talked to.
// The hop limit guards only the nodes' own ports, and not the rest of their machines.
func IsNode(address netip.Addr) (bool, error) {
	address = address.Unmap()
	if _, known := nodes.Load(address); known {
		return true, nil
	}
	own, err := net.InterfaceAddrs()
	for _, a := range own {
		if ip, ok := a.(*net.IPNet); ok && ip.IP.Equal(address.AsSlice()) {
			return true, nil
		}
	}
	return false, err
}
