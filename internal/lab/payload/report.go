package payload

import (
	"bytes"
	"encoding/binary"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Two files in the payload's root let it be observed from outside, though the mount is read-only.
const (
	// ReportsFile is a FIFO to which payloads write Reports.
	ReportsFile = "reports"
	// AliveFile is an empty FIFO, since the host sees a sandbox's locks on no other file. Each payload locks one byte
	// of it, and its descendants inherit the lock, so the kernel frees that byte exactly when the last of them is dead.
	AliveFile = "alive"
)

// Event is what a Report tells.
type Event uint32

const (
	// Started is the first thing that a payload says.
	Started Event = iota + 1
	// Finished means that it has written all its output, and is about to exit.
	Finished
	// Stopped means that a Twin was killed. A real payload cannot say so; its lock does.
	Stopped
)

// ReportBytes is the size of a Report on the FIFO. It divides a page, and is written atomically.
const ReportBytes = 32 + 2*MaxKeyBytes

// Report is struct report of payload.c.
type Report struct {
	Event Event
	// PID is the payload's process ID in its own namespace, and 0 for a Twin.
	PID   uint32
	Nonce uint64
	// Lock is the byte of AliveFile that is locked while the payload lives.
	Lock int64
	// At is by Monotonic.
	At      time.Duration
	ID, Key string
}

// DecodeReport reads a Report.
func DecodeReport(b *[ReportBytes]byte) Report {
	le := binary.LittleEndian
	text := func(b []byte) string { return string(bytes.TrimRight(b[:MaxKeyBytes], "\x00")) }
	return Report{
		Event: Event(le.Uint32(b[0:])), PID: le.Uint32(b[4:]), Nonce: le.Uint64(b[8:]),
		Lock: int64(le.Uint64(b[16:])), At: time.Duration(le.Uint64(b[24:])),
		ID: text(b[32:]), Key: text(b[32+MaxKeyBytes:]),
	}
}

func (r Report) encode() (b [ReportBytes]byte) {
	le := binary.LittleEndian
	le.PutUint32(b[0:], uint32(r.Event))
	le.PutUint32(b[4:], r.PID)
	le.PutUint64(b[8:], r.Nonce)
	le.PutUint64(b[16:], uint64(r.Lock))
	le.PutUint64(b[24:], uint64(r.At))
	copy(b[32:32+MaxKeyBytes], r.ID)
	copy(b[32+MaxKeyBytes:], r.Key)
	return b
}

// Monotonic reads CLOCK_MONOTONIC, which all processes of a machine share.
func Monotonic() time.Duration {
	var now unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&now)), 0) // it can neither fail nor block
	return time.Duration(now.Nano())
}
