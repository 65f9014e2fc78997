package port

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// These follow struct inet_diag_req_v2 and struct inet_diag_msg, in sock_diag(7).
type (
	socketID struct {
		Port, RemotePort       [2]byte
		Address, RemoteAddress [16]byte
		Interface              uint32
		Cookie                 uint64
	}
	socketQuery struct {
		Family, Protocol uint8
		_                [2]byte
		States           uint32
		ID               socketID
	}
	socketState struct {
		Family, State uint8
		_             [2]byte
		ID            socketID
		_             [3]uint32
		UID, Inode    uint32
	}
)

// loopbackIndex is the same in every network namespace. Naming it also finds a socket that is bound to that device.
const loopbackIndex = 1

var errPeerGone = errors.New("no process of this machine has the connection's other end open")

// peerOf asks the kernel about the other end of a loopback connection.
func peerOf(conn net.Conn) (socketState, error) {
	return readPeer(askOfPeer(conn).Execute(unix.NETLINK_SOCK_DIAG, nl.SOCK_DIAG_BY_FAMILY))
}

// PeerIsClosed reports whether no process has the other end of a loopback connection in another network namespace.
// exchange sends a message on a NETLINK_SOCK_DIAG socket of that namespace, and returns the body of each answer.
func PeerIsClosed(conn net.Conn, exchange func([]byte) ([][]byte, error)) bool {
	_, err := readPeer(exchange(askOfPeer(conn).Serialize()))
	return errors.Is(err, errPeerGone)
}

// askOfPeer names one socket. The netlink package's own SocketGet would scan every socket of the machine.
func askOfPeer(conn net.Conn) *nl.NetlinkRequest {
	ours, theirs := conn.LocalAddr().(*net.TCPAddr).AddrPort(), conn.RemoteAddr().(*net.TCPAddr).AddrPort()
	query := socketQuery{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, ID: socketID{Interface: loopbackIndex, Cookie: ^uint64(0)}}
	if theirs.Addr().Unmap().Is4() {
		query.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(query.ID.Port[:], theirs.Port())
	binary.BigEndian.PutUint16(query.ID.RemotePort[:], ours.Port())
	copy(query.ID.Address[:], theirs.Addr().Unmap().AsSlice())
	copy(query.ID.RemoteAddress[:], ours.Addr().Unmap().AsSlice())
	encoded, _ := binary.Append(nil, binary.NativeEndian, query) // its size is fixed
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, 0)
	request.AddRawData(encoded)
	return request
}

func readPeer(answers [][]byte, err error) (peer socketState, _ error) {
	if errors.Is(err, unix.ENOENT) || err == nil && len(answers) == 0 {
		return peer, errPeerGone
	}
	if err == nil {
		_, err = binary.Decode(answers[0], binary.NativeEndian, &peer)
	}
	if err != nil {
		return peer, fmt.Errorf("asking the kernel who is calling: %w", err)
	}
	// A closed socket has no inode, and may read as root's. If there is no such connection, the kernel describes a listener.
	if peer.Inode == 0 || peer.State == unix.BPF_TCP_LISTEN {
		return peer, errPeerGone
	}
	return peer, nil
}

// HungUp reports whether the caller has closed its end of a loopback connection, even if what it sent before is still
// on its way.
func HungUp(conn net.Conn) bool {
	peer, err := peerOf(conn)
	return errors.Is(err, errPeerGone) || err == nil && peer.State != unix.BPF_TCP_ESTABLISHED
}
