package e2b

import (
	"cmp"
	"encoding/json"
	"os"
	"time"
)

const (
	// stalledAfter is well below the wait for a reader that makes a command's failure unscorable.
	stalledAfter = 100 * time.Millisecond
	// Beyond these a backlog holds its command up again.
	maxBacklogBytes, maxBacklogEvents = 1 << 30, 1 << 17
)

// A backlog sends a follower's events in order. A background command's first handle is often never read, and must not hold up
// a second. So once a send stalls while the command has another follower, later events wait in a temporary file.
type backlog struct {
	send     func(processEvent) error
	isShared func() bool

	file    *os.File // nil while events go straight out
	bytes   int64
	sizes   chan int32 // of the events in the file that have yet to be sent
	drained chan error
}

func (b *backlog) add(event processEvent) error {
	if b.file != nil && b.store(event) {
		return nil
	}
	if err := b.flush(); err != nil {
		return err
	}
	sent := make(chan error, 1)
	go func() { sent <- b.send(event) }()
	for {
		select {
		case err := <-sent:
			return err
		case <-time.After(stalledAfter):
			if b.isShared() && b.open(sent) {
				return nil
			}
		}
	}
}

// open begins a file, whose events follow the one that has stalled.
func (b *backlog) open(stalled <-chan error) bool {
	file, err := os.CreateTemp("", "swarmbox-output-")
	if err != nil {
		return false
	}
	_ = os.Remove(file.Name()) // it was just made
	b.file, b.bytes, b.sizes, b.drained = file, 0, make(chan int32, maxBacklogEvents), make(chan error)
	go func() { b.drained <- b.drain(<-stalled) }()
	return true
}

func (b *backlog) store(event processEvent) bool {
	encoded, _ := json.Marshal(event) // it has only bytes, strings and integers
	if b.bytes += int64(len(encoded)); b.bytes > maxBacklogBytes {
		return false
	}
	if _, err := b.file.Write(encoded); err != nil {
		return false
	}
	b.sizes <- int32(len(encoded))
	return true
}

// drain sends nothing after an error.
func (b *backlog) drain(err error) error {
	var offset int64
	for size := range b.sizes {
		if err != nil {
			continue
		}
		var event processEvent
		encoded := make([]byte, size)
		_, err = b.file.ReadAt(encoded, offset)
		if err = cmp.Or(err, json.Unmarshal(encoded, &event)); err == nil {
			err = b.send(event)
		}
		offset += int64(size)
	}
	return err
}

// flush returns once every event has been sent, or one has failed.
func (b *backlog) flush() error {
	if b.file == nil {
		return nil
	}
	close(b.sizes)
	err := <-b.drained
	b.file.Close()
	b.file = nil
	return err
}
