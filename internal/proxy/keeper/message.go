package keeper

import (
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"
)

// A message goes from the server to the keeper. Only holdSocket goes back too, for a connection that the keeper has accepted.
type message struct {
	Kind kind
	// Number is a signal, or names a socket.
	Number   uint64
	Deadline time.Duration
}

type kind uint8

const (
	holdListener kind = iota // which comes with the message
	holdSocket               // likewise
	dropSocket
	callBegan
	answerBegan
	callEnded
	passSignal
	beat
)

// send fails only if the other process has gone, which then ends everything.
func send(link int, m message, sockets ...int) {
	data, _ := binary.Append(nil, binary.NativeEndian, m) // its size is fixed
	var rights []byte
	if len(sockets) > 0 {
		rights = unix.UnixRights(sockets...)
	}
	for unix.Sendmsg(link, data, rights, nil, unix.MSG_NOSIGNAL) == unix.EINTR {
	}
}

// receive returns -1 for no socket, and false if the other process has gone.
func receive(link int) (m message, socket int, ok bool) {
	data, rights := make([]byte, binary.Size(m)), make([]byte, unix.CmsgSpace(4))
	n, rightsBytes, _, _, err := unix.Recvmsg(link, data, rights, unix.MSG_CMSG_CLOEXEC)
	if err == unix.EINTR {
		return receive(link)
	}
	if err != nil || n != len(data) {
		return m, -1, false
	}
	_, _ = binary.Decode(data, binary.NativeEndian, &m)                 // its size has been checked
	controls, _ := unix.ParseSocketControlMessage(rights[:rightsBytes]) // the kernel wrote them
	for _, control := range controls {
		if sockets, _ := unix.ParseUnixRights(&control); len(sockets) > 0 {
			return m, sockets[0], true
		}
	}
	return m, -1, true
}
