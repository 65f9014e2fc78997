package execs

import (
	"context"
	"slices"
	"sort"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// A sandbox keeps output up to this fraction of its memory if the host has room, and at least minKeptBytes.
	keptFraction, minKeptBytes = 16, 4 << 20
	// chunkBytes is what a chunk takes besides its data.
	chunkBytes = 96
	// Small pieces of output are joined, up to this size.
	joinedBytes = 16 << 10
)

// A chunk is what a command printed at one time, or in several small pieces.
type chunk struct {
	data   []byte
	offset uint64
	number uint64   // of its last piece, in the order of all the sandbox's
	turns  []uint16 // the places in data where the stream changes, from stdout at first
}

func (c chunk) cost() int   { return len(c.data) + 2*len(c.turns) + chunkBytes }
func (c chunk) end() uint64 { return c.offset + uint64(len(c.data)) }

// eventAt returns what follows an offset in one stream.
func (c chunk) eventAt(offset uint64) *apiv1.ExecEvent {
	from, to := int(offset-c.offset), len(c.data)
	turns := sort.Search(len(c.turns), func(i int) bool { return int(c.turns[i]) > from })
	if turns < len(c.turns) {
		to = int(c.turns[turns])
	}
	if turns%2 == 1 {
		return &apiv1.ExecEvent{Stderr: c.data[from:to:to]}
	}
	return &apiv1.ExecEvent{Stdout: c.data[from:to:to]}
}

// An output is what is kept of one command's.
type output struct {
	chunks []chunk
	unsent int    // how many of the last chunks no reader has been given; 0 once it is not active
	end    uint64 // the count of all bytes printed
	// An output is active while its command runs, and afterwards until it first has no reader.
	active  bool
	readers int
	killed  bool
	// dropUnread lets the command go on while it has no reader.
	dropUnread bool
	changed    signal
	waits      readerWaits
	followers  map[string]*follower
}

// An outputLog bounds the output of a sandbox's commands together.
//
// When it is full, it drops the oldest chunk that has been sent, or that no reader is expected for. Unsent chunks of active
// outputs may fill only half of the log, and then the commands that print must wait. So the other half holds the chunks
// that were sent last, which a reader whose call broke will ask for again.
type outputLog struct {
	limitBytes, keptBytes, unsentBytes int
	mostBytes                          int     // how far loans may raise the limit
	chunks                             uint64  // how many there have been
	active                             []*exec // in order of start
	settled                            []*exec // the others that still have chunks, oldest first
	room                               signal  // unsentBytes has fallen
}

// A signal wakes those that wait for a change. The table's mu guards it.
type signal struct{ waiting chan struct{} }

func (s *signal) wait() <-chan struct{} {
	if s.waiting == nil {
		s.waiting = make(chan struct{})
	}
	return s.waiting
}

func (s *signal) raise() {
	if s.waiting != nil {
		close(s.waiting)
		s.waiting = nil
	}
}

func (l *outputLog) open(e *exec) {
	e.output.active = true
	l.active = append(l.active, e)
}

// mustWait reports whether a command must wait before it prints more. Each may have one unsent chunk, so a command that
// nobody reads holds up no other.
func (l *outputLog) mustWait(o *output) bool {
	return o.unsent > 0 && l.unsentBytes >= l.limitBytes/2
}

func (l *outputLog) append(o *output, data []byte, isStderr bool) {
	c := l.reopen(o, len(data))
	if isStderr != (len(c.turns)%2 == 1) {
		c.turns = append(c.turns, uint16(len(c.data)))
	}
	if c.number = l.chunks; c.data == nil {
		c.data = slices.Clip(data)
	} else {
		c.data = append(c.data, data...)
	}
	o.chunks, o.unsent, o.end = append(o.chunks, c), o.unsent+1, c.end()
	l.chunks, l.keptBytes, l.unsentBytes = l.chunks+1, l.keptBytes+c.cost(), l.unsentBytes+c.cost()
	l.trim()
	o.changed.raise()
}

// reopen takes an output's last chunk out of the log, if so many bytes can join it. Otherwise it returns an empty one.
func (l *outputLog) reopen(o *output, bytes int) chunk {
	last := len(o.chunks) - 1
	if last < 0 || len(o.chunks[last].data)+bytes > joinedBytes {
		return chunk{offset: o.end}
	}
	c := o.chunks[last]
	o.chunks, l.keptBytes = o.chunks[:last], l.keptBytes-c.cost()
	if o.unsent > 0 {
		o.unsent, l.unsentBytes = o.unsent-1, l.unsentBytes-c.cost()
	}
	return c
}

func (l *outputLog) trim() {
	for l.keptBytes > l.limitBytes && l.dropOldest() {
	}
}

func (l *outputLog) dropOldest() bool {
	var oldest *output
	if len(l.settled) > 0 {
		oldest = &l.settled[0].output
	}
	for _, e := range l.active {
		o := &e.output
		if (len(o.chunks) > o.unsent || o.unsent > 0 && o.unwanted()) && (oldest == nil || o.chunks[0].number < oldest.chunks[0].number) {
			oldest = o
		}
	}
	if oldest == nil {
		return false
	}
	l.markSent(oldest, 1)
	l.keptBytes -= oldest.chunks[0].cost()
	oldest.chunks[0], oldest.chunks = chunk{}, oldest.chunks[1:]
	if len(oldest.chunks) == 0 && !oldest.active {
		oldest.chunks, l.settled = nil, l.settled[1:]
	}
	return true
}

