package linux

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

// This is the worker's side of helper/src/wire.c.

// A request is numbers and strings in the order that the helper takes them, after its own length.
type request struct {
	bytes []byte
	fds   []int      // sent along
	files []*os.File // closed by close

	followsOrderNext bool
}

const numberBytes = 8

func newRequest() *request { return &request{bytes: make([]byte, numberBytes, 1024)} }

func (q *request) number(n int64) { q.bytes = binary.NativeEndian.AppendUint64(q.bytes, uint64(n)) }

func (q *request) flag(set bool) {
	if set {
		q.number(1)
	} else {
		q.number(0)
	}
}

func (q *request) text(s string) {
	q.number(int64(len(s)))
	q.bytes = append(append(q.bytes, s...), 0)
}

func (q *request) content(b []byte) {
	q.number(int64(len(b)))
	q.bytes = append(append(q.bytes, b...), 0)
}

func (q *request) texts(list []string) {
	q.number(int64(len(list)))
	for _, s := range list {
		q.text(s)
	}
}

// file passes a descriptor, or none if file is nil.
func (q *request) file(file *os.File) {
	q.lend(file)
	if file != nil {
		q.files = append(q.files, file)
	}
}

// lend is file, for one that the request is not to close.
func (q *request) lend(file *os.File) {
	q.flag(file != nil)
	if file != nil {
		q.fds = append(q.fds, int(file.Fd()))
	}
}

// channel passes one end of a new channel, and returns the other.
func (q *request) channel() (channel, error) {
	ours, theirs, err := newChannel()
	if err == nil {
		q.file(os.NewFile(uintptr(theirs), "worker"))
	}
	return ours, err
}

func (q *request) close() {
	for _, file := range q.files {
		file.Close()
	}
	q.fds, q.files = nil, nil
}

type frameKind uint32

const (
	frameOK     frameKind = iota
	frameFailed           // the platform has failed; the value is an errno, and the body what was being done
	frameStdout
	frameStderr
	frameFile       // the value is twice its index in output_files, or for a read its size, plus 1 if it is executable
	frameEnded      // the value is the time, and the body an ending
	frameGone       // every process of the sandbox is gone
	frameUnreadFile // the value is its index in output_files, and the body an errno
	frameListener
	frameSlowToDie     // every process has been killed, and some have yet to die
	frameAsksOfImage   // an eventfd, for how long reads of its image have waited
	frameExecuted      // a sandbox's program, after the frameOK of its start; the value is the time
	frameRejected      // as frameFailed, at a step that the request or the sandbox decides
	frameOverlay       // a container's root
	frameLastOutput    // a file that gets the rest of a command's stdout if the value is 0, and of its stderr if 1
	frameDrained       // a command has been killed with its sandbox, and all its output that can be read has been sent
	frameWantsBroker   // a program waits on the listener whose number in the init is the value; from a broker, it needs so many more threads
	frameBase          // a namespace of a new base; the value is its place there
	frameWatchedMounts // the body has their IDs
	frameView          // a mount namespace for the slot's next sandbox; the value is when it was made
	frameStays         // as frameGone, from an init or a visitor that now waits for orderNext
	frameAwaitsFilter  // a command has exited, and its ending waits for a process that copies its output
)

type orderKind int64

const (
	orderBranch orderKind = iota
	orderExtend
	orderTimeout
	orderSignal
	orderResize
	orderPing
	orderNext
	orderFinal
	orderTooLate
)

// maxFrameBytes has room for a whole result and its ending.
const maxFrameBytes = sandbox.MaxResultBytes + 1024

type frame struct {
	kind  frameKind
	value int64
	body  []byte
	file  *os.File // nil if none was sent, or the worker had no descriptor to spare for it
}

// errNoDescriptor is for a frame that must have a file, and has none.
var errNoDescriptor = fmt.Errorf("receive a descriptor from a helper: %w", unix.EMFILE)

func (f frame) number() int32 { return f.numberAt(0) }

// numberAt reads a body of numbers, and is 0 if that is too short.
func (f frame) numberAt(index int) int32 {
	if len(f.body) < 4*(index+1) {
		return 0
	}
	return int32(binary.NativeEndian.Uint32(f.body[4*index:]))
}

