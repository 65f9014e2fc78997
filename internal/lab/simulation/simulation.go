// Package simulation runs a small cluster on one thread, with faults, from a seed.
//
// Most of it is the production code. Ledgers are package ledger on raftlog/core. Workers have the real
// keeper, claimant, spool, admission and lease. Schedulers have the real placer and view. They run on simulated
// time (loop.go), links (network.go, calls.go) and disks. The files named for a role stand in for the rest of it.
//
// faults.go breaks things and then heals them, and promises.go and feeds.go check what clients saw against
// what really happened. bugs.go plants bugs, to show that they would be noticed. Package traffic is for load.
package simulation

import (
	"fmt"
	"hash/crc64"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/swarmbox/swarmbox/internal/topology"
)

const (
	shortRun, longRun = 150 * time.Second, 20 * time.Minute
	// recoverWithin has room for a cell to give up on its witnesses' maps, which is the slowest cure.
	recoverWithin = 200 * time.Second
	// calmAfter is how long after a fault it can still explain a fence or a failed read.
	calmAfter = maxDelay + 15*time.Second
)

// Config says what to run.
type Config struct {
	Seed uint64
	// Long makes the faults go on for 20 minutes, through many retentions of keys and of results.
	Long bool
	// Losses adds the faults of lives.go.
	Losses bool
	// FullPublishes makes publishes so small that they often leave news out.
	FullPublishes bool
	// Stranded makes every fault a long cut between a worker and its witnesses.
	Stranded bool
	// BrieflyStranded makes every fault such a cut, which ends just before the worker would abandon its candidates.
	BrieflyStranded bool
	// WitnessesCutOff makes every fault a cut between all of a cell's witnesses and its ledger.
	WitnessesCutOff bool
	// OldDisks makes every fault a restart of all of a cell's witnesses, two of them on old disks.
	OldDisks bool
	// LedgerDisksStall adds stalls of ledgers' disks to the faults, and OnlyLedgerDisksStall makes every fault one.
	LedgerDisksStall, OnlyLedgerDisksStall bool
	// Reshapes adds a cell, and drains and resumes cells, among the faults.
	Reshapes bool
	// Pauses adds pauses and resumes to the kills of runs, and late attempts of all three.
	Pauses bool
	// Direct has half of the candidates claimed with no relay.
	Direct bool
	// Plant, if set, breaks one rule.
	Plant Bug
	// Trace, if set, gets the story of the run.
	Trace io.Writer
}

// An Outcome is the same for every run of one Config.
type Outcome struct {
	// Broken names the first promise that was broken, and is empty if none was.
	Broken string
	// Fingerprint sums up the story.
	Fingerprint uint64
	// Counts says how often each thing happened, to show that the run was not an idle one.
	Counts map[string]int
}

type world struct {
	Config
	Outcome
	loop
	random                                *rand.Rand
	faultsFor, retention, resultRetention time.Duration

	network         network
	machines        []*machine
	ledgerAddresses topology.Ledgers
	cells           []*cell
	addedCells      int  // the last of those, which are not in the first map
	reshaping       bool // an operator's command is under way
	hosts           []*host
	client          *client
	truth           truth
	faults          faults
	healed          bool
}

// Run simulates one cluster: faults under load, and then a calm in which it must recover.
func Run(cfg Config) Outcome {
	w := &world{Config: cfg, random: rand.New(rand.NewPCG(cfg.Seed, 0)), Outcome: Outcome{Counts: map[string]int{}}, truth: newTruth()}
	defer w.stopTasks()
	w.retention = w.between(5*time.Second, 30*time.Second)
	w.faultsFor, w.resultRetention = shortRun, time.Hour
	if cfg.Long {
		w.faultsFor, w.resultRetention = longRun, w.between(10*time.Second, 90*time.Second)
	}
	w.network = newNetwork()
	if cfg.Reshapes {
		w.addedCells = 1
	}
	for range 1 + w.random.IntN(2) + w.addedCells {
		c := w.addCell()
		hosts := 1 + w.random.IntN(5)
		if cfg.OldDisks {
			hosts = 3
		}
		for range hosts {
			w.addHost(c)
		}
	}
	w.addClient()
	for _, m := range w.machines {
		m.start()
	}

	w.scheduleFaults()
	w.runUntil(w.faultsFor, w.failed)
	w.heal()
	w.runUntil(w.faultsFor+calmAfter, w.failed)
	w.demandProgress()
	return w.Outcome
}

func (w *world) failed() bool { return w.Broken != "" }

// require records the first promise to be broken, which ends the run.
func (w *world) require(holds bool, promise, format string, args ...any) {
	if !holds && !w.failed() {
		w.Broken = fmt.Sprintf("%s: at %v, %s", promise, w.now, fmt.Sprintf(format, args...))
		w.note("broken", "%s", w.Broken)
	}
}

var fingerprints = crc64.MakeTable(crc64.ISO)

// note adds a line to the story.
func (w *world) note(kind, format string, args ...any) {
	line := fmt.Appendf(nil, "%11.6f %s: %s\n", w.now.Seconds(), kind, fmt.Sprintf(format, args...))
	w.Counts[kind]++
	w.Fingerprint = crc64.Update(w.Fingerprint, fingerprints, line)
	if w.Trace != nil {
		_, _ = w.Trace.Write(line) // only an aid to debugging
	}
}

// logger puts what the production code logs in the trace, but not in the fingerprint.
func (p *process) logger() *slog.Logger {
	if p.Trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	stamp := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Float64("at", p.now.Seconds())
		}
		return a
	}
	return slog.New(slog.NewTextHandler(p.Trace, &slog.HandlerOptions{ReplaceAttr: stamp})).With("node", p.name)
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func (w *world) chance(p float64) bool { return w.random.Float64() < p }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.random.Int64N(int64(most-least)))
}

// upTo is as likely to return under an eighth of most as over it.
func (w *world) upTo(most time.Duration) time.Duration {
	f := w.random.Float64()
	return time.Duration(f * f * f * float64(most))
}

func pick[T any](w *world, from []T) T { return from[w.random.IntN(len(from))] }
