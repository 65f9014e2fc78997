package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/bench/faults/disk"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
)

const (
	defaultStall = 200 * time.Millisecond
	// Less than any record, so that only the last is hit.
	corruptBytes = 8
	tornBytes    = 1000
)

// An Outcome is what became of one of the workload's faults.
type Outcome struct {
	// Done is what was really done, if anything.
	Done *history.Fault
	// Err says why it was not injected, or not undone, as the workload asked.
	Err error
}

// Inject does each fault at its time after start. It returns, with their outcomes in the workload's
// order, once those that end have ended. It calls announce, from any goroutine, as things happen.
func (r *Rig) Inject(ctx context.Context, clock history.Clock, start time.Time, announce func(string)) []Outcome {
	outcomes := make([][]Outcome, len(r.faults))
	var all sync.WaitGroup
	for i, f := range r.faults {
		all.Go(func() {
			if f.Do == workload.Restart {
				outcomes[i] = r.restartInTurn(ctx, i, clock, start, announce)
			} else {
				done, err := r.inject(ctx, i, clock, start, announce)
				outcomes[i] = []Outcome{{done, err}}
			}
			if last := &outcomes[i][len(outcomes[i])-1]; last.Err != nil {
				last.Err = fmt.Errorf("%s: %w", f, last.Err)
				announce("not injected: " + last.Err.Error())
			}
		})
	}
	all.Wait()
	return slices.Concat(outcomes...)
}

func (r *Rig) inject(ctx context.Context, i int, clock history.Clock, start time.Time, announce func(string)) (*history.Fault, error) {
	f := r.faults[i]
	due := start.Add(f.AtS.Duration())
	var lead time.Duration
	if f.Do == workload.OldDisk || f.Do == workload.AcceptLoss || f.Do == workload.RollBack {
		lead = workload.Seconds(f.Amount).Duration()
	}
	if err := sleepUntil(ctx, due.Add(-lead)); err != nil {
		return nil, err
	}
	victims, err := r.victims(ctx, i)
	if err != nil {
		return nil, err
	}
	do, err := r.arm(ctx, f, victims)
	if err = cmp.Or(err, sleepUntil(ctx, due)); err != nil {
		return nil, err
	}

	done := &history.Fault{Do: f.Do, Amount: f.Amount, From: clock.Now()}
	for _, t := range victims {
		done.Nodes = append(done.Nodes, t.name)
	}
	slices.Sort(done.Nodes)
	undo, err := do()
	if undo == nil {
		return nil, err
	}
	done.InForce = clock.Now()
	if err == nil {
		announce(fmt.Sprintf("%s %s", f.Do, someOf(done.Nodes)))
		if f.ForS == nil {
			return done, nil
		}
		_ = sleepUntil(ctx, due.Add(f.ForS.Duration())) // if the run is cut short, undo it now
	}
	done.Undoing = clock.Now()
	err = errors.Join(err, undo())
	done.Until = clock.Now()
	if f.Do == workload.Notice { // only now is the machine surely gone, and it never comes back
		done.InForce, done.Undoing, done.Until = done.Until, 0, 0
	}
	announce(fmt.Sprintf("end of %s %s", f.Do, someOf(done.Nodes)))
	return done, err
}

// arm gets a fault ready. What it returns does the fault, and gives a nil undo if nothing was done.
func (r *Rig) arm(ctx context.Context, f workload.Fault, victims []*target) (do func() (undo, error), err error) {
	if f.OnNetwork() {
		return func() (undo, error) { return r.onNetwork(f, victims) }, nil
	}
	switch f.Do {
	case workload.ClockJump:
		return nil, errors.New("the nodes share this machine's wall clock, which no namespace covers; step it from outside, on a machine of their own")
	case workload.Destroy:
		return nil, errors.New("it takes whole machines, so it needs swarmbox bench machine")
	case workload.AddCell, workload.DrainCell:
		return func() (undo, error) { return r.reshape(ctx, f, victims) }, nil
	case workload.MoveReplica:
		return func() (undo, error) { return r.moveReplicas(ctx, victims) }, nil
	case workload.Upgrade:
		return func() (undo, error) { return r.upgrade(ctx, victims) }, nil
	case workload.SwapAddresses:
		return func() (undo, error) { return r.swapAddresses(victims) }, nil
	case workload.Impostor:
		return func() (undo, error) { return atOnce(victims, r.impersonate) }, nil
	case workload.TakeOver:
		return func() (undo, error) { return atOnce(victims, r.takeOver) }, nil
	case workload.AcceptLoss:
		return armOldDisks(ctx, victims, victims[:1])
	case workload.RollBack:
		return armOldDisks(ctx, victims, victims)
	case workload.EmptyStore:
		return func() (undo, error) { return r.emptyStore(victims[0]) }, nil
	case workload.Rebuild:
		return func() (undo, error) { return loseDisks(ctx, victims, (*target).wipe) }, nil
	case workload.AcceptKeyLoss:
		return func() (undo, error) { return r.acceptKeyLoss(ctx, *f.Cell, victims) }, nil
	}
	restores := map[*target]func() error{}
	if f.Do == workload.OldDisk {
		for _, t := range victims {
			restores[t], err = t.snapshot()
			if err != nil {
				return nil, err
			}
		}
	}
	return func() (undo, error) {
		return atOnce(victims, func(t *target) (undo, error) { return onTarget(f, t, restores[t]) })
	}, nil
}

