package simulation

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/topology"
)

// reshape is the operator of Config.Reshapes. It adds the last cell, and then keeps keys moving to and fro until the faults end.
func (c *client) reshape() {
	c.reshaping = true
	operator := ledgerclient.Operator{Directory: c.ledgers, Waiting: func(error) {}}
	c.sleep(c.between(time.Second, 20*time.Second))
	added, err := operator.AddCell(forever, c.ledgerAddresses[len(c.cells)-1])
	c.require(err == nil, "reshape", "a cell was not added: %v", err)
	c.note("cell added", "%d", added)
	for !c.healed {
		cell := c.random.IntN(len(c.cells))
		for _, step := range []string{"cell drained", "cell resumed"} {
			c.sleep(c.between(0, 20*time.Second))
			err := operator.SetDraining(forever, cell, step == "cell drained")
			c.require(err == nil, "reshape", "%s %d: %v", step, cell, err)
			c.note(step, "%d", cell)
		}
	}
	must(operator.AwaitKeys(forever, added))
	c.reshaping = false
}

// mayHold reports whether a key's bindings are among those that the cell loses with its witnesses' maps.
func (c *cell) mayHold(key sandbox.Key) bool {
	m := c.latest.Map()
	if m == nil {
		m = topology.FirstHomes(len(c.cells) - c.addedCells)
	}
	return key.Home(m) == c.number || m.IsMoving(key[:]) && m.Move.From == c.number
}

func (w *worker) hearMapVersion(version uint64) {
	if known := w.ledgers.Map().GetVersion(); version > known {
		w.Go(func() {
			news, _ := w.ledger.ReadMap(forever, known)
			must(w.ledgers.Hear(news.GetMap()))
		})
	}
}
