package linux

import (
	"encoding/binary"
	"os"
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/container"
)

// A killed process holds its files and locks until it has had a CPU to die on. So a result waits for deaths for as long as
// the host holds them up. It does not wait for those that use much CPU, since a program can make them take as long as it likes.
// Nor does it wait for a reader of an image, which may be unable to die until the store is back.
// The sandbox's cgroup tells the first two apart, however many processes it has. See await_deaths in helper/src/init.c.

// costlyDeath is far more than an ordinary one, which takes about a millisecond.
const costlyDeath = 200 * time.Millisecond

// A slowDeathWatch follows the deaths of one sandbox's processes, from when they were first seen to be slow.
type slowDeathWatch struct {
	since     time.Time
	cpuBefore time.Duration
	measured  bool // cpuBefore is known
}

// noteSlowDeath answers the init's report, on an eventfd that makes it stop waiting. If the worker had no descriptor for that, the init asks again.
func (t *teardown) noteSlowDeath(w *slowDeathWatch, stopWaiting *os.File) {
	p := t.process
	defer stopWaiting.Close()
	_, _ = p.vouch() // so that calls hear of a loss, and not of an end
	p.life.moveTo(stageDying, runtime.ErrEnded)
	p.slot.ForgiveDebt() // a process that is throttled cannot begin to die
	if w.isOwnDoing(p.slot.Cgroups) || time.Since(w.since) > container.LongImageWait && p.container.ImageIsStuck() {
		_, _ = stopWaiting.Write(binary.NativeEndian.AppendUint64(nil, 1))
	}
}

func (w *slowDeathWatch) isOwnDoing(c *cgroup.Group) bool {
	if w.since.IsZero() {
		w.since = time.Now()
	}
	if c == nil || !c.CountsCPU() {
		return time.Since(w.since) > timing.ShortDeathWait/2 // the init's next report would be too late
	}
	used, err := c.CPUUsed()
	if err == nil && !w.measured {
		w.cpuBefore, w.measured = used, true
	}
	return err == nil && used-w.cpuBefore >= costlyDeath
}
