package execs

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// These keep a history under 40 KiB.
const (
	maxRecords                             = 32
	recordedArgBytes, recordedCommandBytes = 200, 600
	recordedOutputBytes                    = 512
)

// A History has a sandbox's last commands, keyed or not, for its result.
type History struct {
	mu      sync.Mutex
	count   uint32
	records []*apiv1.CommandRecord
}

// Recording returns a Starter whose commands go into the history. Their exits say there, and to their readers, whether they may be scored.
func (h *History) Recording(start Starter) Starter {
	return func(ctx context.Context, req *apiv1.ExecRequest) (runtime.Command, error) {
		record := &apiv1.CommandRecord{Command: shortened(req.Command), StartedUs: time.Now().UnixMicro()}
		command, err := start(ctx, req)
		if err != nil {
			return nil, err
		}
		h.add(record)
		return recorded{command, h, record}, nil
	}
}

func shortened(args []string) (short []string) {
	const cut, eachBytes = "…", 4
	left := recordedCommandBytes
	for _, arg := range args {
		if left <= 0 {
			return append(short, cut)
		}
		if most := min(left, recordedArgBytes); len(arg) > most {
			arg = strings.ToValidUTF8(arg[:most], "") + cut
		}
		short, left = append(short, strings.Clone(arg)), left-len(arg)-eachBytes
	}
	return short
}

// add makes room by dropping the oldest success of the older half, or else the oldest of all.
func (h *History) add(record *apiv1.CommandRecord) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.records) == maxRecords {
		i := max(0, slices.IndexFunc(h.records[:maxRecords/2], func(r *apiv1.CommandRecord) bool { return r.Exit != nil && r.Exit.ExitCode == 0 }))
		h.records = slices.Delete(h.records, i, i+1)
	}
	h.count++
	record.Number, h.records = h.count, append(h.records, record)
}

// Records returns copies, in order of start.
func (h *History) Records() (records []*apiv1.CommandRecord) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, record := range h.records {
		records = append(records, record.CloneVT())
	}
	return records
}

type recorded struct {
	runtime.Command
	history *History
	record  *apiv1.CommandRecord
}

func (c recorded) Follow(emit func(*apiv1.ExecEvent) error) error {
	var waits readerWaits
	return c.Command.Follow(func(event *apiv1.ExecEvent) error {
		waits.excuse(event.Exit)
		c.history.mu.Lock()
		c.record.LastOutput = appendTail(appendTail(c.record.LastOutput, event.Stdout), event.Stderr)
		c.record.Exit = event.Exit.CloneVT()
		if event.Exit != nil {
			c.record.EndedUs = time.Now().UnixMicro()
		}
		c.history.mu.Unlock()
		waits.begin()
		defer waits.end(len(event.Stdout) + len(event.Stderr))
		return emit(event)
	})
}

func appendTail(tail, more []byte) []byte {
	more = more[max(0, len(more)-recordedOutputBytes):]
	return append(slices.Delete(tail, 0, max(0, len(tail)+len(more)-recordedOutputBytes)), more...)
}
