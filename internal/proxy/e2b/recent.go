package e2b

import (
	"slices"
	"sync"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// recentFor is twice the lag of a list that is not stale.
const recentFor = 10 * time.Second

// recent has the sandboxes that this proxy has just made. E2B's users expect to find a new one at once, but a list
// has only those that their workers have published, and a create does not wait for that.
type recent struct {
	boxes sync.Map // of *apiv1.Sandbox, by ID
}

func (r *recent) add(box *apiv1.Sandbox) {
	r.boxes.Store(box.Id, box)
	time.AfterFunc(recentFor, func() { r.boxes.Delete(box.Id) })
}

func (r *recent) get(id string) *apiv1.Sandbox {
	found, _ := r.boxes.Load(id)
	box, _ := found.(*apiv1.Sandbox)
	return box
}

// matching may give some that have ended.
func (r *recent) matching(labels map[string]string) (boxes []*apiv1.Sandbox) {
	for _, box := range r.boxes.Range {
		boxes = append(boxes, box.(*apiv1.Sandbox))
	}
	return slices.DeleteFunc(boxes, func(box *apiv1.Sandbox) bool { return !hasAll(box.Labels, labels) })
}
