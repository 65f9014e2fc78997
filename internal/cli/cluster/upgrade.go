package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/succession"
)

const (
	// generationFile has the number of the generation that takes sandboxes. Without it that is 0.
	generationFile = "generation.json"
	upgradeWithin  = 5 * time.Minute
)

// workers lays out the generation that takes sandboxes, and any others whose directories are left. Those are to drain.
func (f Fleet) workers(dir string) (all []*Node, _ error) {
	var serving int
	if err := readJSON(filepath.Join(dir, generationFile), &serving); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	current, err := f.nodes(dir, serving)
	if err != nil {
		return nil, err
	}
	for _, n := range current {
		n.generation.number = serving
		if err := n.AllowUpgrades(); err != nil {
			return nil, err
		}
	}
	for number := range succession.Generations {
		others, _ := f.nodes(dir, number) // one that cannot be laid out has never run
		for i, n := range others {
			if _, err := os.Stat(n.Dir); err == nil && number != serving {
				n.generation = generation{table: current[i].generation.table, number: number}
				n.generation.row().Retire()
				all = append(all, n)
			}
		}
	}
	return append(current, all...), nil
}

func (s *supervisor) obey(ctx context.Context, o order) error {
	if o.Upgrade != nil {
		return s.upgrade(ctx, *o.Upgrade, o.Environ)
	}
	if o.Notice <= 0 {
		return errors.New("a notice must be for some time")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if ends := time.Now().Add(o.Notice); s.noticeEnds.IsZero() || ends.Before(s.noticeEnds) {
		s.noticeEnds = ends
	}
	s.logger.Info("this machine has had notice", "until", s.noticeEnds)
	for _, n := range s.nodes {
		n.GiveNotice(s.noticeEnds)
	}
	return nil
}

// upgrade replaces all of the workers, or none.
func (s *supervisor) upgrade(ctx context.Context, to Fleet, environ []string) error {
	old, successors, err := s.planUpgrade(ctx, to, environ)
	if err != nil {
		return err
	}
	defer s.endUpgrade()
	number := successors[0].generation.number
	s.logger.Info("upgrading", "binary", to.Binary, "generation", number)
	starting, cancel := context.WithTimeoutCause(ctx, upgradeWithin, fmt.Errorf("%v have passed", upgradeWithin))
	defer cancel()
	if err = StartSuccessors(starting, successors); err == nil {
		err = writeJSON(filepath.Join(s.dir, generationFile), number)
	}
	if err != nil {
		old, err = successors, fmt.Errorf("the upgrade has been given up, and the old workers go on: %w", err)
	}
	Retire(old)
	for _, n := range successors {
		if !n.generation.row().HasJoined() { // so it could never drain
			n.Stop()
		}
		if n.generation.row().HasJoined() {
			s.supervise(ctx, n)
		} else {
			s.remove(n)
		}
	}
	s.writeManifest()
	s.logger.Info("the upgrade is over", "error", err)
	return err
}

// planUpgrade adds a successor for each worker that is in service. If it succeeds, endUpgrade must be called.
func (s *supervisor) planUpgrade(ctx context.Context, to Fleet, environ []string) (old, successors []*Node, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	used := map[int]bool{}
	for _, n := range s.nodes {
		if used[n.generation.number] = true; !n.generation.row().IsRetired() && !s.finished[n] {
			old = append(old, n)
		}
	}
	number := 0
	for used[number] {
		number++
	}
	switch {
	case ctx.Err() != nil || len(old) == 0 || !s.noticeEnds.IsZero():
		return nil, nil, errors.New("the workers are stopping")
	case s.isUpgrading:
		return nil, nil, errors.New("another upgrade is under way")
	case number == succession.Generations:
		return nil, nil, fmt.Errorf("%d earlier generations are still draining: end their sandboxes first", number-1)
	}
	laidOut, err := to.nodes(s.dir, number)
	if err != nil {
		return nil, nil, err
	}
	if !s.fleet.hasSameWorkers(to) {
		return nil, nil, errors.New("an upgrade cannot change the machine's name, its count, its cells or the list of ledgers: give those that the fleet was started with")
	}
	for _, n := range old {
		next := laidOut[n.Index]
		next.succeed(n, number)
		next.environ, successors = environ, append(successors, next)
	}
	if err := keepDisks(s.dir, slices.Concat(s.nodes, successors)); err != nil {
		return nil, nil, err
	}
	s.nodes, s.isUpgrading = append(s.nodes, successors...), true
	s.busy++
	return old, successors, nil
}

func (s *supervisor) endUpgrade() {
	s.mu.Lock()
	s.isUpgrading = false
	s.mu.Unlock()
	s.noteIdle()
}

func (f Fleet) hasSameWorkers(other Fleet) bool {
	ours, _ := f.nodes("", 0) // both have been checked
	theirs, _ := other.nodes("", 0)
	return f.Ledgers.String() == other.Ledgers.String() &&
		slices.EqualFunc(ours, theirs, func(a, b *Node) bool { return a.Name == b.Name && a.Cell == b.Cell })
}

// remove is for a retired worker whose directory has nothing that is needed.
func (s *supervisor) remove(n *Node) {
	if err := os.RemoveAll(n.Dir); err != nil {
		s.logger.Warn("cannot remove a drained worker's directory", "error", err)
	}
	s.mu.Lock()
	s.nodes = slices.DeleteFunc(s.nodes, func(other *Node) bool { return other == n })
	s.mu.Unlock()
	s.writeManifest()
}
