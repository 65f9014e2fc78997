package linux

import (
	"encoding/binary"
	"os"
	"time"

	"github.com/swarmbox/swarmbox/internal/images/server"
	"github.com/swarmbox/swarmbox/internal/sandbox"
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
}

func (c *container) newImageWait() *imageWait {
	if c == nil || c.image == nil {
		return nil
	}
	seen, _ := c.image.disk.Waited()
	return &imageWait{clock: c.image.disk.Waits, seen: seen}
}

// imageStall counts from the last call. No bound applies to it, so that an outage of the store loses no sandbox.
func (m *stallMeter) imageStall(hasRun bool) time.Duration {
	w := m.image
	if w == nil {
		return 0
	}
	total, unbroken := w.clock.Waited()
	w.stall, w.seen, w.wentOn = max(total-w.seen, 0), total, unbroken > 0
	isInIt := w.wentOn && m.cgroups.hasThreadIn("D")
	if !isInIt && !w.wasInIt && !(hasRun && unbroken <= w.stall) {
		w.stall = 0
	}
	w.wasInIt = isInIt
	for _, t := range m.timeouts {
		t.forImage += w.stall
	}
	return w.stall
}

func (w *imageWait) longestGap() time.Duration {
	if w != nil && w.wentOn {
		return imageLookGap
	}
	return sandbox.MaxTimeout
}

// catchUp measures between looks if the image has kept anybody waiting, since a brief command can spend most of its time so.
func (m *stallMeter) catchUp() {
	if m.image == nil || m.cgroups == nil {
		return
	}
	if total, _ := m.image.clock.Waited(); total > m.image.seen || m.image.stall > 0 {
		m.measure(time.Now())
	}
}

// hasFetched reports whether a read has waited for a fetch since the last call. That is no fault of the host's disk.
func (v *volume) hasFetched() bool {
	if v.fetches == nil {
		return false
	}
	before := v.fetchedFor
	v.fetchedFor, _ = v.fetches.Waited()
	return v.fetchedFor > before
}

// longImageWait is more than a fetch takes from a store that is up.
const longImageWait = 2 * time.Second

func (c *container) imageIsStuck() bool {
	if c == nil {
		return false
	}
	_, unbroken := c.image.disk.Waited()
	return unbroken > longImageWait
}

// imageWaited is for how long reads of its image have waited for fetches since it was made.
func (c *container) imageWaited() time.Duration {
	if c == nil {
		return 0
	}
	total, _ := c.image.disk.Waited()
	return total - c.imageWaitedBefore
}

// tellImageWaited answers image_wait_us, in helper/src/imagewait.c.
func (c *container) tellImageWaited(answer *os.File) {
	defer answer.Close()
	_, _ = answer.Write(binary.NativeEndian.AppendUint64(nil, uint64(c.imageWaited().Microseconds())+1)) // or else the init counts no wait
}
