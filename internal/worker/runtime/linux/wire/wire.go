// Package wire is the worker's side of helper/src/wire.c: requests and orders go to a helper, and frames come back.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

// A Request is numbers and strings in the order that the helper takes them, after its own length.
type Request struct {
	bytes []byte
	fds   []int      // sent along
	files []*os.File // closed by close

	FollowsOrderNext bool
}

const NumberBytes = 8

func NewRequest() *Request { return &Request{bytes: make([]byte, NumberBytes, 1024)} }

func (q *Request) Number(n int64) { q.bytes = binary.NativeEndian.AppendUint64(q.bytes, uint64(n)) }

func (q *Request) Flag(set bool) {
	if set {
		q.Number(1)
	} else {
		q.Number(0)
	}
}

func (q *Request) Text(s string) {
	q.Number(int64(len(s)))
	q.bytes = append(append(q.bytes, s...), 0)
}

func (q *Request) Content(b []byte) {
	q.Number(int64(len(b)))
	q.bytes = append(append(q.bytes, b...), 0)
}

func (q *Request) Texts(list []string) {
	q.Number(int64(len(list)))
	for _, s := range list {
		q.Text(s)
	}
}

// File passes a descriptor, or none if file is nil.
func (q *Request) File(file *os.File) {
	q.Lend(file)
	if file != nil {
		q.files = append(q.files, file)
	}
}

// Lend is file, for one that the request is not to close.
func (q *Request) Lend(file *os.File) {
	q.Flag(file != nil)
	if file != nil {
		q.fds = append(q.fds, int(file.Fd()))
	}
}

// Channel passes one end of a new channel, and returns the other.
func (q *Request) Channel() (Channel, error) {
	ours, theirs, err := NewChannel()
	if err == nil {
		q.File(os.NewFile(uintptr(theirs), "worker"))
	}
	return ours, err
}

func (q *Request) Close() {
	for _, file := range q.files {
		file.Close()
	}
	q.fds, q.files = nil, nil
}

type frameKind uint32

const (
	FrameOK     frameKind = iota
	frameFailed           // the platform has failed; the value is an errno, and the body what was being done
	FrameStdout
	FrameStderr
	FrameFile       // the value is twice its index in output_files, or for a read its size, plus 1 if it is executable
	FrameEnded      // the value is the time, and the body an ending
	FrameGone       // every process of the sandbox is gone
	FrameUnreadFile // the value is its index in output_files, and the body an errno
	frameListener
	FrameSlowToDie     // every process has been killed, and some have yet to die
	FrameAsksOfImage   // an eventfd, for how long reads of its image have waited
	FrameExecuted      // a sandbox's program, after the FrameOK of its start; the value is the time
	frameRejected      // as frameFailed, at a step that the request or the sandbox decides
	FrameOverlay       // a container's root
	FrameLastOutput    // a file that gets the rest of a command's stdout if the value is 0, and of its stderr if 1
	FrameDrained       // a command has been killed with its sandbox, and all its output that can be read has been sent
	FrameWantsBroker   // a program waits on the listener whose number in the init is the value, since the time in the body; from a broker, it needs so many more threads
	FrameBase          // a namespace of a new base; the value is its place there
	FrameWatchedMounts // the body has their IDs
	FrameView          // a mount namespace for the slot's next sandbox; the value is when it was made
	FrameStays         // as FrameGone, from an init or a visitor that now waits for orderNext
	FrameAwaitsFilter  // a command has exited, and its ending waits for a process that copies its output
	FrameImported      // a cold job's imports are over; the value is twice their CPU in µs, plus 1 if it keeps them. It waits for a byte on the socket
	FramePrinted       // a sandbox's program has printed, for the first time since an OrderLogs
)

// An OrderKind says what a helper that is running is to do.
type OrderKind int64

const (
	OrderBranch OrderKind = iota
	OrderExtend
	OrderTimeout
	OrderSignal
	OrderResize
	OrderPing
	orderNext
	OrderFinal
	OrderTooLate
	OrderLogs
)

// maxFrameBytes has room for a whole result and its ending.
const maxFrameBytes = sandbox.MaxResultBytes + 1024

// A Frame is one message from a helper.
type Frame struct {
	Kind  frameKind
	Value int64
	Body  []byte
	File  *os.File // nil if none was sent, or the worker had no descriptor to spare for it
}

// ErrNoDescriptor is for a frame that must have a file, and has none.
var ErrNoDescriptor = fmt.Errorf("receive a descriptor from a helper: %w", unix.EMFILE)

func (f Frame) Number() int32 { return f.NumberAt(0) }

// NumberAt reads a body of numbers, and is 0 if that is too short.
func (f Frame) NumberAt(index int) int32 {
	if len(f.Body) < 4*(index+1) {
		return 0
	}
	return int32(binary.NativeEndian.Uint32(f.Body[4*index:]))
}

// A Channel is a socket to one helper process.
type Channel struct {
	*os.File
	raw syscall.RawConn
}

// NewChannel returns our end, and the descriptor of the helper's.
func NewChannel() (Channel, int, error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return Channel{}, 0, os.NewSyscallError("socketpair", err)
	}
	_, _ = unix.FcntlInt(uintptr(fds[0]), unix.F_SETFL, unix.O_NONBLOCK) // cannot fail on a new socket
	return channelOf(fds[0]), fds[1], nil
}

