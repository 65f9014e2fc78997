package hostlimits

import (
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// The kernel has one limit on open files and one on the memory of TCP's buffers, for the whole host. Neither can be promised,
// since any sandbox's memory could hold more than its share. A worker lifts both if it may, and takes no sandbox while its host is near either.

// A host is near a limit when it has less than the first fraction left, and is taken to have met it within the second.
const nearFraction, exhaustedFraction = 8, 32

// Totals watches those limits.
type Totals struct {
	Proc      string                 // where /proc is
	near      atomic.Pointer[string] // the refusal, or nil
	shortages [2]shortage            // in the order of read
}

type shortage struct {
	now      atomic.Bool
	measures atomic.Int64 // how many have found the total exhausted
}

func (s *shortage) since(measures int64) bool { return s.now.Load() || s.measures.Load() > measures }

type Total struct {
	used, limit int64 // 0 if they cannot be read
}

var refusalsAtTotals = [...]string{admission.FilesAreShort, admission.TCPMemoryIsShort} // in the order of read

func (h *Totals) Read() [2]Total {
	var files, tcp Total
	var unused int64
	text, _ := kernel.ReadStart(h.Proc + "/sys/fs/file-nr")
	_, _ = fmt.Sscan(text, &files.used, &unused, &files.limit)
	tcp.limit = defaultTCPPages() // a container with its own network cannot see the real one
	text, _ = kernel.ReadStart(h.Proc + "/sys/net/ipv4/tcp_mem")
	_, _ = fmt.Sscan(text, &unused, &unused, &tcp.limit)
	text, _ = kernel.ReadStart(h.Proc + "/net/sockstat")
	_, text, _ = strings.Cut(text, " mem ") // TCP's line is the first with one
	_, _ = fmt.Sscan(text, &tcp.used)
	return [...]Total{files, tcp}
}

// defaultTCPPages is a little under what the kernel chooses as it boots.
func defaultTCPPages() int64 { return kernel.HostPages() / 12 }

func (h *Totals) Note(totals [2]Total) {
	var near *string
	for i, total := range totals {
		left := total.limit - total.used
		if total.limit > 0 && left < total.limit/nearFraction {
			near = &refusalsAtTotals[i]
		}
		exhausted := total.limit > 0 && left <= total.limit/exhaustedFraction
		h.shortages[i].now.Store(exhausted)
		if exhausted {
			h.shortages[i].measures.Add(1)
		}
	}
	h.near.Store(near)
}

func (h *Totals) Refusal() string {
	if near := h.near.Load(); near != nil {
		return *near
	}
	return ""
}

// Exhaustions count the measures that have found each total used up.
type Exhaustions struct{ files, tcp int64 }

func (h *Totals) Exhaustions() Exhaustions {
	return Exhaustions{h.shortages[0].measures.Load(), h.shortages[1].measures.Load()}
}

// ExhaustedSince reports whether the host has lacked something that a sandbox may have needed.
func (h *Totals) ExhaustedSince(before Exhaustions, sentPackets bool) bool {
	return h.shortages[0].since(before.files) || sentPackets && h.shortages[1].since(before.tcp)
}
