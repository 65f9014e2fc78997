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

func (s *Scheduler) keepKill(ctx context.Context, run string, nonce uint64, absent []uint32) error {
	kept := &nodev1.KeptKills{}
	for _, cell := range absent {
		heard := s.view.LastHeard(cell)
		kept.Kills = append(kept.Kills, &nodev1.KeptKill{Cell: cell, Run: run, Nonce: nonce, Life: heard.Life, SteadyMs: heard.SteadyMs})
	}
	keepers := slices.DeleteFunc(rand.Perm(len(s.ledgers)), func(cell int) bool { return slices.Contains(absent, uint32(cell)) })
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := ledgerclient.Call(ctx, s.ledgers[keepers[0]], nodev1.LedgerClient.KeepKills, kept)
	return err
}

func (s *Scheduler) carryOutKeptKills(ctx context.Context) {
	for range ctxtime.Ticks(ctx, keptKillsEvery) {
		for keeper := range uint32(len(s.ledgers)) {
			for _, cell := range s.view.LastHeard(keeper).KeepsKillsFor {
				if int(cell) < len(s.ledgers) && !s.isAbsent(cell) {
					s.takeKills(ctx, keeper, cell)
				}
			}
		}
	}
}

// takeKills leaves whatever fails with its keeper, for the next turn.
func (s *Scheduler) takeKills(ctx context.Context, keeper, cell uint32) {
	kept, _ := askCell(ctx, s, keeper, true, readPatience, nodev1.LedgerClient.TakeKills, &nodev1.TakeKillsRequest{Cell: cell})
	var runs sync.WaitGroup
	for _, kill := range kept.GetKills() {
		runs.Go(func() {
			if s.carryOut(ctx, kill) == nil {
				_, _ = askCell(ctx, s, keeper, true, readPatience, nodev1.LedgerClient.DropKills, &nodev1.KeptKills{Kills: []*nodev1.KeptKill{kill}})
			}
		})
	}
	runs.Wait()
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
