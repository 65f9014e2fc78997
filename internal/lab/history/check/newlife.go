package check

import (
	"context"
	"slices"

	"github.com/swarmbox/swarmbox/internal/lab/history"
)

// dateFences finds when each worker fenced for a new life, by its processes that died then, unfinished, and that no client
// killed. They are in every bucket, so a history that has a repair is read twice.
func (s *setting) dateFences(ctx context.Context, parts []history.Part) error {
	if len(s.faultsOn(history.Ledger).maybe(forgets)) == 0 {
		return nil
	}
	for n := range history.Buckets {
		b := newBucket(n)
		if err := read(ctx, parts, n, b.add); err != nil {
			return err
		}
		for _, box := range b.sandboxes {
			if c := first(box.creates); c != nil {
				box.kills = append(box.kills, slices.DeleteFunc(slices.Clone(s.runKills[c.Run]), func(k *history.Kill) bool { return k.Returned < c.Sent })...)
			}
			for _, p := range box.procs {
				if w := s.workers[p.Worker]; w != nil && p.Finished == 0 && p.Gone != 0 && !box.killedBy(p.Gone) {
					w.fenceVictims = append(w.fenceVictims, interval{from: p.Alive, until: p.Gone})
				}
			}
		}
	}
	return nil
}

// racedNewLife says whether a new life's fence may have killed a process that was about to exit. That fence does not wait
// for the lease, but it cannot come before the ledger is started again. Where other processes date it, only that moment counts.
func (j *judge) racedNewLife(w *worker, p *history.Proc) bool {
	return slices.ContainsFunc(w.newLife, func(i interval) bool {
		from, until := max(i.from, i.cause.Undoing), i.until
		if p.Gone.Add(j.e) < from || until < p.Finished {
			return false
		}
		firstAlive, lastGone := forever, history.Time(0)
		for _, death := range w.fenceVictims {
			if from <= death.until.Add(j.e) && death.from <= until {
				firstAlive, lastGone = min(firstAlive, death.from), max(lastGone, death.until)
			}
		}
		return lastGone == 0 || firstAlive.Add(-recordWithin) <= p.Finished && p.Finished <= lastGone
	})
}
