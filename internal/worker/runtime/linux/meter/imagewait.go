package meter

import (
	"os"
	"time"

	"github.com/swarmbox/swarmbox/internal/images/server"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/scratch"
)

// Sandboxes share an image's pages, so the kernel does not say whose read is waiting for a fetch. A wait is counted for each
// sandbox of the image that may have been behind it: one that has or had a thread waiting for I/O, or that has run while a wait began.

// imageLookGap is the most between looks while a wait goes on, so that no sandbox joins it and gives up unseen.
const imageLookGap = 250 * time.Millisecond

// An imageWait measures the stalls of one sandbox's image. It is nil for a sandbox that has none.
type imageWait struct {
	clock           *server.Waits
	seen, stall     time.Duration // at the last look
	wentOn, wasInIt bool          // likewise

	device     *os.File            // its statistics
	work       *scratch.DeviceWork // when they were last read
	wasWaiting bool                // a thread was in the kernel at the last look

	served    scratch.DeviceWork // at the last look
	wasHeldUp bool               // likewise, a thread was in the kernel while the server was slow
}

func NewImageWait(clock *server.Waits, device *os.File) *imageWait {
	seen, _ := clock.Waited()
	served, _ := scratch.ReadDeviceWork(device)
	return &imageWait{clock: clock, seen: seen, device: device, served: served}
}

// A server of images that has a CPU to itself takes less than this for each request, and for each of its sectors.
const promptRequest, promptSector = 200 * time.Microsecond, time.Second / (256 << 20 / 512)

// A server that takes longer than this starves its readers. Their own reads cannot make it so slow: see journal/bugs/slow-image-server.md.
const slowRequest, slowSector = 10 * promptRequest, 10 * promptSector

// serverStall returns how much longer than a slow server the image's device has taken since the last call, apart from its fetches.
// That counts only for a sandbox that has or had a thread waiting for I/O.
func (w *imageWait) serverStall(fetching time.Duration, waitsForIO func() bool) time.Duration {
	now, known := scratch.ReadDeviceWork(w.device)
	if !known {
		return 0
	}
	busy, requests := now.Busy-w.served.Busy, now.Requests-w.served.Requests
	if requests > 0 { // older kernels count a whole tick as busy for each read that comes alone
		busy = min(busy, now.ReadTime-w.served.ReadTime)
	}
	late := busy - fetching - time.Duration(requests)*slowRequest - time.Duration(now.Sectors-w.served.Sectors)*slowSector
	wasHeldUp := w.wasHeldUp
	if w.served, w.wasHeldUp = now, late > 0 && waitsForIO(); !w.wasHeldUp && !wasHeldUp {
		return 0
	}
	return max(late, 0)
}

// excuse returns how much of an interval's lost time may have gone to a server that was late with what it had on its disk.
// Others' reads and the host's load decide that, and a program that reads thousands of files waits for it each time.
func (w *imageWait) excuse(lost time.Duration, isWaiting func() bool) time.Duration {
	if w == nil {
		return 0
	}
	wasWaiting, last := w.wasWaiting, w.work
	if w.wasWaiting = lost > 0 && isWaiting(); lost <= 0 || !wasWaiting && !w.wasWaiting {
		return 0
	}
	now, known := scratch.ReadDeviceWork(w.device)
	if w.work = &now; !known || last == nil {
		return 0
	}
	prompt := time.Duration(now.Requests-last.Requests)*promptRequest + time.Duration(now.Sectors-last.Sectors)*promptSector
	return min(max(now.Busy-last.Busy-prompt, 0), lost)
}

// imageStall counts from the last call. No bound applies to its waits for fetches, so that an outage of the store loses no sandbox.
func (m *Meter) imageStall(hasRun bool) time.Duration {
	w := m.image
	if w == nil {
		return 0
	}
	total, unbroken := w.clock.Waited()
	w.stall, w.seen, w.wentOn = max(total-w.seen, 0), total, unbroken > 0
	waitsForIO := func() bool { return m.cgroups.HasThreadIn("D") }
	forServer, isInIt := w.serverStall(w.stall, waitsForIO), w.wentOn && waitsForIO()
	if !isInIt && !w.wasInIt && !(hasRun && unbroken <= w.stall) {
		w.stall = 0
	}
	w.wasInIt = isInIt
	for _, t := range m.timeouts {
		t.forImage += w.stall
	}
	return w.stall + forServer
}

func (w *imageWait) longestGap() time.Duration {
	if w != nil && w.wentOn {
		return imageLookGap
	}
	return sandbox.MaxTimeout
}

// catchUp hears of a wake-up. It also measures between looks if the image has kept anybody waiting, since a brief command can spend most of its time so.
func (m *Meter) catchUp() {
	if m.Parking.unparkIfWoken(); m.image == nil || m.cgroups == nil || m.Parking.sleep != nil {
		return
	}
	if total, _ := m.image.clock.Waited(); total > m.image.seen || m.image.stall > 0 {
		m.measure(time.Now())
	}
}
