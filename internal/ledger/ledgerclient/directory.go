package ledgerclient

import (
	"cmp"
	"slices"
	"sync"

	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/topology"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A Directory has a client for each cell of a node's newest map. It is safe for concurrent use.
type Directory struct {
	*topology.Newest
	network rpc.Network

	mu    sync.Mutex
	cells Cells
}

// NewDirectory dials nothing until it is used.
func NewDirectory(network rpc.Network, newest *topology.Newest) *Directory {
	return &Directory{Newest: newest, network: network}
}

// Cells returns those that are known now. A later call may return more, and never fewer.
func (d *Directory) Cells() Cells { return d.first(d.CellCount()) }

// Cell returns one that is in the map, or in the node's own list.
func (d *Directory) Cell(number uint32) *Cell { return d.first(int(number) + 1)[number] }

// Members returns where a cell's replicas are now.
func (d *Directory) Members(cell int) []string { return d.Cell(uint32(cell)).Addresses() }

func (d *Directory) locate(listed string) string { return d.locateIn(d.Map(), listed) }

func (d *Directory) locateIn(m *nodev1.ClusterMap, listed string) string {
	return cmp.Or(topology.MovedIn(m)[listed], topology.Moved(d.network.MovedLedgers).Of(listed))
}

func (d *Directory) first(count int) Cells {
	d.mu.Lock()
	defer d.mu.Unlock()
	for number := len(d.cells); number < count; number++ {
		cell := newCell(d.network, number, d.Listed(number))
		cell.locate = d.locate
		d.cells = append(d.cells, cell)
	}
	return slices.Clip(d.cells[:count])
}

// Close closes every connection.
func (d *Directory) Close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.cells.Close()
}