func onTarget(f workload.Fault, t *target, restore func() error) (undo, error) {
	switch f.Do {
	case workload.Kill:
		return t.kill(nil)
	case workload.Pause:
		return t.pause()
	case workload.Notice:
		return t.giveNotice(f.ForS.Duration())
	case workload.Starve:
		return t.starve(f.Amount)
	case workload.PowerLoss:
		return t.losePower()
	case workload.LoseIndex:
		return t.loseIndex()
	case workload.WipeDisk:
		return t.kill(t.wipe)
	case workload.OldDisk:
		return t.kill(restore)
	case workload.TornSpool:
		return t.kill(func() error { return t.scribble(0, tornBytes) })
	case workload.CorruptSpool:
		return t.kill(func() error { return t.scribble(corruptBytes, corruptBytes) })
	case workload.DamageCache:
		return func() error { return nil }, t.damageCache()
	case workload.DamageSegments:
		_, err := t.damageSegments(int(f.Amount))
		return func() error { return nil }, err
	case workload.RestoreSegments:
		return t.damageSegments(int(f.Amount))
	}
	if f.Role == workload.All && t.dir == "" {
		return nil, nil
	}
	if f.Do == workload.FullDisk {
		return t.onDisk((*disk.Disk).Fill)
	}
	return t.onDisk(func(d *disk.Disk) (undo, error) { return d.Slow(cmp.Or(millis(f.Amount), defaultStall)) })
}

func (r *Rig) onNetwork(f workload.Fault, victims []*target) (undo, error) {
	if r.network == nil {
		return nil, r.noNetwork
	}
	var hosts []netip.Addr
	for _, t := range victims {
		if !t.host.IsValid() {
			return nil, errors.New("the store has no network namespace of its own")
		}
		hosts = append(hosts, t.host)
	}
	switch f.Do {
	case workload.Split:
		return r.network.Split(hosts)
	case workload.Delay:
		return r.network.Delay(hosts, millis(f.Amount))
	case workload.Loss:
		return r.network.Lose(hosts, f.Amount)
	}
	return r.network.Cut(hosts, f.Do != workload.PartitionInbound, f.Do != workload.PartitionOneWay)
}

// atOnce does something to all targets side by side, and later undoes it in the same way.
func atOnce(targets []*target, do func(*target) (undo, error)) (undo, error) {
	undos := make([]undo, len(targets))
	each := func(step func(i int) error) error {
		errs := make([]error, len(targets))
		var all sync.WaitGroup
		for i, t := range targets {
			all.Go(func() {
				if err := step(i); err != nil {
					errs[i] = fmt.Errorf("%s: %w", t.name, err)
				}
			})
		}
		all.Wait()
		return cmp.Or(errs...)
	}
	err := each(func(i int) (err error) {
		undos[i], err = do(targets[i])
		return err
	})
	if !slices.ContainsFunc(undos, func(u undo) bool { return u != nil }) {
		return nil, cmp.Or(err, errors.New("none of the victims has a disk"))
	}
	return func() error {
		return each(func(i int) error {
			if undos[i] == nil {
				return nil
			}
			return undos[i]()
		})
	}, err
}

func millis(amount float64) time.Duration { return time.Duration(amount * float64(time.Millisecond)) }

func someOf(names []string) string {
	const shown = 4
	if len(names) > shown {
		return fmt.Sprintf("%v and %d more", names[:shown], len(names)-shown)
	}
	return fmt.Sprint(names)
}

func sleepUntil(ctx context.Context, t time.Time) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(time.Until(t)):
		return nil
	}
}