// A channel is a socket to one helper process.
type channel struct {
	*os.File
	raw syscall.RawConn
}

// newChannel returns our end, and the descriptor of the helper's.
func newChannel() (channel, int, error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return channel{}, 0, os.NewSyscallError("socketpair", err)
	}
	_, _ = unix.FcntlInt(uintptr(fds[0]), unix.F_SETFL, unix.O_NONBLOCK) // cannot fail on a new socket
	return channelOf(fds[0]), fds[1], nil
}

func channelOf(fd int) channel {
	ours := os.NewFile(uintptr(fd), "helper")
	raw, _ := ours.SyscallConn() // fails only for nil
	return channel{ours, raw}
}

func (c channel) order(kind orderKind, value int64, fds ...int) error {
	return c.write(orderBytes(kind, value), fds...)
}

func orderBytes(kind orderKind, value int64) []byte {
	order := binary.NativeEndian.AppendUint64(make([]byte, 0, 2*numberBytes), uint64(kind))
	return binary.NativeEndian.AppendUint64(order, uint64(value))
}

// branch makes a new channel, and sends its other end over this one, with an order.
func (c channel) branch(kind orderKind, value int64) (channel, error) {
	ours, theirs, err := newChannel()
	if err != nil {
		return channel{}, err
	}
	defer unix.Close(theirs)
	if err := c.order(kind, value, theirs); err != nil {
		ours.Close()
		return channel{}, err
	}
	return ours, nil
}

func (c channel) send(q *request) error {
	binary.NativeEndian.PutUint64(q.bytes, uint64(len(q.bytes)-numberBytes))
	if q.followsOrderNext { // in one write, so that the init wakes once
		return c.write(append(orderBytes(orderNext, int64(len(q.bytes)-numberBytes)), q.bytes[numberBytes:]...), q.fds...)
	}
	return c.write(q.bytes, q.fds...)
}

func (c channel) write(b []byte, fds ...int) error {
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

// hangUp asks the helper to kill its program. It can still answer.
func (c channel) hangUp() {
	_ = c.raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_WR) })
}

// stopListening makes receive fail, once it has returned what has been sent so far.
func (c channel) stopListening() {
	_ = c.raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RD) })
}

// receive returns the next frame. A helper's own failure comes back as a *failure.
func (c channel) receive() (f frame, err error) {
	var header [16]byte
	size, err := c.readWithFile(header[:], &f.file)
	if err == nil {
		_, err = io.ReadFull(c, header[size:])
	}
	f.kind, f.value = frameKind(binary.NativeEndian.Uint32(header[0:])), int64(binary.NativeEndian.Uint64(header[8:]))
	if size := binary.NativeEndian.Uint32(header[4:]); size > maxFrameBytes {
		err = fmt.Errorf("a helper sent a frame of %d bytes", size)
	} else if err == nil {
		f.body = make([]byte, size)
		_, err = io.ReadFull(c, f.body)
	}
	if err == nil && (f.kind == frameFailed || f.kind == frameRejected) {
		err = &failure{what: string(f.body), errno: unix.Errno(f.value), own: f.kind == frameRejected}
	}
	if err != nil {
		f.file.Close()
		return frame{}, err
	}
	return f, nil
}

func (c channel) readWithFile(b []byte, file **os.File) (size int, err error) {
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

// call sends a request and returns the first answer.
func (c channel) call(q *request) (frame, error) {
	// If the helper has gone, the reason why is waiting to be read.
	if err := c.send(q); err != nil {
		c.hangUp()
	}
	return c.receive()
}

// A failure is a system call that failed in a helper.
type failure struct {
	what  string
	errno unix.Errno
	own   bool // the sandbox or its request has caused it, and not the platform
}

func (f *failure) Error() string {
	if f.errno == 0 {
		return f.what
	}
	return f.what + ": " + f.errno.Error()
}

func (f *failure) Unwrap() error { return f.errno }

func (f *failure) Is(target error) bool { return f.own && target == runtime.ErrProgramsFault }
