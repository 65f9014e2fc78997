package cgroup

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// A paused sandbox's anonymous memory goes to swap, and is read back before it runs again. So no program waits for swap, or
// holds memory there beyond its limit. Cached files are not asked for, since other sandboxes share them. See journal/pausing.md.

const (
	// swapAfter spares a brief pause the round trip.
	swapAfter = 3 * time.Second
	// adviceBytes is how much one call covers, which bounds the wait of a resume or a kill.
	adviceBytes = 64 << 20
	// swapsAtOnce bounds the threads that a worker spends on this.
	swapsAtOnce = 4
	// The disk is waited for so long, and then twice as long each time.
	firstWriteWait, lastWriteWait = 250 * time.Millisecond, time.Minute
	negligibleSwapCache           = 1 << 20
)

// swapTurns are by advice, so that no resume waits for others to be swapped out.
var swapTurns = map[int]*semaphore.Weighted{
	unix.MADV_PAGEOUT:  semaphore.NewWeighted(swapsAtOnce),
	unix.MADV_WILLNEED: semaphore.NewWeighted(swapsAtOnce),
}

// SwapOut reports whether anything may have gone to swap.
func SwapOut(ctx context.Context, c *Group) bool {
	var host unix.Sysinfo_t
	if !ctxtime.Sleep(ctx, swapAfter) || unix.Sysinfo(&host) != nil || host.Freeswap == 0 {
		return false
	}
	if c.Version == V2 { // v1 has only a swappiness, which this advice overrides
		limit := func(bytes any) { // absent if swap is not counted
			_ = apply(c.MemoryDir(), setting{file: "memory.swap.max", value: bytes})
		}
		limit("max")
		defer limit(0)
		defer freeSwapCache(ctx, c)
	}
	adviseAll(ctx, c, unix.MADV_PAGEOUT)
	return true
}

// freeSwapCache is for swap on a disk. A page that has been written there stays in memory until something reclaims it.
// Cgroup v1 cannot be asked for so many bytes, and leaves that to the host.
func freeSwapCache(ctx context.Context, c *Group) {
	cached := func() int64 { return c.Memory().sumStat(map[string]int64{"swapcached": 1}) }
	for wait := firstWriteWait; wait < lastWriteWait && cached() > negligibleSwapCache && ctxtime.Sleep(ctx, wait); wait *= 2 {
		inSwapTurn(ctx, unix.MADV_PAGEOUT, func() {
			for left := cached(); left > 0 && ctx.Err() == nil; left -= adviceBytes {
				_ = kernel.WriteValue(c.MemoryDir()+"/memory.reclaim", min(left, adviceBytes)) // it fails while they are still being written
			}
		})
	}
}

func inSwapTurn(ctx context.Context, advice int, do func()) {
	if swapTurns[advice].Acquire(ctx, 1) == nil {
		defer swapTurns[advice].Release(1)
		do()
	}
}

// SwapIn asks for all that SwapOut has sent.
func SwapIn(ctx context.Context, c *Group) { adviseAll(ctx, c, unix.MADV_WILLNEED) }

func adviseAll(ctx context.Context, c *Group, advice int) {
	inSwapTurn(ctx, advice, func() {
		pids, _ := c.Members() // a sandbox that has ended has none
		for _, pid := range pids {
			advise(ctx, pid, advice)
		}
	})
}

// advise covers a process's mappings that have no file.
func advise(ctx context.Context, pid, advice int) {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return
	}
	defer unix.Close(process)
	mappings, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/maps")) // it may have been killed
	for line := range strings.Lines(string(mappings)) {
		var start, end, inode uint64
		var skipped string
		if _, err := fmt.Sscanf(line, "%x-%x %s %s %s %d", &start, &end, &skipped, &skipped, &skipped, &inode); err != nil || inode != 0 {
			continue
		}
		// The kernel refuses its own mappings, such as the vDSO's.
		for errno := unix.Errno(0); errno == 0 && start < end && ctx.Err() == nil; start += min(end-start, adviceBytes) {
			span := [2]uint64{start, min(end-start, adviceBytes)} // an iovec in another process
			_, _, errno = unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(process), uintptr(unsafe.Pointer(&span)), 1, uintptr(advice), 0, 0)
		}
	}
}
