package linux

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// A container's init may stay too, with all but its root and /dev: see leave_container, in helper/src/container.c.
// It does not depend on the image, so a run's first start in an image costs no more than its later ones.

// mayKeepContainersInit is false where the limit on processes is in the user namespaces, and so could not change.
func (e *enclosure) mayKeepContainersInit() bool { return e.slots.cgroups.pidsDir() != "" }

// describeSpare writes what an init reads first if it has no sandbox yet.
func (p *process) describeSpare(q *request) error {
	spec := &sandbox.Spec{MemoryMib: sandbox.DefaultMemoryMiB}
	if p.initKey.forImages {
		p.container = &container{bases: &p.enclosure.containers.bases}
	}
	uid, err := p.uidOf(p.slot)
	if err != nil {
		return err
	}
	return p.describeNamespaces(q, spec, uid)
}

// leaveBase is called once a spare init has its own copy of the mounts.
func (c *container) leaveBase() {
	if c != nil {
		c.bases.give(c.base, true)
	}
}

// addContainerInits makes spare inits until so many are idle, or until it is time for the next forecast.
func (e *enclosure) addContainerInits(root *root, enough int, until time.Time) {
	gate := e.containers.scratch.sparesGate
	for added := true; added && e.slots.freeCount()-e.slots.withoutInit() < enough && time.Now().Before(until) && !e.fenced(); {
		pass := gate.enterAmong(sparePasses, imagePassTime)
		if e.slots.withoutInit() == 0 {
			e.slots.addSpare()
		}
		added = e.slots.equip(enough, func(b *slot, _ int) { b.kept = e.makeSpareInit(b, initKey{root: root, forImages: true}) })
		gate.leave(pass)
	}
}

// dropContainerInits dismisses the spare ones, and closes the network namespaces that an idle worker would not have.
func (e *enclosure) dropContainerInits() {
	for _, kept := range e.slots.takeInits(func(b *slot) bool { return b.kept.key.forImages }) {
		e.dismiss(kept)
	}
	e.networks.trim(e.spareNetworks)
}
