package scheduler

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/placement"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A kill that a cell has missed is kept by another, and carried out by any scheduler that reaches both. It kills by ID, which is
// safe to repeat. ledger/state/keptkills.go says which sandboxes it is for.

const (
	keptKillsEvery = time.Second
	// A run's sandboxes are listed so many at a time, and killed so many.
	keptKillPage, keptKillsAtOnce = 256, 16
)

// killsToKeep returns what would be kept for each cell. It is called as an attempt arrives, since its caller may leave at any time after.
func (s *Scheduler) killsToKeep(run string, nonce uint64) (kills []*nodev1.KeptKill) {
	for cell := range uint32(len(s.ledgers())) {
		heard := s.view.LastHeard(cell)
		kills = append(kills, &nodev1.KeptKill{
			Cell: cell, Run: run, Nonce: nonce, Life: heard.Life, SteadyMs: heard.SteadyMs, Entries: heard.Entries, UnixMs: time.Now().UnixMilli(),
		})
	}
	return kills
}

// findKills gathers what the cells know of some calls' attempts. If one does not answer, it returns the others' with the error.
func (s *Scheduler) findKills(ctx context.Context, calls []*nodev1.KeptKill) ([]*nodev1.FoundKills, error) {
	all := make([]*nodev1.FoundKills, len(s.ledgers()))
	_, err := s.inCells(len(all), false, func(cell uint32) (err error) {
		all[cell], err = askCell(ctx, s, cell, true, readPatience, nodev1.LedgerClient.FindKills, &nodev1.KeptKills{Kills: calls})
		return err
	})
	return slices.DeleteFunc(all, func(found *nodev1.FoundKills) bool { return found == nil }), err
}

func (s *Scheduler) keepKill(ctx context.Context, kills []*nodev1.KeptKill, absent []uint32) error {
	kept := &nodev1.KeptKills{}
	for _, kill := range kills {
		if slices.Contains(absent, kill.Cell) {
			kept.Kills = append(kept.Kills, kill)
		}
	}
	keepers := slices.DeleteFunc(rand.Perm(len(s.ledgers())), func(cell int) bool { return slices.Contains(absent, uint32(cell)) })
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := ledgerclient.Call(ctx, s.ledgers()[keepers[0]], nodev1.LedgerClient.KeepKills, kept)
	return err
}

func (s *Scheduler) carryOutKeptKills(ctx context.Context) {
	for range ctxtime.Ticks(ctx, keptKillsEvery) {
		for keeper := range uint32(len(s.ledgers())) {
			for _, cell := range s.view.LastHeard(keeper).KeepsKillsFor {
				if int(cell) < len(s.ledgers()) && !s.isAbsent(cell) {
					s.takeKills(ctx, keeper, cell)
				}
			}
		}
	}
}

// takeKills leaves whatever fails with its keeper, for the next turn.
func (s *Scheduler) takeKills(ctx context.Context, keeper, cell uint32) {
	kept, _ := askCell(ctx, s, keeper, true, readPatience, nodev1.LedgerClient.TakeKills, &nodev1.TakeKillsRequest{Cell: cell})
	if len(kept.GetKills()) == 0 {
		return
	}
	heard := s.view.LastHeard(cell) // before the kills' ages are read
	attempts, err := s.findKills(ctx, kept.Kills)
	if err != nil { // the cell that did not answer may keep the attempt that returned
		return
	}
	var runs sync.WaitGroup
	for _, kill := range kept.Kills {
		for _, found := range attempts {
			for _, other := range found.Kills {
				if kill.SameCallAndCell(other) {
					kill = kill.NoLaterThan(other)
				}
			}
		}
		runs.Go(func() {
			if s.carryOut(ctx, dated(kill, heard, time.Now())) == nil && s.endPause(ctx, kill) == nil {
				_, _ = askCell(ctx, s, keeper, true, readPatience, nodev1.LedgerClient.DropKills, &nodev1.KeptKills{Kills: []*nodev1.KeptKill{kill}})
			}
		})
	}
	runs.Wait()
}

// dated gives a kill that has no time of its cell one that is surely before its call. The cell's steady clock runs no faster than
// any other, so it counts back from a recent reading by the kill's age. That is the longer of what two clocks say.
func dated(kill *nodev1.KeptKill, heard placement.Heard, now time.Time) *nodev1.KeptKill {
	if kill.Life != 0 {
		return kill
	}
	age := max(now.Sub(time.UnixMilli(kill.UnixMs)), time.Duration(kill.AgeMs)*time.Millisecond)
	kill = kill.CloneVT()
	kill.Life, kill.SteadyMs, kill.Entries = heard.Life, heard.SteadyMs-(age+timing.ClockDrift(age)).Milliseconds(), 0
	return kill
}

func (s *Scheduler) carryOut(ctx context.Context, kill *nodev1.KeptKill) error {
	var kills errgroup.Group
	kills.SetLimit(keptKillsAtOnce)
	for after := (sandbox.ID{}); ; {
		req := &nodev1.ListRequest{Run: kill.Run, ForKill: kill, After: after.Proto(), Limit: keptKillPage}
		page, err := askCell(ctx, s, kill.Cell, true, readPatience, nodev1.LedgerClient.List, req)
		for _, sb := range page.GetSandboxes() {
			after, _ = s.parseID(sb.Id) // the ledger made it
			kills.Go(func() error {
				_, err := s.Kill(ctx, &apiv1.SandboxRequest{Id: sb.Id})
				return err
			})
		}
		if len(page.GetSandboxes()) < keptKillPage {
			return cmp.Or(kills.Wait(), err)
		}
	}
}

// endPause frees the run's name in the cell that missed its kill.
func (s *Scheduler) endPause(ctx context.Context, kill *nodev1.KeptKill) error {
	if kill.Resume == nil {
		return nil
	}
	call := kill.Resume.CloneVT()
	date, err := askCell(ctx, s, kill.Cell, true, readPatience, nodev1.LedgerClient.DatePause, call)
	if apiv1.ErrorOf(err).GetCode() == apiv1.Error_conflict { // it has no room for the call, so the run is not paused there
		return nil
	}
	if err == nil {
		call.BeganMs = date.ClockMs
		_, err = tellWorkers(ctx, s.ledgers()[kill.Cell], nodev1.LedgerClient.SetRunPaused, call)
	}
	return err
}
