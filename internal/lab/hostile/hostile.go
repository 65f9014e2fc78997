// Package hostile is a worker that has been taken over. It sends every node the worst that its certificate
// allows, and writes the frames between nodes by hand, so that it can break their rules.
package hostile

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
)

const (
	// An attack keeps its connection this long, whatever became of it, and then makes another.
	comeAgainAfter = 4 * time.Second
	// A flood pauses between calls. The attacker shares a machine with its victims, and is not to take their CPUs.
	floodPause = 20 * time.Millisecond

	greeting                         = "swarmbox wire 4\n"
	pieceBytes                       = 127 << 10
	open, message, large, piece, end = 1, 2, 3, 4, 5
	cancel                           = 6
)

// An Attacker makes every attack on every node, until it is stopped.
type Attacker struct {
	victim  *cluster.Node // whose certificate it has
	tls     *tls.Config
	hello   []byte // the greeting, with its cluster and cell
	stop    func()
	running sync.WaitGroup
	made    map[string]*atomic.Int64 // connections, by attack
}

// Start takes a worker's certificate, and makes each attack on so many connections to each node at once.
func Start(c *cluster.Cluster, worker *cluster.Node, connections int) (*Attacker, error) {
	node, err := credentials.LoadNode(cluster.CredentialsIn(c.Dir).WorkerDir(worker.Name), credentials.Worker)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	a := &Attacker{victim: worker, tls: node.MutualTLS(), stop: stop, made: map[string]*atomic.Int64{}}
	a.hello = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte(greeting), c.Ledgers.Fingerprint()), uint32(worker.Cell))
	for name, attack := range attacks {
		a.made[name] = new(atomic.Int64)
		for _, n := range c.Nodes {
			if n != worker && n.Cell == worker.Cell && slices.Contains(attack.on, n.Role) {
				for range connections {
					made, ledger := a.made[name], c.Ledgers[worker.Cell][0]
					a.running.Go(func() { a.repeat(ctx, attack, n.Address, ledger, made) })
				}
			}
		}
	}
	return a, nil
}

// Stop returns an error if some attack was never made.
func (a *Attacker) Stop() error {
	a.stop()
	a.running.Wait()
	for name, made := range a.made {
		if made.Load() == 0 {
			return fmt.Errorf("the attack %q never got a connection", name)
		}
	}
	return nil
}

func (a *Attacker) repeat(ctx context.Context, attack attack, address, ledger string, made *atomic.Int64) {
	for ctx.Err() == nil {
		turn, cancel := context.WithTimeout(ctx, comeAgainAfter)
		if l := a.dial(turn, address); l != nil {
			made.Add(1)
			l.ledger = ledger
			attack.make(l)
		}
		<-turn.Done()
		cancel()
	}
}

// A link is one connection. Its errors do not matter, since a victim may well close it.
type link struct {
	*Attacker
	ctx    context.Context // closes it
	conn   net.Conn
	reader *bufio.Reader
	calls  uint32
	ledger string // the address of one of the cell's
}

func (a *Attacker) dial(ctx context.Context, address string) *link {
	plain, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil
	}
	context.AfterFunc(ctx, func() { _ = plain.Close() })
	conn := tls.Client(plain, a.tls)
	l := &link{Attacker: a, ctx: ctx, conn: conn, reader: bufio.NewReader(conn)}
	anyLife := make([]byte, 8)
	said := slices.Concat(a.hello, anyLife)
	_, _ = conn.Write(said)
	heard := make([]byte, len(said))
	if _, err := io.ReadFull(l.reader, heard); err != nil || !bytes.HasPrefix(heard, a.hello) {
		return nil
	}
	return l
}

func (l *link) frame(kind byte, body []byte) []byte {
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{kind}, l.calls), uint32(len(body)))
	return append(header, body...)
}

// opening begins a call that has no deadline.
func (l *link) opening(method string) []byte {
	l.calls++
	return l.frame(open, append(make([]byte, 8), method...))
}

// announce begins a call, and says how large its request will be.
func (l *link) announce(method string, bytes int) []byte {
	opening := l.opening(method)
	return append(opening, l.frame(large, binary.BigEndian.AppendUint32(nil, uint32(bytes)))...)
}

// send makes a call and does not read its answer.
func (l *link) send(method string, request []byte) {
	if len(request) <= pieceBytes {
		opening := l.opening(method)
		_, _ = l.conn.Write(append(opening, l.frame(message, request)...))
		return
	}
	_, _ = l.conn.Write(l.announce(method, len(request)))
	for some := range slices.Chunk(request, pieceBytes) {
		_, _ = l.conn.Write(l.frame(piece, some))
	}
}

// call returns a small answer, or nil.
func (l *link) call(method string, request []byte) (answer []byte) {
	l.send(method, request)
	for header := make([]byte, 9); header[0] != end; {
		if _, err := io.ReadFull(l.reader, header); err != nil {
			return nil
		}
		body := make([]byte, binary.BigEndian.Uint32(header[5:]))
		_, _ = io.ReadFull(l.reader, body)
		if header[0] == message {
			answer = body
		}
	}
	return answer
}

// flood does something again and again, and throws the answers away.
func (l *link) flood(do func()) {
	go func() { _, _ = io.Copy(io.Discard, l.reader) }()
	for ctxtime.Sleep(l.ctx, floodPause) {
		do()
	}
}
