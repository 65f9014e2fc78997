package dispatch

import (
	"slices"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// No cell decides a key while it moves, which takes a second or so. Its creates wait outside the lanes. At a worker they would
// hold room, and make that worker and its cell look slow.

// Follow takes a map, whose cells the view must have. It places the creates whose keys have arrived.
func (p *Placer) Follow(m *nodev1.ClusterMap) {
	if m.GetVersion() <= p.homes.Version {
		return
	}
	p.homes = m
	p.addLanes(len(m.Cells))
	waiting := p.moving
	p.moving = nil
	p.place(slices.DeleteFunc(waiting, func(c *Create) bool { return c.state == answered }))
}

// awaitMove holds a create until Follow, or until its caller gives up.
func (p *Placer) awaitMove(c *Create) {
	for len(p.moving) > 0 && p.moving[0].state == answered {
		p.moving[0], p.moving = nil, p.moving[1:]
	}
	p.moving = append(p.moving, c)
}
