package traffic

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A cell is a ledger on a machine of its own, and three witnesses.
type cell struct {
	*world
	number    uint32
	ledger    *process
	followers []*process // only in a Noisy fleet
	witnesses []*witness
	panel     *nodev1.Panel
	members   []*worker
	slowUntil time.Duration
}

func (w *world) addCell() {
	c := &cell{world: w, number: uint32(len(w.cells)), ledger: w.newMachines(1)[0].newProcess(), slowUntil: w.now}
	c.panel = &nodev1.Panel{Cell: c.number, Epoch: 1, Base: 1, Fast: true}
	if w.Noisy {
		for _, m := range w.newMachines(2) {
			c.followers = append(c.followers, m.newProcess())
		}
	}
	for seat := range seats {
		c.addWitness(seat)
	}
	for _, from := range c.witnesses {
		from.dial(c.ledger)
		for _, to := range c.witnesses {
			from.dial(to.process)
		}
	}
	for _, s := range w.schedulers {
		s.claims.Learn(c.panel)
		s.dial(c.ledger)
	}
	w.cells = append(w.cells, c)
	for _, group := range w.Workers {
		for range group.Count {
			c.addWorker(group.Size)
		}
	}
	w.after(time.Duration(w.random.Int64N(int64(time.Second))), func() { c.sendDigests(0) })
}

// commit takes as long as the quicker follower does.
func (c *cell) commit(then func()) {
	if len(c.followers) == 0 {
		c.ledger.After(2*fsyncTime, then)
	}
	once := sync.OnceFunc(then)
	for _, follower := range c.followers {
		c.ledger.send(follower, 0, func() { follower.After(fsyncTime, func() { follower.send(c.ledger, 0, once) }) })
	}
}

// linger and the pace of digests are about the ledger's.
func (c *cell) linger() time.Duration {
	return time.Duration(min(max(len(c.members), 250), 1000)) * time.Millisecond
}

func (c *cell) sendDigests(known int) {
	every := time.Duration(min(max(100, c.Schedulers*max(400, len(c.members))/100), 1000)) * time.Millisecond
	members := c.members
	column := func(amount func(*apiv1.Resources) int64, unit int64) *nodev1.Digest_Column {
		amounts := make([]uint32, len(members))
		for i, w := range members {
			amounts[i] = uint32(amount(w.published.Free) / unit)
		}
		return &nodev1.Digest_Column{Unit: unit, Amounts: amounts}
	}
	slots := column((*apiv1.Resources).GetSlots, 1)
	cpu, memory := column((*apiv1.Resources).GetCpuMillis, sandbox.DefaultCPUMillis), column((*apiv1.Resources).GetMemoryMib, sandbox.DefaultMemoryMiB)
	var joined []*nodev1.WorkerInfo
	for _, w := range members[known:] {
		joined = append(joined, w.info)
	}
	wanted, lingerMs := c.wanted(), uint32(c.linger().Milliseconds())
	c.after(c.ViewDelay+100*time.Millisecond, func() {
		for _, s := range c.schedulers {
			s.machine.cpu.book(messageCPU)
			digest := &nodev1.Digest{Joined: joined, Slots: slots, CpuMillis: cpu, MemoryMib: memory, Wanted: wanted, LingerMs: lingerMs}
			s.view.Update(c.Now(), c.number, digest, known == 0)
		}
	})
	c.ledger.After(every, func() { c.sendDigests(len(members)) })
}

func (c *cell) wanted() (wants []*nodev1.Digest_Want) {
	byClass := map[int]*nodev1.Digest_Want{}
	for _, w := range c.members {
		for _, shape := range w.published.Wanted {
			class := sandbox.ResourcesOf(shape).Class()
			byClass[class] = &nodev1.Digest_Want{Shape: shape, Workers: byClass[class].GetWorkers() + 1}
		}
	}
	for _, class := range slices.Backward(slices.Sorted(maps.Keys(byClass))) {
		wants = append(wants, byClass[class])
	}
	return wants
}
