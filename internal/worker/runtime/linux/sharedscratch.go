package linux

import (
	"os"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// leanTemplates are the mount namespaces whose filesystems have all the files of an enclosure's lean sandboxes. Whoever is last
// to let go of one frees those, on one thread. The worker keeps them until after a fence, so that it can rejoin meanwhile.
type leanTemplates []*os.File

// take sends the spawner its request, and returns the answer that follows the namespaces.
func (t *leanTemplates) take(spawner wire.Channel, q *wire.Request) (ready wire.Frame, err error) {
	for ready, err = spawner.Call(q); err == nil && ready.Kind == wire.FrameView; ready, err = spawner.Receive() {
		*t = append(*t, ready.File)
	}
	return ready, err
}

func (t leanTemplates) release() {
	for _, namespace := range t {
		namespace.Close()
	}
}

// removeAbandonedScratch has a new init remove the files of a lean sandbox whose own has died: see helper/src/sharedscratch.c.
// No process of the sandbox may be left. If this fails, the slot's next sandbox in that root does it before it starts.
func (t *teardown) removeAbandonedScratch() {
	p := t.process
	if !p.enclosure.lean {
		return
	}
	q := wire.NewRequest()
	q.Number(forAbandonedScratch)
	q.Number(int64(p.root.Root.Number))
	q.Number(int64(p.slot.UID))
	p.enclosure.askInit(q)
}
