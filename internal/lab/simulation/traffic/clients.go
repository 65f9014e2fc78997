package traffic

import (
	"encoding/binary"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/dispatch"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// offerLoad schedules every call, open loop, and returns when the last phase ends.
func (w *world) offerLoad() (end time.Duration) {
	for _, phase := range w.Phases {
		from, until := end, end+phase.Length
		var next func(at time.Duration)
		next = func(at time.Duration) {
			at += w.about(time.Duration(float64(time.Second) * float64(phase.Batch) / phase.PerS))
			if at < until {
				w.timeline.Add(from+(at-from).Truncate(phase.Every), func() {
					w.send(w.newJobs(phase.Batch))
					next(at)
				})
			}
		}
		end = until
		if phase.PerS > 0 {
			next(from)
		}
	}
	return end
}

func (w *world) newJobs(n int) []*Job {
	parts := 0
	for _, shape := range w.Shapes {
		parts += shape.Count
	}
	for range n {
		job := &Job{Size: 1, SentAt: w.now}
		for i, draw := 0, w.random.IntN(max(parts, 1)); draw >= 0 && parts > 0; i++ {
			job.Size, draw = w.Shapes[i].Size, draw-w.Shapes[i].Count
		}
		binary.BigEndian.PutUint64(job.key[:], w.random.Uint64())
		binary.BigEndian.PutUint64(job.key[8:], uint64(len(w.Jobs)))
		job.Home, w.Jobs = int(job.key.Home(topology.FirstHomes(w.Cells))), append(w.Jobs, job)
	}
	return w.Jobs[len(w.Jobs)-n:]
}

func (w *world) jobOf(key []byte) *Job { return w.Jobs[binary.BigEndian.Uint64(key[8:])] }

func (w *world) send(jobs []*Job) {
	if len(w.clients) == 0 {
		w.callAny(jobs)
		return
	}
	home := w.cells[jobs[0].Home]
	from, to := w.clients[w.random.IntN(len(w.clients))], w.schedulers[int(home.number)*len(w.schedulers)/w.Cells]
	from.send(to.process, len(jobs), func() {
		w.call(to, jobs, func(c *dispatch.Create, deliver func()) {
			answer := func() { to.send(from, 1, deliver) }
			if c.Winner == nil || c.Fresh {
				answer()
			} else { // it reads the sandbox's state
				to.send(home.ledger, 0, func() { home.ledger.send(to.process, 0, answer) })
			}
		})
	})
}

func (w *world) callAny(jobs []*Job) {
	w.call(w.schedulers[w.random.IntN(len(w.schedulers))], jobs, func(_ *dispatch.Create, deliver func()) { deliver() })
}

// call gives jobs to a scheduler, whose answers come back by reply. Those that are to be sent again go together, once all are answered.
func (w *world) call(s *scheduler, jobs []*Job, reply func(c *dispatch.Create, deliver func())) {
	left := len(jobs)
	var again []*Job
	wait := 100 * time.Millisecond
	answered := func(job *Job, c *dispatch.Create) {
		job.AnsweredAt, job.Code = w.now, c.Error.GetCode()
		if job.Code == apiv1.Error_unavailable || job.Code == apiv1.Error_refused && w.Insist {
			job.Errors, again, wait = job.Errors+1, append(again, job), max(wait, sandbox.Seconds(c.Error.RetryAfterS))
		}
		left--
		if len(again) > 0 && left == 0 {
			w.after(wait+time.Duration(w.random.Int64N(int64(wait/2))), func() { w.callAny(again) })
		}
	}
	creates := make([]*dispatch.Create, len(jobs))
	for i, job := range jobs {
		c := &dispatch.Create{Spec: shapeOf(job.Size), Key: job.key}
		c.Done = func() {
			delete(w.jobs, c.Spec)
			s.work(callCPU/time.Duration(len(jobs)), func() { reply(c, func() { answered(job, c) }) })
		}
		creates[i], w.jobs[c.Spec] = c, job
	}
	w.countMessage()
	w.countMessage() // its answer
	s.work(callCPU+time.Duration(len(jobs))*itemCPU, func() {
		s.placer.Place(creates)
		s.After(callTimeout, func() {
			if left > 0 {
				s.placer.GiveUp(creates)
			}
		})
	})
}
