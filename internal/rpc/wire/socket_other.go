//go:build !linux

package wire

import (
	"net"
	"time"
)

// Nodes run on Linux. This lets the Go client, which shares package rpc with them, build elsewhere.
type direct struct{ conn net.Conn }

func (d *direct) init(conn net.Conn)         { d.conn = conn }
func (d *direct) read(p []byte) (int, error) { return d.conn.Read(p) }
func (*direct) writeSome([]byte) int         { return 0 }
func (*direct) dropAfter(time.Duration)      {}

func (*direct) arrivedAt() time.Time { return time.Now() }
func (*direct) useCongestion(string) {}
func (*direct) acks() ackState       { return ackState{} }
