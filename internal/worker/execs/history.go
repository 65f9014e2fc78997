package execs

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// MaxHistoryBytes bounds a history as it is stored.
	MaxHistoryBytes                        = 128 << 10
	recordedArgBytes, recordedCommandBytes = 1000, 2000
	recordedOutputBytes                    = 2 << 10
	// A record's numbers and its exit take less than recordBytes, and what frames an argument less than argBytes.
	recordBytes, argBytes = 128, 4
	// The last wholeRecords take about half of a history at most, and never give way.
	wholeRecords = 16
)

// A History has a sandbox's commands, keyed or not, for its result.
type History struct {
	running atomic.Int64 // commands, some of whose records may have been dropped
	mu      sync.Mutex
	count   uint32
	bytes   int
	entries []*entry
}

type entry struct {
	*apiv1.CommandRecord
	bytes int
}

func (e *entry) hasSucceeded() bool { return e.Exit != nil && e.Exit.ExitCode == 0 }

// Recording returns a Starter whose commands go into the history. Their exits say there, and to their readers, whether they may be scored.
func (h *History) Recording(start Starter) Starter {
	return func(ctx context.Context, req *apiv1.ExecRequest) (runtime.Command, error) {
		began := time.Now()
		command, err := start(ctx, req)
		if err != nil {
			return nil, err
		}
		h.running.Add(1)
		return recorded{command, h, h.add(shortened(shown(req)), began), began}, nil
	}
}

func shown(req *apiv1.ExecRequest) []string {
	if len(req.ShownAs) > 0 {
		return req.ShownAs
	}
	return req.Command
}

func shortened(args []string) (short []string) {
	const cut = "…"
	left := recordedCommandBytes
	for _, arg := range args {
		if left <= 0 {
			return append(short, cut)
		}
		if most := min(left, recordedArgBytes); len(arg) > most {
			arg = strings.ToValidUTF8(arg[:most], "") + cut
		}
		short, left = append(short, strings.Clone(arg)), left-len(arg)-argBytes
	}
	return short
}

func (h *History) add(command []string, began time.Time) *entry {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.count++
	e := &entry{CommandRecord: &apiv1.CommandRecord{Number: h.count, Command: command, StartedUs: began.UnixMicro()}}
	h.entries = append(h.entries, e)
	h.charge(e, recordBytes)
	for _, arg := range command {
		h.charge(e, argBytes+len(arg))
	}
	h.makeRoom()
	return e
}

func (h *History) charge(e *entry, bytes int) {
	e.bytes += bytes
	h.bytes += bytes
}

// makeRoom takes the output of the oldest successes, then those themselves, and then the oldest of all.
func (h *History) makeRoom() {
	for h.bytes > MaxHistoryBytes {
		old := h.entries[:len(h.entries)-wholeRecords]
		if i := slices.IndexFunc(old, func(e *entry) bool { return len(e.LastOutput) > 0 && e.hasSucceeded() }); i >= 0 {
			h.charge(old[i], -len(old[i].LastOutput))
			old[i].LastOutput, old[i].OutputDropped = nil, true
			continue
		}
		i := max(0, slices.IndexFunc(old, (*entry).hasSucceeded))
		h.bytes -= old[i].bytes
		old[i].CommandRecord = nil // its command may be running
		h.entries = slices.Delete(h.entries, i, i+1)
	}
}

func (h *History) note(e *entry, event *apiv1.ExecEvent) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if e.CommandRecord == nil {
		return
	}
	had := len(e.LastOutput)
	e.LastOutput = appendTail(appendTail(e.LastOutput, event.Stdout), event.Stderr)
	if event.Exit != nil {
		e.Exit, e.EndedUs = event.Exit.CloneVT(), time.Now().UnixMicro()
	}
	h.charge(e, len(e.LastOutput)-had)
	h.makeRoom()
}

// Activity says whether any command has started, and whether any has yet to send its exit.
func (h *History) Activity() (hasHadAny, isRunningAny bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.count > 0, h.running.Load() > 0
}

// Records returns copies, in order of start.
func (h *History) Records() (records []*apiv1.CommandRecord) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, e := range h.entries {
		records = append(records, e.CloneVT())
	}
	return records
}

type recorded struct {
	runtime.Command
	history *History
	entry   *entry
	began   time.Time
}

func (c recorded) Follow(emit func(*apiv1.ExecEvent) error) error {
	defer c.history.running.Add(-1)
	var waits readerWaits
	var exit *apiv1.ExecEvent_Exit
	defer func() { countCommand(exit, time.Since(c.began)) }()
	return c.Command.Follow(func(event *apiv1.ExecEvent) error {
		waits.excuse(event.Exit)
		c.history.note(c.entry, event)
		exit = event.Exit
		waits.begin()
		defer waits.end(len(event.Stdout) + len(event.Stderr))
		return emit(event)
	})
}

func appendTail(tail, more []byte) []byte {
	more = more[max(0, len(more)-recordedOutputBytes):]
	return append(slices.Delete(tail, 0, max(0, len(tail)+len(more)-recordedOutputBytes)), more...)
}
