// Package console shows the API's answers in a terminal: as tables for people, or as one JSON
// object a line for programs, with the same fields as over HTTP.
package console

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"unicode"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A Console is where a command's output goes.
type Console struct {
	Out, Err io.Writer
	JSON     bool
}

// A CheckedWriter keeps its first error, and writes nothing after it. So what was written has no gap.
type CheckedWriter struct {
	To io.Writer
	// OnError is called once, if it is set.
	OnError func()
	Err     error

	mu sync.Mutex
}

func (w *CheckedWriter) Write(p []byte) (n int, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.Err != nil || len(p) == 0 {
		return 0, w.Err
	}
	n, w.Err = w.To.Write(p)
	if w.Err != nil && w.OnError != nil {
		w.OnError()
	}
	return n, w.Err
}

var jsonFormat = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}

func (c Console) json(m proto.Message) {
	text, err := jsonFormat.Marshal(m)
	if err != nil {
		c.Note("cannot show this as JSON: %v", err)
		return
	}
	fmt.Fprintf(c.Out, "%s\n", text)
}

// Note tells the person something, apart from the output.
func (c Console) Note(format string, args ...any) {
	fmt.Fprintf(c.Err, "swarmbox: "+format+"\n", args...)
}

// table shows one row for each item.
func table[T proto.Message](c Console, items []T, header string, row func(T) []any) {
	if c.JSON {
		for _, item := range items {
			c.json(item)
		}
		return
	}
	w := tabwriter.NewWriter(c.Out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, strings.ReplaceAll(header, " ", "\t"))
	for _, item := range items {
		var cells []string
		for _, value := range row(item) {
			cells = append(cells, cell(value))
		}
		fmt.Fprintln(w, strings.Join(cells, "\t"))
	}
	_ = w.Flush()
}

// cell quotes what would break a row or speak to the terminal.
func cell(value any) string {
	switch text := fmt.Sprint(value); {
	case text == "":
		return "-"
	case strings.ContainsFunc(text, unicode.IsControl):
		return strconv.Quote(text)
	default:
		return text
	}
}

// Created shows a new sandbox's ID.
func (c Console) Created(sb *apiv1.Sandbox) {
	if c.JSON {
		c.json(sb)
	} else {
		fmt.Fprintln(c.Out, sb.Id)
	}
}

// Sandboxes shows states.
func (c Console) Sandboxes(sandboxes []*apiv1.Sandbox) {
	table(c, sandboxes, "ID RUN WORKER STATE EXIT REASON LABELS", func(sb *apiv1.Sandbox) []any {
		state, exit, reason := sb.State.String(), "", ""
		if sb.Paused {
			state += " (paused)"
		}
		if sb.Stale {
			state += " (stale)"
		}
		if sb.ResultLost {
			state += " (result lost)"
		}
		if sb.State == apiv1.State_exited {
			exit, reason = fmt.Sprint(sb.GetExitCode()), sb.Reason.String()
		}
		if n := sb.Notice; n != nil {
			reason = fmt.Sprintf("notice (%s)", cmp.Or(n.Snapshot, n.Outcome.String()))
		}
		if e := sb.Eviction; e != nil {
			reason = fmt.Sprintf("evicted (%v, at a peak of %.0f MiB of memory)", e.ShortOf, e.Usage.GetPeakMemoryMib())
		}
		var labels []string
		for _, name := range slices.Sorted(maps.Keys(sb.Labels)) {
			labels = append(labels, name+"="+sb.Labels[name])
		}
		return []any{sb.Id, sb.Run, sb.Worker, state, exit, reason, strings.Join(labels, ",")}
	})
}

// Runs shows each run's counts.
func (c Console) Runs(runs []*apiv1.Run) {
	table(c, runs, "RUN RUNNING EXITED LOST STORED", func(run *apiv1.Run) []any {
		name, n := run.Name, run.Counts
		if run.GetPaused() {
			name += " (paused)"
		}
		if n == nil {
			return []any{name, run.GetRunning(), "?", "?", "?"}
		}
		return []any{name, n.GetRunning(), n.GetExited(), n.GetLost(), n.GetStored()}
	})
}
