package wire

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// An address says nothing of who listens there: ports and host names pass from one node to another. So
// a caller's greeting says whom it means to reach, and no other node serves it.

const (
	// greeting has the protocol's version. Raise it for any change after which an older node would misunderstand a newer.
	greeting       = greetingPrefix + "4\n"
	greetingPrefix = "swarmbox wire "
	identityBytes  = 8 + 4 + 8
)

var errOtherVersion = errors.New("it runs a version of Swarmbox that cannot share a cluster with this one")

// An Identity says where a node belongs.
type Identity struct {
	Cluster uint64
	Cell    uint32
	// Life is the life of the cell, as the node last heard it from its ledger. A caller leaves it zero if any will do.
	Life uint64
}

// mismatch returns why a node is not in the cluster and cell that a caller wants, or nil.
func (node Identity) mismatch(wanted Identity) error {
	switch {
	case node.Cluster != wanted.Cluster:
		return errors.New("it is a node of another cluster, or was given another list of --ledgers")
	case node.Cell != wanted.Cell:
		return fmt.Errorf("it is a node of cell %d, and not of cell %d", node.Cell, wanted.Cell)
	}
	return nil
}

// checkLife is asked for each call, since a cell's life can change under a connection.
func (l *link) checkLife(life uint64) error {
	if wanted := l.wanted.Life; wanted != 0 && wanted != life {
		return status.Errorf(codes.Unavailable, "the node at %s knows its cell's life as %x, and its caller as %x", l.socket.LocalAddr(), life, wanted)
	}
	return nil
}

// greetCallee returns once the wanted node has spoken. So no call is sent to another, nor to a process
// that is frozen, whose kernel accepts connections all the same.
func (l *link) greetCallee(wanted Identity) error {
	if err := writeGreeting(l.stream, wanted); err != nil {
		return err
	}
	node, err := readGreeting(l.stream)
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) {
		// Protocol 1 hangs up on any greeting but its own.
		return fmt.Errorf("it hung up (%w). If it always does, it runs an older version of Swarmbox, or only one of the two has credentials", err)
	}
	if err != nil {
		return err
	}
	l.clock.began = time.Now()
	return node.mismatch(wanted)
}

// greetCaller answers even a caller of another version, or one that wants another node, so that it can say what went wrong.
func (l *link) greetCaller(self Identity) (err error) {
	l.wanted, err = readGreeting(l.stream)
	if errors.Is(err, errOtherVersion) {
		return errors.Join(err, writeGreeting(l.stream, self))
	}
	if err != nil {
		return err
	}
	l.clock.began = time.Now()
	return errors.Join(writeGreeting(l.stream, self), self.mismatch(l.wanted))
}

func writeGreeting(w io.Writer, id Identity) error {
	_, err := w.Write(order.AppendUint64(order.AppendUint32(order.AppendUint64([]byte(greeting), id.Cluster), id.Cell), id.Life))
	return err
}

func readGreeting(r io.Reader) (Identity, error) {
	version, b := make([]byte, len(greeting)), make([]byte, identityBytes)
	if _, err := io.ReadFull(r, version); err != nil {
		return Identity{}, err
	}
	switch {
	case string(version) == greeting:
		_, err := io.ReadFull(r, b)
		return Identity{order.Uint64(b), order.Uint32(b[8:]), order.Uint64(b[12:])}, err
	case bytes.HasPrefix(version, []byte(greetingPrefix)):
		return Identity{}, fmt.Errorf("%w: it speaks %q, and this node %q", errOtherVersion, bytes.TrimSpace(version), strings.TrimSpace(greeting))
	}
	return Identity{}, errProtocol
}
