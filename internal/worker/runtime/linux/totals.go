package linux

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
)

// The kernel has one limit on open files and one on the memory of TCP's buffers, for the whole host. Neither can be promised,
// since any sandbox's memory could hold more than its share. So a worker takes no sandbox while its host is near either.

// A host is near a limit when it has less than the first fraction left, and is taken to have met it within the second.
const nearFraction, exhaustedFraction = 8, 32

// hostTotals watches those limits.
type hostTotals struct {
	proc        string                 // where /proc is
	near        atomic.Pointer[string] // the refusal, or nil
	exhausted   atomic.Bool
	exhaustions atomic.Int64 // how many measures have found it so
}

type hostTotal struct {
	used, limit int64 // 0 if they cannot be read, as in a container's network namespace
	refusal     string
}

func (h *hostTotals) read() [2]hostTotal {
	files, tcp := hostTotal{refusal: "its host is near fs.file-max"}, hostTotal{refusal: "its host is near net.ipv4.tcp_mem"}
	var unused int64
	text, _ := readStart(h.proc + "/sys/fs/file-nr")
	_, _ = fmt.Sscan(text, &files.used, &unused, &files.limit)
	text, _ = readStart(h.proc + "/sys/net/ipv4/tcp_mem")
	_, _ = fmt.Sscan(text, &unused, &unused, &tcp.limit)
	sockets, _ := os.ReadFile(h.proc + "/net/sockstat")
	_, text, _ = strings.Cut(string(sockets), " mem ") // TCP's line is the first with one
	_, _ = fmt.Sscan(text, &tcp.used)
	return [...]hostTotal{files, tcp}
}

func (h *hostTotals) measure() {
	var near *string
	exhausted := false
	for _, total := range h.read() {
		if left := total.limit - total.used; total.limit > 0 && left < total.limit/nearFraction {
			near, exhausted = &total.refusal, exhausted || left <= total.limit/exhaustedFraction
		}
	}
	h.near.Store(near)
	h.exhausted.Store(exhausted)
	if exhausted {
		h.exhaustions.Add(1)
	}
}

func (h *hostTotals) refusal() string {
	if near := h.near.Load(); near != nil {
		return *near
	}
	return ""
}

// exhaustedSince takes an earlier count of exhaustions.
func (h *hostTotals) exhaustedSince(before int64) bool {
	return h.exhausted.Load() || h.exhaustions.Load() > before
}
