package egress

import (
	"io"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/process/goruntime"
	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
)

const (
	// Less than leastSplicedBytes is copied, as is all data of a sandbox that has no pipe to spare.
	leastSplicedBytes, copiedBytes, pipeBytes = 8 << 10, 64 << 10, 512 << 10
	maxPipes                                  = 8
	// turnsEach makes sandboxes, and not connections, share the host's turns equally.
	turnsEach = 2
)

// An End is a tunnel.Socket, or wraps one.
type End interface {
	tunnel.End
	AwaitData() int
	SpliceTo(pipe, n int) (int, error)
	SpliceFrom(pipe, n int, inTurn func(func())) error
}

// A relay passes on one sandbox's data. An idle connection holds no buffer and no pipe.
type relay struct {
	descriptors *account
	turns       chan struct{}

	mu    sync.Mutex
	pipes int
	idle  []pipe
}

type pipe struct{ out, in int }

var buffers = sync.Pool{New: func() any { return new([copiedBytes]byte) }}

func newRelay(descriptors *account) *relay {
	return &relay{descriptors: descriptors, turns: make(chan struct{}, turnsEach)}
}

func (r *relay) inTurn(step func()) {
	r.turns <- struct{}{}
	r.descriptors.turns <- struct{}{}
	step()
	<-r.descriptors.turns
	<-r.turns
}

// pass carries one direction of a connection to its end.
func (r *relay) pass(to, from End) (readErr, writeErr error) {
	for readErr == nil && writeErr == nil {
		goruntime.Received(0) // so that the worker takes more threads as traffic grows
		moved := 0
		if from.AwaitData() >= leastSplicedBytes {
			moved, readErr, writeErr = r.splice(to, from)
		}
		if moved == 0 && readErr == nil {
			readErr, writeErr = r.copy(to, from)
		}
	}
	if readErr == io.EOF && writeErr == nil {
		return nil, to.CloseWrite()
	}
	return readErr, writeErr
}

func (r *relay) copy(to, from End) (readErr, writeErr error) {
	r.inTurn(func() {}) // it must queue like the rest, but a write can wait
	buffer := buffers.Get().(*[copiedBytes]byte)
	defer buffers.Put(buffer)
	n, readErr := from.Read(buffer[:])
	if n > 0 {
		_, writeErr = to.Write(buffer[:n])
	}
	return readErr, writeErr
}

func (r *relay) splice(to, from End) (moved int, readErr, writeErr error) {
	p, ok := r.takePipe()
	if !ok {
		return 0, nil, nil
	}
	moved, readErr = from.SpliceTo(p.in, pipeBytes)
	if moved > 0 {
		writeErr = to.SpliceFrom(p.out, moved, r.inTurn)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if writeErr == nil {
		r.idle = append(r.idle, p)
	} else { // it is not empty
		r.closeLocked(p)
	}
	return moved, readErr, writeErr
}

func (r *relay) takePipe() (p pipe, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if last := len(r.idle) - 1; last >= 0 {
		p, r.idle = r.idle[last], r.idle[:last]
		return p, true
	}
	if r.pipes == maxPipes || r.descriptors.tryTake(false) != nil {
		return pipe{}, false
	}
	var ends [2]int
	if unix.Pipe2(ends[:], unix.O_CLOEXEC) != nil {
		r.descriptors.give()
		return pipe{}, false
	}
	_, _ = unix.FcntlInt(uintptr(ends[0]), unix.F_SETPIPE_SZ, pipeBytes) // or else it takes less at a time
	r.pipes++
	return pipe{ends[0], ends[1]}, true
}

func (r *relay) closeLocked(p pipe) {
	_, _ = unix.Close(p.out), unix.Close(p.in)
	r.pipes--
	r.descriptors.give()
}

func (r *relay) closePipes() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.idle {
		r.closeLocked(p)
	}
	r.idle = nil
}