// markSent marks every chunk before the index as sent, unless a follower has yet to be sent it.
func (l *outputLog) markSent(o *output, index int) {
	index = min(index, o.sentToAll())
	for ; o.unsent > len(o.chunks)-index; o.unsent-- {
		l.unsentBytes -= o.chunks[len(o.chunks)-o.unsent].cost()
		l.room.raise()
	}
}

// settle lets all of an output be dropped, if its command has ended and nobody is reading it.
func (l *outputLog) settle(e *exec) {
	o := &e.output
	if !o.active || o.readers > 0 || e.running != nil {
		return
	}
	l.markSent(o, len(o.chunks))
	o.active = false
	o.forgetFollowers()
	l.active = slices.DeleteFunc(l.active, func(other *exec) bool { return other == e })
	if len(o.chunks) > 0 {
		l.settled = append(l.settled, e)
	}
}

// record keeps a command's output until it ends.
func (t *Table) record(e *exec, command runtime.Command) {
	var exit *apiv1.ExecEvent_Exit
	err := command.Follow(func(event *apiv1.ExecEvent) error {
		t.keep(&e.output, event.Stdout, false)
		t.keep(&e.output, event.Stderr, true)
		exit = event.Exit
		return nil
	})
	t.mu.Lock()
	defer t.mu.Unlock()
	e.output.waits.excuse(exit)
	e.running, e.exit, e.err = nil, exit, err
	e.output.changed.raise()
	t.log.settle(e)
}

// droppable reports whether the command goes on when the log is full, at the cost of output that was never sent.
// One that has been killed usually has little more to print.
func (o *output) droppable() bool { return o.killed || o.unwanted() }

func (o *output) unwanted() bool { return o.dropUnread && o.readers == 0 }

// keep waits for room, unless the output is droppable.
func (t *Table) keep(o *output, data []byte, isStderr bool) {
	if len(data) == 0 {
		return
	}
	t.borrowFor(len(data))
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.log.mustWait(o) && !o.droppable() {
		o.waits.begin()
		room := t.log.room.wait()
		t.mu.Unlock()
		<-room
		t.mu.Lock()
	}
	o.waits.end(len(data))
	t.log.append(o, data, isStderr)
	if o.droppable() && t.log.keptBytes > t.log.limitBytes {
		t.log.markSent(o, len(o.chunks))
		t.log.trim()
	}
}

func (t *Table) noteKilled(e *exec) {
	t.mu.Lock()
	defer t.mu.Unlock()
	e.output.killed = true
	t.log.room.raise()
}

// follow passes on a command's output from an offset, and then its exit.
func (t *Table) follow(ctx context.Context, e *exec, follower string, offset uint64, fromEnd bool, emit func(*apiv1.ExecEvent) error) error {
	if _, err := t.awaitStart(ctx, e); err != nil {
		return err
	}
	t.mu.Lock()
	e.output.readers++
	if fromEnd {
		offset = e.output.end
	}
	attached := &apiv1.ExecEvent_Attached{Pid: e.pid, Offset: offset}
	t.mu.Unlock()
	defer t.leave(e)
	defer func() { _ = t.hold(e, follower, offset) }()

	for {
		if err := t.hold(e, follower, offset); err != nil {
			return err
		}
		event, changed, err := t.read(e, offset)
		if err != nil || event.Exit != nil {
			_ = t.unfollow(e, follower) // which has been admitted
		}
		if err != nil {
			return err
		}
		if changed == nil || attached != nil {
			event.Attached, attached = attached, nil
			if err := emit(event); err != nil || event.Exit != nil {
				return err
			}
			offset += uint64(len(event.Stdout) + len(event.Stderr))
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (t *Table) leave(e *exec) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.removeReader(e)
}

// removeReader is called with mu held.
func (t *Table) removeReader(e *exec) {
	e.output.readers--
	if e.output.droppable() {
		t.log.room.raise()
	}
	t.log.settle(e)
}

// read returns the event at an offset. If there is none yet, it returns an empty one, and what to wait for.
func (t *Table) read(e *exec, offset uint64) (event *apiv1.ExecEvent, changed <-chan struct{}, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	o := &e.output
	first := o.end
	if len(o.chunks) > 0 {
		first = o.chunks[0].offset
	}
	switch {
	case offset > o.end:
		return nil, nil, sandbox.BadRequest("offset %d is beyond the %d bytes that the command has printed", offset, o.end)
	case offset < first:
		return nil, nil, sandbox.Expired("the command's output before offset %d has been dropped: the sandbox keeps %d MiB", first, t.log.limitBytes>>20)
	case offset == o.end && e.err != nil:
		return nil, nil, e.err
	case offset == o.end:
		t.log.markSent(o, len(o.chunks))
		if e.exit == nil {
			changed = o.changed.wait()
		}
		return &apiv1.ExecEvent{Exit: e.exit}, changed, nil
	}

	index := sort.Search(len(o.chunks), func(i int) bool { return o.chunks[i].end() > offset })
	event = o.chunks[index].eventAt(offset)
	offset += uint64(len(event.Stdout) + len(event.Stderr))
	if offset == o.chunks[index].end() {
		index++
	}
	t.log.markSent(o, index)
	if offset == o.end {
		event.Exit = e.exit
	}
	return event, nil, nil
}
