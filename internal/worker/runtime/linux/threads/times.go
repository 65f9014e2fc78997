package threads

import (
	"fmt"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// CPUOfCommand takes its pid inside the sandbox. Its visitor adopts its orphans, so its processes are that one's descendants.
// reaped is of all that the visitor has ever reaped.
func CPUOfCommand(c *cgroup.Group, pid uint32) (live, reaped time.Duration, found bool) {
	members, _ := c.Members() // the next reading may succeed
	children, visitor := map[int][]int{}, 0
	isMember := map[int]bool{}
	for _, member := range members {
		isMember[member] = true
	}
	for _, member := range members {
		parent, _, _ := kernel.ProcessTimes(member)
		children[parent] = append(children[parent], member)
		if !isMember[parent] && kernel.InnermostPid(member) == fmt.Sprint(pid) {
			visitor = parent
		}
	}
	if visitor == 0 {
		return 0, 0, false
	}
	// Parents are read before their children, so that one which is reaped meanwhile is not counted twice.
	_, _, reaped = kernel.ProcessTimes(visitor)
	for next := children[visitor]; len(next) > 0; next = append(next[1:], children[next[0]]...) {
		_, own, ofChildren := kernel.ProcessTimes(next[0])
		live += own + ofChildren
	}
	return live, reaped, true
}
