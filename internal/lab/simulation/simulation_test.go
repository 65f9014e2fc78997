//go:build !race

// A simulation has one thread, so the race detector would only make it ten times slower.
// `make simulate` runs these tests without it.

package simulation

import (
	"flag"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var (
	seeds = flag.Uint64("seeds", 300, "how many seeds to run")
	first = flag.Uint64("first", 0, "the first seed")
	story = flag.Bool("story", false, "print each run's story; use with -seeds 1")
)

// The spool logs through the default logger.
func init() { slog.SetDefault(slog.New(slog.DiscardHandler)) }

// cores is shared by all the tests, which run side by side so that no core waits for one test's last seed.
var cores = make(chan struct{}, runtime.GOMAXPROCS(0))

func runOnACore(cfg Config) Outcome {
	cores <- struct{}{}
	defer func() { <-cores }()
	return Run(cfg)
}

// runSeeds runs so many seeds at once, and gives each outcome to take, one at a time, until that returns false.
func runSeeds(cfg Config, from, n uint64, atOnce int, take func(seed uint64, o Outcome) bool) {
	var group errgroup.Group
	var mu sync.Mutex
	group.SetLimit(atOnce)
	goOn := true
	going := func() bool {
		mu.Lock()
		defer mu.Unlock()
		return goOn
	}
	for seed := from; seed < from+n && going(); seed++ {
		group.Go(func() error {
			cfg := cfg
			cfg.Seed = seed
			if *story {
				cfg.Trace = os.Stdout
			}
			outcome := runOnACore(cfg)
			mu.Lock()
			defer mu.Unlock()
			goOn = take(seed, outcome) && goOn
			return nil
		})
	}
	_ = group.Wait() // none fails
}

func TestPromisesHold(t *testing.T) {
	holds(t, Config{}, *seeds, "fast path", "slow path", "refused", "fenced", "abandoned", "adopted", "copied a disk", "old disk", "handed over", "key used again", "restored")
}

func TestPromisesHoldWhenSomeClaimsSkipTheRelay(t *testing.T) {
	holds(t, Config{Direct: true}, max(1, *seeds/10), "fast path", "slow path", "key used again")
}

func TestPromisesHoldWhenPublishesAreFull(t *testing.T) {
	holds(t, Config{FullPublishes: true}, max(1, *seeds/6), "fenced", "adopted", "slow bulk publish")
}

func TestPromisesHoldWhenAPanelIsCutOff(t *testing.T) {
	holds(t, Config{WitnessesCutOff: true}, max(1, *seeds/15), "witness cut off")
}

func TestPromisesOutliveManyRetentions(t *testing.T) {
	holds(t, Config{Long: true}, max(1, *seeds/20), "swept", "read an index file", "reader resumed", "cursor expired", "run killed", "key used again", "restored")
}

func TestPromisesOutliveACellsLives(t *testing.T) {
	holds(t, Config{Losses: true}, max(1, *seeds/2), "rebuilt", "loss accepted", "collectors swapped", "impostor", "set aside", "indexed again", "cursor of an earlier life",
		"page asked for before a new life")
}

func TestPromisesHoldWhenWorkersAreCutFromTheirWitnesses(t *testing.T) {
	holds(t, Config{Stranded: true}, max(1, *seeds/20), "abandoned", "key used again")
}

func TestPromisesHoldWhenCandidatesAreDecidedLate(t *testing.T) {
	holds(t, Config{BrieflyStranded: true}, max(1, *seeds/20), "key used again")
}

func TestPromisesHoldWhenTwoWitnessesRestartOnOldDisks(t *testing.T) {
	holds(t, Config{OldDisks: true}, max(1, *seeds/20), "two old disks")
}

func TestNoWorkerIsFencedWhenLedgersDisksStall(t *testing.T) {
	holds(t, Config{OnlyLedgerDisksStall: true}, max(1, *seeds/30), "extended")
}

func TestPromisesHoldWhenLedgersDisksStallAmongOtherFaults(t *testing.T) {
	holds(t, Config{LedgerDisksStall: true}, max(1, *seeds/10), "extended", "fenced")
}

func TestPromisesHoldWhileKeysMove(t *testing.T) {
	holds(t, Config{Reshapes: true}, max(1, *seeds/10), "cell added", "cell drained", "cell resumed", "key used again", "handed over")
}

func TestPromisesOutliveACellsLivesWhileKeysMove(t *testing.T) {
	holds(t, Config{Reshapes: true, Losses: true}, max(1, *seeds/15), "cell added", "cell drained", "rebuilt", "loss accepted")
}

func TestARunsCallsHaveOneOrder(t *testing.T) {
	holds(t, Config{Pauses: true}, max(1, *seeds/15), "run paused", "run resumed", "run killed", "late attempt")
}

func TestARunsCallsOutliveACellsLives(t *testing.T) {
	holds(t, Config{Pauses: true, Losses: true}, max(1, *seeds/10), "pauses must outlive a repair", "rebuilt", "loss accepted")
}

func TestARunsCallsReachAddedAndRepairedCells(t *testing.T) {
	holds(t, Config{Pauses: true, Reshapes: true, Losses: true}, max(1, *seeds/15), "cell added", "pauses must outlive a repair")
}

// holds runs so many seeds, which between them must get as far as certain things.
func holds(t *testing.T, cfg Config, n uint64, reached ...string) {
	t.Parallel()
	totals := map[string]int{}
	runSeeds(cfg, *first, n, cap(cores), func(seed uint64, o Outcome) bool {
		if o.Broken != "" {
			t.Errorf("seed %d breaks %s", seed, o.Broken)
		}
		for kind, n := range o.Counts {
			totals[kind] += n
		}
		return true
	})
	for _, kind := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%9d %s", totals[kind], kind)
	}
	if *seeds >= 100 {
		for _, kind := range reached {
			require.Positive(t, totals[kind], "no run got as far as: %s", kind)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	var seedsRun sync.WaitGroup
	for seed := *first; seed < *first+min(*seeds, 30); seed++ {
		seedsRun.Go(func() {
			once, again := runOnACore(Config{Seed: seed}), runOnACore(Config{Seed: seed})
			if once.Fingerprint != again.Fingerprint {
				t.Errorf("seed %d ran differently the second time", seed)
			}
		})
	}
	seedsRun.Wait()
}

func TestPlantedBugsAreFound(t *testing.T) {
	t.Parallel()
	for promise, bugs := range map[string][]Bug{
		"P3:":    {NoSeal, NoOverlay, NoEpochCheck, Majority, OneDisk, NoVoteSync, EarlyExpiry, NoHandOver, NoImport},
		"once:":  {EndlessClaim, FreedAtOnce},
		"P9:":    {LateFence},
		"P10:":   {NoAdoption, NoSpoolSync, AckTooSoon, EagerSweep, SilentSkip, AnyAddress, AckIgnored},
		"P2:":    {SameLife},
		"kill:":  {HastyKill},
		"pause:": {NoPauseOrder},
	} {
		for _, bug := range bugs {
			t.Run(string(bug), func(t *testing.T) {
				t.Parallel()
				found := false
				runSeeds(Config{Plant: bug, Pauses: bug == NoPauseOrder, Reshapes: bug == NoImport, Stranded: bug == EndlessClaim, BrieflyStranded: bug == FreedAtOnce, OldDisks: bug == OneDisk || bug == NoVoteSync, WitnessesCutOff: bug == NoSeal, Long: bug == SilentSkip, Losses: slices.Contains([]Bug{AnyAddress, AckIgnored, SameLife}, bug)}, 0, 1000, (cap(cores)+3)/4, func(seed uint64, o Outcome) bool {
					if !found && strings.HasPrefix(o.Broken, promise) {
						found = true
						t.Logf("seed %d breaks %s", seed, o.Broken)
					}
					return !found
				})
				require.True(t, found)
			})
		}
	}
}
