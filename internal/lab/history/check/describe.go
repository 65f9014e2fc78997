package check

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// describeAll describes the records that are not nil, in the order of time.
func describeAll(start history.Time, records []history.Record) []string {
	var lines []string
	for _, r := range slices.Compact(records) {
		if r != nil && !reflect.ValueOf(r).IsNil() {
			lines = append(lines, describe(start, r))
		}
	}
	slices.Sort(lines) // Each begins with its time, aligned to the right.
	return lines
}

var purposes = map[history.Purpose]string{
	history.Offer: "create", history.Failover: "create (failover)", history.Repeat: "create (repeat)", history.Mismatch: "create (other request)",
}

func describe(start history.Time, record history.Record) string {
	at := func(t history.Time) string {
		if t == 0 {
			return "never"
		}
		return fmt.Sprintf("%.3f", t.Sub(start).Seconds())
	}
	line := func(t history.Time, format string, args ...any) string {
		return fmt.Sprintf("%9s %s", at(max(t, start)), fmt.Sprintf(format, args...))
	}
	switch r := record.(type) {
	case *history.Create:
		return line(r.Sent, "%s %s/%s via %s (to exit %d with %d bytes after %v) -> at %s %s", purposes[r.Purpose], r.Run, r.Key, r.Scheduler,
			r.ExitCode, r.ResultBytes, r.Lifetime, at(r.Returned), reply(r.Code, "%s on %s, %v", r.ID, r.Worker, r.State))
	case *history.Read:
		return line(r.Sent, "read %s via %s -> at %s %s", r.ID, r.Scheduler, at(r.Returned), reply(r.Code, "%s", status(r)))
	case *history.Kill:
		return line(r.Sent, "kill %s/%s -> at %s %s", r.Run, r.ID, at(r.Returned), reply(r.Code, "ok"))
	case *history.Logs:
		return line(r.Sent, "follow the logs of %s -> at %s %s, differs=%t", r.ID, at(r.Returned), reply(r.Code, "ended"), r.Differs)
	case *history.Guest:
		return line(r.Sent, "ran %s under gVisor on %s, for %q -> by %s %q, unscorable=%t", r.ID, r.Worker, r.Want, at(r.Read), r.Got, r.Unscorable)
	case *history.Turn:
		return line(r.From, "%s had its turn on %s until %s: reserved=%t, ran once=%t, stuck=%t", r.ID, r.Worker, at(r.Until), r.Reserved, r.RanOnce, r.Stuck)
	case *history.Pause:
		return line(r.From, "%s was paused until %s: ran=%t, escaped=%t, stuck=%t, completed=%t, frozen for %v", r.ID, at(r.Until), r.Ran, r.Escaped, r.Stuck, r.Completed, r.Frozen)
	case *history.Reward:
		return line(r.Sent, "ran %s with preload, for %q -> by %s %q, warm=%t, said cold=%t, drew %s", r.ID, r.Want, at(r.Read), r.Got, r.Warm, r.SaidCold, r.Draw)
	case *history.Trespass:
		return line(r.Sent, "another tenant's %s of %s -> by %s hidden=%t, revealed=%t", r.Call, r.ID, at(r.Returned), r.Hidden, r.Revealed)
	case *history.Group:
		return line(r.Sent, "created the group %s on %s, and again as %s -> by %s code=%v scorable=%t %q, for %q", r.ID, r.Worker, r.Twin, at(r.Returned), r.Code, r.Scorable, r.Found, r.Want)
	case *history.Network:
		return line(r.Sent, "set the network of %s (allowed=%t) -> by %s reached=%t, held=%t", r.ID, r.Allowed, at(r.Probed), r.Reached, r.Held)
	case *history.Exec:
		return line(r.Sent, "exec %s in %s (again=%t, from %d; to exit %d with %d bytes after %v) -> at %s %s, %d bytes, intact=%t, nonce %x",
			r.Key, r.ID, r.Again, r.Offset, r.WantExitCode, r.WantBytes, r.Lifetime, at(r.Returned),
			reply(r.Code, "%v, code %d", r.Reason, r.ExitCode), r.Bytes, r.Intact, r.Nonce)
	case *history.Result:
		return line(r.At, "result of %s/%s (again=%t) -> %s", r.Run, r.Key, r.Again || r.Resumed,
			reply(r.Code, "%s %v, code %d, %d bytes, intact=%t, nonce %x", r.ID, r.Reason, r.ExitCode, r.Bytes, r.Intact, r.Nonce))
	case *history.Loss:
		return line(r.At, "feed of %s -> %s %s", r.Run, r.ID, map[bool]string{false: "lost", true: "result_lost"}[r.Exited])
	case *history.Proc:
		return line(r.Started, "process %s (key %s, nonce %x, pid %d) started on %s; finished %s, last alive %s, gone %s",
			r.ID, r.Key, r.Nonce, r.PID, r.Worker, at(r.Finished), at(r.Alive), at(r.Gone))
	case *history.Span:
		return line(r.From, "process %s started on %s; last alive %s", r.ID, r.Worker, at(r.Until))
	case *history.Fault:
		const shown = 4
		return line(r.InForce, "fault %s on %d nodes (%s) until %s", r.Do, len(r.Nodes), strings.Join(r.Nodes[:min(len(r.Nodes), shown)], " "), at(r.Undoing))
	case *history.Visit:
		return line(r.At, "feed of %s (resumed=%t, last caught up at %s) -> %s", r.Run, r.Resumed, at(r.CaughtUp), reply(r.Code, "caught up"))
	case *history.Build:
		var calls []string
		for _, c := range r.Calls {
			calls = append(calls, fmt.Sprintf("from %s to %s -> %s", at(c.Sent), at(c.Returned), reply(c.Code, "%s%s %s %q", c.Blame, c.Image, c.Lot, c.Log)))
		}
		return line(r.Calls[0].Sent, "builds of %q: %s", r.Want, strings.Join(calls, "; "))
	case *history.Snapshot:
		var calls []string
		for _, c := range r.Calls {
			calls = append(calls, fmt.Sprintf("%s from %s to %s -> %s", c.Do, at(c.Sent), at(c.Returned), reply(c.Code, "%s", c.Answer)))
		}
		return line(r.Calls[0].Sent, "snapshot of %s on %s: %s", r.ID, r.Worker, strings.Join(calls, "; "))
	case *history.Gap:
		return line(r.At, "gap on %s: %s", r.Worker, r.Why)
	case *history.Node:
		return line(r.Joined, "%s declared %v", r.Name, Resources{r.Slots, r.CPUMillis, r.MemoryMiB})
	}
	return line(start, "%+v", reflect.ValueOf(record).Elem())
}

func reply(code apiv1.Error_Code, format string, args ...any) string {
	if code != history.OK {
		return "error " + code.String()
	}
	return fmt.Sprintf(format, args...)
}

func status(r *history.Read) string {
	s := r.State.String()
	if r.State == apiv1.State_exited {
		s += fmt.Sprintf(" (%v, code %d)", r.Reason, r.ExitCode)
	}
	if r.Stale {
		s += ", stale"
	}
	return s
}
