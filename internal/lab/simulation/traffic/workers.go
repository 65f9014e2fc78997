package traffic

import (
	"cmp"
	"fmt"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/lease"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

type host struct {
	*machine
	starts            admission.Host
	number            int
	kernel            *queue
	joinAt, slowUntil time.Duration
}

func (w *world) newHost() *host {
	h := &host{machine: w.newMachines(1)[0], number: len(w.hosts), kernel: w.newQueue(1), joinAt: w.now, slowUntil: w.now}
	h.starts = admission.Host{Starts: new(admission.Starts), Cores: float64(h.cpu.servers), Boot: w.Now()}
	return h
}

// A worker drives a desk and a lease, as package worker does.
type worker struct {
	*claimant
	host      *host
	cell      *cell
	info      *nodev1.WorkerInfo
	desk      *admission.Desk
	lease     *lease.Lease // nil once it is lost
	published *nodev1.PublishRequest
}

func (c *cell) addWorker(size int) {
	h, name := c.hosts[len(c.world.workers)%len(c.hosts)], fmt.Sprint(len(c.world.workers))
	w := &worker{claimant: h.newClaimant(), host: h, cell: c, published: &nodev1.PublishRequest{}}
	w.info = &nodev1.WorkerInfo{Name: name, Address: name, Host: fmt.Sprint(h.number), Capacity: sized(size).Proto()}
	w.desk = admission.New(admission.Config{Cell: c.number, Kind: sandbox.Kind{Capacity: sized(size)}, SpoolBytes: 1, Host: h.starts})
	w.lease, w.workers[name] = lease.New(name, &nodev1.JoinResponse{}), w
	w.after(time.Duration(w.random.Int64N(int64(time.Second))), func() {
		w.after(h.joinAt-w.now, func() {
			c.members, w.info.Incarnation = append(c.members, w), uint32(len(c.members)+1)
			for _, witness := range c.witnesses {
				w.dial(witness.process)
			}
			w.publish()
		})
	})
}

func (w *worker) conditions() admission.Conditions {
	return admission.Conditions{Now: w.Now(), Lease: w.lease, Incarnation: w.info.Incarnation}
}

func (w *worker) publish() {
	req := w.lease.Next(w.Now())
	w.desk.Report(w.conditions(), req)
	w.send(w.cell.ledger, 0, func() {
		w.published = req
		w.cell.ledger.send(w.process, 0, func() {
			if w.lease.Acknowledged(&nodev1.PublishResponse{Renewed: true, Number: req.Number}, w.Now()) {
				w.After(w.cell.linger(), w.publish)
			} else {
				w.Fenced, w.lease, w.published = w.Fenced+1, nil, &nodev1.PublishRequest{}
			}
		})
	})
}

func (w *worker) place(home *cell, req *nodev1.PlaceRequest, jobs []*Job, reply func(*nodev1.PlaceResponse)) {
	w.claims.Learn(home.panel)
	conditions := w.conditions()
	conditions.OfferWait = w.readWait
	tickets, resp := w.desk.Admit(conditions, req, w.claims.Stuck(home.number))
	var admitted []int
	var candidates []*nodev1.Binding
	for i, ticket := range tickets {
		if ticket != nil {
			admitted = append(admitted, i)
			candidates = append(candidates, &nodev1.Binding{Key: jobs[i].key[:], Id: ticket.ID.Proto()})
		}
	}
	stopLinger := w.After(time.Duration(req.LingerMs)*time.Millisecond, func() { reply(resp.CloneVT()) })
	queued := w.readWait
	finish := func() {
		stopLinger()
		resp.QueuedUs = micros(queued + w.claims.Queued(home.number))
		w.desk.Reply(w.conditions(), resp)
		reply(resp)
	}
	if len(admitted) == 0 {
		finish()
		return
	}
	left := len(admitted)
	resolve := w.claims.Resolve
	if req.Direct {
		resolve = w.claims.ResolveDirectly
	}
	resolve(home.number, candidates, func(j int, winner *nodev1.Binding) {
		i := admitted[j]
		resp.Placements[i] = w.desk.Decide(w.conditions(), tickets[i], winner)
		if resp.Placements[i].Fresh {
			w.start(tickets[i], jobs[i])
		} else {
			w.desk.Release(tickets[i])
		}
		left--
		if left == 0 {
			finish()
		}
	})
}

func (w *worker) start(ticket *admission.Ticket, job *Job) {
	h, size := w.host, int64(job.Size)
	job.Host = h.number
	w.lease.Void(ticket.ID.Seq) // which is as good as publishing it, here
	work := time.Duration(float64(time.Second) / cmp.Or(w.StartsPerS, 1e6))
	if w.now < h.slowUntil {
		work *= 100
	}
	w.after(max(h.cpu.book(sandboxCPU), h.kernel.book(work)), func() {
		w.desk.Started(w.Now(), ticket, true)
		job.StartedAt, job.Starts = w.now, job.Starts+1
		w.live += size
		w.PeakLive = max(w.PeakLive, w.live)
		w.after(w.about(w.Lifetime), func() {
			w.work(sandboxCPU, func() {
				w.live -= size
				w.desk.Release(ticket)
			})
		})
	})
}

func shapeOf(size int) *sandbox.Spec {
	return &sandbox.Spec{CpuMillis: uint32(sized(size).CPUMillis), MemoryMib: uint32(sized(size).MemoryMiB)}
}
