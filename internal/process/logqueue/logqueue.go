// Package logqueue keeps a log that cannot be written from holding up those who log. A node logs from the
// goroutines that keep its leases, and its stderr may be a full pipe, or a file on a stalled disk.
package logqueue

import (
	"fmt"
	"io"
	"sync"
	"time"
)

// maxQueuedBytes is some thousands of lines.
const maxQueuedBytes = 1 << 20

// A Queue is a writer that never waits. When it is full it drops lines, and later says how many.
type Queue struct {
	to io.Writer

	mu      sync.Mutex
	lines   [][]byte
	bytes   int
	dropped int
	idle    chan struct{} // nil unless lines are being written; closed when none is left
}

// New returns a queue in front of a writer.
func New(to io.Writer) *Queue { return &Queue{to: to} }

// Write takes one line.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.bytes >= maxQueuedBytes {
		q.dropped++
		return len(line), nil
	}
	q.lines, q.bytes = append(q.lines, append([]byte(nil), line...)), q.bytes+len(line)
	if q.idle == nil {
		q.idle = make(chan struct{})
		go q.drain()
	}
	return len(line), nil
}

func (q *Queue) drain() {
	for lines := q.take(); len(lines) > 0; lines = q.take() {
		for _, line := range lines { // one at a time, so that processes which share a pipe do not split each other's
			_, _ = q.to.Write(line) // there is nowhere to report a failure
		}
	}
}

// take empties the queue. If it was empty already, the caller must stop writing.
func (q *Queue) take() [][]byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	lines := q.lines
	if q.dropped > 0 {
		const format = "time=%s level=WARN msg=\"log lines were dropped, since the log could not be written\" lines=%d\n"
		lines = append(lines, fmt.Appendf(nil, format, time.Now().Format(time.RFC3339), q.dropped))
	}
	q.lines, q.bytes, q.dropped = nil, 0, 0
	if len(lines) == 0 {
		close(q.idle)
		q.idle = nil
	}
	return lines
}

// Flush waits until every line has been written, but for no longer than patience.
func (q *Queue) Flush(patience time.Duration) {
	q.mu.Lock()
	idle := q.idle
	q.mu.Unlock()
	if idle == nil {
		return
	}
	select {
	case <-idle:
	case <-time.After(patience):
	}
}
