package rpc

import (
	"net"

	"github.com/swarmbox/swarmbox/internal/rpc/port"
)

// Listen opens one of a node's ports. With no credentials, only this process's user and root can use one on loopback.
func (n Network) Listen(address string) (net.Listener, error) {
	if n.Node != nil || n.Insecure {
		return port.Listen(address)
	}
	return port.ListenForOwner(address)
}
