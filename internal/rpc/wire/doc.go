// Package wire carries calls between nodes. It stands in for gRPC behind the generated stubs, with
// the same deadlines, cancellation, streams and status errors, but without metadata.
//
// Most nodes are asleep most of the time, so what a message costs is the threads that it wakes. Here
// the goroutine that has something to say writes it itself, in one system call, and each connection
// has one goroutine, which reads.
//
// A connection opens with a greeting each way (identity.go), inside TLS if there is any, and then carries the frames
// of frame.go. A caller reads from client.go and a callee from server.go; both go on to call.go, then
// link.go, then socket.go.
package wire

import (
	"cmp"
	"crypto/tls"

	"google.golang.org/grpc/encoding"

	"github.com/swarmbox/swarmbox/internal/memory/budget"
)

// Config is what both ends need.
type Config struct {
	Codec           encoding.CodecV2
	MaxMessageBytes int
	// TLS is nil for plain TCP.
	TLS *tls.Config
	// Allow is asked only if there is TLS: before a request is sent, and before it is read.
	Allow Rule
	// Peer, if set, names the other end of a connection if that is not trusted, and otherwise returns "".
	Peer func(other *tls.ConnectionState) string
	// Memory is from NewBudget; see bounds.go. A server that is given none makes its own. A caller needs one only with Peer.
	Memory *budget.Budget
	// HoldLarge, if set, is asked before a large message is received, and refuses it by returning nil. It must not wait.
	HoldLarge func(bytes int) (release func())
	// WindowBytes, if set, replaces the usual window of a stream. Both ends need the same.
	WindowBytes int
	// Congestion, if set, names the congestion control of its sockets. A kernel that refuses it keeps its own.
	Congestion string
}

func (c *Config) window() int { return cmp.Or(c.WindowBytes, windowBytes) }

// A Rule says whether the other end of a connection may take part in a call.
type Rule func(other *tls.ConnectionState, method string) error
