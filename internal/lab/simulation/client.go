package simulation

import (
	"fmt"
	"time"

	"github.com/swarmbox/swarmbox/internal/claim"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/dispatch"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	meanCreateGap                 = 200 * time.Millisecond
	meanReadGap                   = 200 * time.Millisecond
	ledgerTimeout, ledgerPatience = 3 * time.Second, 300 * time.Millisecond
)

// A client is the trainers and the schedulers together. It is the one process that never fails.
type client struct {
	*process
	claimant   *claim.Claimant
	schedulers []*scheduler
	readers    []*reader
	keys       []request
	// newKeys is the share of creates that have a new key. The fewer, the more race with expiry.
	newKeys float64
}

type request struct {
	key       sandbox.Key
	run, name string
}

func (w *world) addClient() {
	w.addMachine("client", func(p *process) {
		c := &client{process: p, claimant: p.newClaimant(), newKeys: pick(w, []float64{0.02, 0.25, 0.5})}
		w.client, c.schedulers = c, []*scheduler{p.addScheduler(time.Second), p.addScheduler(4 * time.Second), p.addScheduler(30 * time.Second)}
		for _, cell := range w.cells {
			for _, run := range runs {
				r := &reader{client: c, cell: cell, FeedRequest: nodev1.FeedRequest{Run: run}}
				c.readers = append(c.readers, r)
				p.Go(r.follow)
			}
		}
		p.Go(c.readStatuses)
		if w.Pauses {
			p.Go(c.pauseRuns)
		} else {
			p.Go(c.killRuns)
		}
		if w.Reshapes {
			p.Go(c.reshape)
		}
		for ; !w.healed; p.sleep(p.between(0, 2*meanCreateGap)) {
			p.Go(c.createOrLookUp)
		}
	})
}

func (c *client) newKey() request {
	run, name := c.activeRun(), fmt.Sprint(len(c.keys))
	c.keys = append(c.keys, request{sandbox.KeyOf(&sandbox.Spec{Run: run, Key: name}), run, name})
	return c.keys[len(c.keys)-1]
}

// recent picks from a list, favouring its end.
func recent[T any](w *world, from []T) T {
	return from[len(from)-1-int(w.upTo(time.Duration(len(from))))]
}

func (c *client) createOrLookUp() {
	if len(c.keys) == 0 || c.chance(c.newKeys) {
		c.create(c.newKey(), func(sandbox.ID) {})
		return
	}
	req := recent(c.world, c.keys)
	if c.chance(0.8) {
		c.create(req, func(sandbox.ID) {})
		return
	}
	sentAt := c.now
	ctx, cancel := c.env.WithTimeout(forever, time.Second)
	defer cancel()
	if winner := c.resolve(ctx, c.claimant, &nodev1.Binding{Key: req.key[:]}); winner != nil {
		c.told(req.key, givenID(winner), sentAt)
	}
}

// givenID is zero if the key is free or has expired. A client then gets no ID.
func givenID(winner *nodev1.Binding) sandbox.ID {
	if winner.Expired {
		return sandbox.ID{}
	}
	return sandbox.IDOf(winner.Id)
}

// create sends a key to one scheduler, or to several at once as retries do.
func (c *client) create(req request, answered func(sandbox.ID)) {
	sentAt := c.now
	for again := true; again; again = c.chance(0.35) {
		spec := &sandbox.Spec{Run: req.run, Key: req.name, CpuMillis: 1, MemoryMib: 1}
		c.truth.holderOf[spec] = c.holder(req.key)
		pick(c.world, c.schedulers).create(spec, func(done *dispatch.Create) {
			if done.Winner != nil {
				c.told(req.key, givenID(done.Winner), sentAt)
				c.wasAnswered(spec, done.Winner)
				answered(sandbox.IDOf(done.Winner.Id))
			} else if done.Error.Code == apiv1.Error_refused {
				c.wasRefused(spec, sentAt)
			}
		})
	}
}

// readStatuses reads recent sandboxes, and those whose workers have been silent for longest.
func (c *client) readStatuses() {
	for ; ; c.sleep(c.between(0, 2*meanReadGap)) {
		if len(c.truth.told) == 0 {
			continue
		}
		boxes := []*box{recent(c.world, c.truth.told)}
		for _, b := range c.truth.told {
			if b.id.Cell == boxes[0].id.Cell && b.unfinished() {
				boxes = append(boxes, b)
			}
		}
		c.Go(func() { c.read(boxes) })
	}
}

func (c *client) read(boxes []*box) {
	cell, req, sent := c.cells[boxes[0].id.Cell], &nodev1.StatusRequest{}, []expectation{}
	for _, b := range boxes {
		req.Ids, sent = append(req.Ids, b.id.Proto()), append(sent, c.expect(b))
	}
	lackedWorkers := cell.lacksItsWorkers()
	resp := query(c.process, cell.number, nodev1.LedgerClient.Status, req)
	c.require(resp != nil || cell.disturbed() || lackedWorkers, "P9", "a sound ledger did not answer a read of %s", boxes[0].id)
	for i, status := range resp.GetStatuses() {
		if !lackedWorkers || status.Error.GetCode() != apiv1.Error_unavailable { // which is no worse than no answer
			c.wasRead(boxes[i], sent[i], status)
		}
	}
}

// query calls a cell's ledger, starting at any replica. It returns nil if no answer comes in time.
func query[Req any, Resp *R, R any](p *process, cell uint32, method ledgerclient.Method[Req, Resp], req Req) Resp {
	p.ledgers.Cell(cell).Follow(pick(p.world, p.ledgerAddresses[cell]))
	ctx, cancel := p.env.WithTimeout(forever, ledgerTimeout)
	defer cancel()
	resp, _ := ledgerclient.Insist(ctx, p.ledgers.Cell(cell), ledgerPatience, method, req)
	return resp
}
