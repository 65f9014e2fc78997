package linux

import (
	"fmt"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// If memory runs out before the evictor can act, the kernel kills the process whose size, plus its oom_score_adj in thousandths
// of that memory, is greatest. Every sandbox begins with baseOOMScore, from helper/src/spawner.c. A borrower's processes get
// the highest less its request, so the kernel takes the one that is furthest above its sandbox's request.
const baseOOMScore, maxOOMScore = 500, 1000

// raiseOOMScore is called when a program or a command has begun. It waits, so that a brief one costs nothing and a command has joined its cgroups.
func (p *process) raiseOOMScore() {
	const after = 50 * time.Millisecond
	capacityBytes := p.enclosure.Memory.CapacityBytes
	if p.memoryRequestBytes >= p.memoryBytes || capacityBytes == 0 {
		return
	}
	score := max(maxOOMScore-maxOOMScore*p.memoryRequestBytes/capacityBytes, baseOOMScore)
	raise := func(c *cgroup.Group) {
		pids, _ := c.Members() // without them the kernel only chooses less well
		for _, pid := range pids {
			path := fmt.Sprint("/proc/", pid, "/oom_score_adj")
			if now, _ := kernel.ReadStart(path); now == fmt.Sprintln(baseOOMScore) && kernel.InnermostPid(pid) != "1" { // a broker and an init keep theirs
				_ = kernel.WriteValue(path, score) // it may have ended
			}
		}
	}
	time.AfterFunc(after, func() { p.stalls.WhileLive(raise) })
}
