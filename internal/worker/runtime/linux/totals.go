package linux

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/admission"
)

// The kernel has one limit on open files and one on the memory of TCP's buffers, for the whole host. Neither can be promised,
// since any sandbox's memory could hold more than its share. A worker lifts both if it may, and takes no sandbox while its host is near either.

// A host is near a limit when it has less than the first fraction left, and is taken to have met it within the second.
const nearFraction, exhaustedFraction = 8, 32

// hostTotals watches those limits.
type hostTotals struct {
	proc      string                 // where /proc is
	near      atomic.Pointer[string] // the refusal, or nil
	shortages [2]shortage            // in the order of read
}

type shortage struct {
	now      atomic.Bool
	measures atomic.Int64 // how many have found the total exhausted
}

func (s *shortage) since(measures int64) bool { return s.now.Load() || s.measures.Load() > measures }

type hostTotal struct {
	used, limit int64 // 0 if they cannot be read
	refusal     string
}

func (h *hostTotals) read() [2]hostTotal {
	files, tcp := hostTotal{refusal: admission.FilesAreShort}, hostTotal{refusal: admission.TCPMemoryIsShort}
	var unused int64
	text, _ := readStart(h.proc + "/sys/fs/file-nr")
	_, _ = fmt.Sscan(text, &files.used, &unused, &files.limit)
	tcp.limit = defaultTCPPages() // a container with its own network cannot see the real one
	text, _ = readStart(h.proc + "/sys/net/ipv4/tcp_mem")
	_, _ = fmt.Sscan(text, &unused, &unused, &tcp.limit)
	sockets, _ := os.ReadFile(h.proc + "/net/sockstat")
	_, text, _ = strings.Cut(string(sockets), " mem ") // TCP's line is the first with one
	_, _ = fmt.Sscan(text, &tcp.used)
	return [...]hostTotal{files, tcp}
}

// defaultTCPPages is a little under what the kernel chooses as it boots.
func defaultTCPPages() int64 { return hostPages() / 12 }

// hostPages asks once, since sysinfo goes through every block device.
var hostPages = sync.OnceValue(func() int64 {
	var host unix.Sysinfo_t
	_ = unix.Sysinfo(&host) // it cannot fail
	return int64(host.Totalram) * int64(host.Unit) / int64(os.Getpagesize())
})

// liftTCPLimit leaves each sandbox's own limit of memory as the bound on its buffers, so that none can use up the others'.
func liftTCPLimit() {
	const setting = "/proc/sys/net/ipv4/tcp_mem"
	var unlimited int64 // up to this, the kernel holds no connection back
	text, _ := readStart(setting)
	if _, err := fmt.Sscan(text, &unlimited); err == nil && unlimited < hostPages() {
		_ = os.WriteFile(setting, fmt.Append(nil, hostPages(), hostPages(), hostPages()), 0) // if this is refused, the limit is watched
	}
}

func (h *hostTotals) measure() {
	var near *string
	for i, total := range h.read() {
		left := total.limit - total.used
		if total.limit > 0 && left < total.limit/nearFraction {
			near = &total.refusal
		}
		exhausted := total.limit > 0 && left <= total.limit/exhaustedFraction
		h.shortages[i].now.Store(exhausted)
		if exhausted {
			h.shortages[i].measures.Add(1)
		}
	}
	h.near.Store(near)
}

func (h *hostTotals) refusal() string {
	if near := h.near.Load(); near != nil {
		return *near
	}
	return ""
}

// exhaustions count the measures that have found each total used up.
type exhaustions struct{ files, tcp int64 }

func (h *hostTotals) exhaustions() exhaustions {
	return exhaustions{h.shortages[0].measures.Load(), h.shortages[1].measures.Load()}
}

// exhaustedSince reports whether the host has lacked something that a sandbox may have needed.
func (h *hostTotals) exhaustedSince(before exhaustions, sentPackets bool) bool {
	return h.shortages[0].since(before.files) || sentPackets && h.shortages[1].since(before.tcp)
}