func channelOf(fd int) Channel {
	ours := os.NewFile(uintptr(fd), "helper")
	raw, _ := ours.SyscallConn() // fails only for nil
	return Channel{ours, raw}
}

func (c Channel) Order(kind OrderKind, value int64, fds ...int) error {
	return c.write(orderBytes(kind, value), fds...)
}

func orderBytes(kind OrderKind, value int64) []byte {
	order := binary.NativeEndian.AppendUint64(make([]byte, 0, 2*NumberBytes), uint64(kind))
	return binary.NativeEndian.AppendUint64(order, uint64(value))
}

// Branch makes a new channel, and sends its other end over this one, with an order.
func (c Channel) Branch(kind OrderKind, value int64) (Channel, error) {
	ours, theirs, err := NewChannel()
	if err != nil {
		return Channel{}, err
	}
	defer unix.Close(theirs)
	if err := c.Order(kind, value, theirs); err != nil {
		ours.Close()
		return Channel{}, err
	}
	return ours, nil
}

func (c Channel) Send(q *Request) error {
	binary.NativeEndian.PutUint64(q.bytes, uint64(len(q.bytes)-NumberBytes))
	if q.FollowsOrderNext { // in one write, so that the init wakes once
		return c.write(append(orderBytes(orderNext, int64(len(q.bytes)-NumberBytes)), q.bytes[NumberBytes:]...), q.fds...)
	}
	return c.write(q.bytes, q.fds...)
}

func (c Channel) write(b []byte, fds ...int) error {
	var rights []byte
	if len(fds) > 0 {
		rights = unix.UnixRights(fds...)
	}
	var err error
	if closed := c.raw.Write(func(fd uintptr) bool {
		for len(b) > 0 {
			var sent int
			sent, err = unix.SendmsgN(int(fd), b, rights, nil, unix.MSG_NOSIGNAL)
			if err != nil {
				break
			}
			b, rights = b[sent:], nil
		}
		return err != unix.EAGAIN
	}); closed != nil {
		return closed
	}
	return err
}

// HangUp asks the helper to kill its program. It can still answer.
func (c Channel) HangUp() {
	_ = c.raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_WR) })
}

// StopListening makes receive fail, once it has returned what has been sent so far.
func (c Channel) StopListening() {
	_ = c.raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RD) })
}

// Receive returns the next frame. A helper's own failure comes back as a *failure.
func (c Channel) Receive() (f Frame, err error) {
	var header [16]byte
	size, err := c.readWithFile(header[:], &f.File)
	if err == nil {
		_, err = io.ReadFull(c, header[size:])
	}
	f.Kind, f.Value = frameKind(binary.NativeEndian.Uint32(header[0:])), int64(binary.NativeEndian.Uint64(header[8:]))
	if size := binary.NativeEndian.Uint32(header[4:]); size > maxFrameBytes {
		err = fmt.Errorf("a helper sent a frame of %d bytes", size)
	} else if err == nil {
		f.Body = make([]byte, size)
		_, err = io.ReadFull(c, f.Body)
	}
	if err == nil && (f.Kind == frameFailed || f.Kind == frameRejected) {
		err = &Failure{What: string(f.Body), Errno: unix.Errno(f.Value), Own: f.Kind == frameRejected}
	}
	if err != nil {
		f.File.Close()
		return Frame{}, err
	}
	return f, nil
}

func (c Channel) readWithFile(b []byte, file **os.File) (size int, err error) {
	var rights [24]byte // room for one descriptor
	var rightsSize int
	if closed := c.raw.Read(func(fd uintptr) bool {
		size, rightsSize, _, _, err = unix.Recvmsg(int(fd), b, rights[:], unix.MSG_CMSG_CLOEXEC)
		return err != unix.EAGAIN
	}); closed != nil {
		return 0, closed
	}
	if err == nil && rightsSize > 0 {
		*file = os.NewFile(uintptr(binary.NativeEndian.Uint32(rights[unix.CmsgLen(0):])), "from a helper")
	}
	return size, err
}

// Call sends a request and returns the first answer.
func (c Channel) Call(q *Request) (Frame, error) {
	// If the helper has gone, the reason why is waiting to be read.
	if err := c.Send(q); err != nil {
		c.HangUp()
	}
	return c.Receive()
}

// A Failure is a system call that failed in a helper.
type Failure struct {
	What  string
	Errno unix.Errno
	Own   bool // the sandbox or its request has caused it, and not the platform
}

func (f *Failure) Error() string {
	if f.Errno == 0 {
		return f.What
	}
	return f.What + ": " + f.Errno.Error()
}

func (f *Failure) Unwrap() error { return f.Errno }

func (f *Failure) Is(target error) bool { return f.Own && target == runtime.ErrProgramsFault }

// Duplicate gives a helper's socket a new descriptor, so that whatever still knows the old one cannot reach the helper's next program.
// If there is none to spare, it returns no channel.
func (c Channel) Duplicate() (second Channel) {
	_ = c.raw.Control(func(old uintptr) {
		if fd, err := unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0); err == nil {
			second = channelOf(fd)
		}
	})
	return second
}

// ErrBadFrame costs one sandbox its result. An init lives beside hostile code, so what it sends must
// not be able to crash the worker.
var ErrBadFrame = errors.New("a helper sent a frame that makes no sense")
