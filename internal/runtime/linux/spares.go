package linux

import (
	"os"
	"time"
)

const (
	// spares is how many slots and network namespaces are kept ready, so that a burst on a worker
	// that has never been this full does not have to make them.
	spares = 16
	// restockDelay keeps that work out of the burst that has drawn on them.
	restockDelay = 200 * time.Millisecond
)

// takeNetwork returns nil if the pool is empty, and the init then makes a namespace.
func (e *enclosure) takeNetwork() *os.File {
	select {
	case network := <-e.networks:
		return network
	default:
		return nil
	}
}

func (e *enclosure) giveNetwork(network *os.File) {
	if network == nil {
		return
	}
	if experiment("fresh-network", 0) == 1 {
		network.Close()
		return
	}
	select {
	case e.networks <- network:
	default:
		network.Close()
	}
}

func (e *enclosure) noteDrawn() {
	select {
	case e.drawn <- struct{}{}:
	default:
	}
}

// keepSpares runs until the spawner dies.
func (e *enclosure) keepSpares() {
	for {
		for len(e.slots.free) < spares && e.slots.addSpare() {
		}
		for missing := min(spares, len(e.slots.free)) - len(e.networks); missing > 0 && !e.lean; missing-- {
			e.giveNetwork(e.makeNetwork())
		}
		select {
		case <-e.drawn:
		case <-e.broken:
			return
		}
		select {
		case <-time.After(restockDelay):
		case <-e.broken:
			return
		}
	}
}

// makeNetwork asks an init for a namespace and no sandbox. If that fails, a start will say why.
func (e *enclosure) makeNetwork() *os.File {
	init, err := e.spawner.branch()
	if err != nil {
		return nil
	}
	defer init.Close()
	q := newRequest()
	q.file(nil)
	q.flag(false)
	answer, _ := init.call(q)
	return answer.file
}
