// Package rpc sets up calls the same way on every node, and says who may call what. Clients speak gRPC
// to schedulers (public.go). Nodes speak package wire to each other, through the same generated code.
package rpc

import (
	"context"
	"fmt"
	"net"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/rpc/wire"
)

// MaxMessageBytes has room for the largest file, with its envelope.
const MaxMessageBytes = 128 << 20

const (
	// A connection whose packets go unacknowledged for this long is dropped and dialled afresh,
	// rather than left to TCP's backoff, which can outlast a cut by as long again.
	deadAfter = 3 * time.Second
	// A caller that only listens is more patient, since its call cannot be made again.
	listenerDeadAfter = 15 * time.Second
)

// memory is for all of this process's calls between nodes, as a caller and as a server.
var memory = wire.NewBudget()

// A Network makes one node's servers and connections. The zero value is plain TCP.
type Network struct {
	// Cluster is topology.Ledgers.Fingerprint. Nodes connect only if theirs are the same.
	Cluster uint64
	// MovedLedgers is a topology.Moved. It says where some replicas are, until the map does.
	MovedLedgers map[string]string
	// Node turns on mutual TLS, and the rules of access.go.
	Node *credentials.Node
	// Insecure lets any user of the machine use a port on loopback, though there are no credentials.
	Insecure bool
	// Client turns on TLS and a token, for a client of the public API.
	Client *credentials.Client
	// Observe, if set, is told of each unary call that has been served.
	Observe func(method string, took time.Duration, err error)
	// Simulator, if set, takes the place of TCP for DialNode, and of the real clock.
	Simulator Simulator

	forResults bool
}

// A Simulator is one process of a simulation.
type Simulator interface {
	env.Simulator
	Dial(to Target) Conn
}

// A Conn is a *wire.Conn, or a Simulator's.
type Conn interface {
	grpc.ClientConnInterface
	Connect()
	Busy() bool
	Close() error
}

// Env returns the clock and goroutines of the node that has this network.
func (n Network) Env() env.Env { return env.Env{Simulator: n.Simulator} }

// congestion is not BBR, which every ten seconds sends only four packets in a round trip. On a slow link that
// makes a renewal or a claim a round trip later.
const congestion = "reno"

// ForResults returns the network for those who send results. It keeps the host's own congestion control,
// since Reno fills the queues that their large flows share with renewals.
func (n Network) ForResults() Network {
	n.forResults = true
	return n
}

// A Target is the node that a caller means to reach. Another that has its address is unavailable.
type Target struct {
	Address string
	Cell    uint32
	// Life is the life of the cell in which the caller knew the node. It is zero if any will do: a
	// ledger is where lives are learnt, and a request may name its own, as an ID or a segment does.
	Life uint64
	// Worker, if set, is a name that the node's certificate must bear. Any worker can listen at a dead one's address.
	Worker string
}

func (n Network) identityOf(t Target) wire.Identity {
	return wire.Identity{Cluster: n.Cluster, Cell: t.Cell, Life: t.Life}
}

// DialNode returns a connection that is made on first use, and made again soon after it breaks.
func (n Network) DialNode(to Target) Conn {
	if n.Simulator != nil {
		return n.Simulator.Dial(to)
	}
	return wire.Dial(n.wireConfig(to.checkServer), to.Address, n.identityOf(to), deadAfter)
}

// DialToListen is DialNode for long calls, in which the caller sends nothing after its request.
func (n Network) DialToListen(to Target) Conn {
	return wire.Dial(n.wireConfig(to.checkServer), to.Address, n.identityOf(to), listenerDeadAfter)
}

// NewServer returns a server for calls from other nodes to one of this cell.
func (n Network) NewServer(cell int) *wire.Server {
	server := &wire.Server{Config: n.wireConfig(checkCaller), Cluster: n.Cluster, Cell: uint32(cell), DeadAfter: 2 * deadAfter, Observe: n.Observe}
	if n.Node != nil {
		server.Intercept = checkWorkerRequest
	}
	return server
}

func (n Network) wireConfig(allow wire.Rule) wire.Config {
	config := wire.Config{Codec: codec{}, MaxMessageBytes: MaxMessageBytes, Allow: allow, Memory: memory}
	if !n.forResults {
		config.Congestion = congestion
	}
	if n.Node != nil {
		config.TLS, config.Peer = n.Node.MutualTLS(), untrustedName
		config.TLS.DynamicRecordSizingDisabled = true // which would cut a new connection's messages small
	}
	return config
}

// Serve runs server until ctx ends.
func Serve(ctx context.Context, server *wire.Server, listener net.Listener) error {
	if err := server.Serve(ctx, listener); err != nil {
		return fmt.Errorf("serving on %s: %w", listener.Addr(), err)
	}
	return nil
}
