package faults

import (
	"bytes"
	"cmp"
	"os/exec"
	"slices"
	"sync"
	"testing"

	"github.com/swarmbox/swarmbox/internal/lab/bench"
)

// A scenario gives up its turn when its cluster falls idle, about 15 s before its checks end. Its cluster stays up until the
// last load of its round is over, since a cluster that stops holds up every start on the machine.

// scenariosInARound bounds the clusters that are up at once. Their cgroups slow the making and removal of all others.
const scenariosInARound = 16

// runWave starts the longest scenarios first, so that none is left to run alone at the end. If they run singly each has
// a round of its own, and the busiest comes last, since it leaves thousands of cgroups to remove.
func runWave(t *testing.T, name string, wave []scenario, sideBySide int) {
	slices.SortStableFunc(wave, func(a, b scenario) int { return cmp.Compare(b.Length(), a.Length()) })
	inARound := max(scenariosInARound, sideBySide)
	if sideBySide == 1 {
		inARound = 1
		slices.SortStableFunc(wave, func(a, b scenario) int { return cmp.Compare(a.peakCreatesPerS(), b.peakCreatesPerS()) })
	}
	t.Run(name, func(t *testing.T) {
		for round := range slices.Chunk(wave, inARound) {
			runRound(t, round, sideBySide)
		}
	})
}

func runRound(t *testing.T, round []scenario, sideBySide int) {
	var running, loaded sync.WaitGroup
	turns, over := make(chan struct{}, sideBySide), make(chan struct{})
	for _, s := range round {
		turns <- struct{}{}
		loaded.Add(1)
		turn := &turn{roundOver: over, end: sync.OnceFunc(func() { <-turns; loaded.Done() })}
		running.Go(func() {
			defer turn.end()
			t.Run(s.Name, func(t *testing.T) { run(t, s.path, s.Workload, turn) })
		})
	}
	loaded.Wait()
	close(over)
	running.Wait()
}

func (s scenario) peakCreatesPerS() float64 {
	peak, _ := s.PeakPhase()
	return peak.CreatesPerS
}

// A turn is one scenario's right to load the machine.
type turn struct {
	end       func()
	roundOver <-chan struct{}
	output    bytes.Buffer
}

// stopping has a few clusters stop at a time. All together, their workers would be killed before they had removed their cgroups.
var stopping = make(chan struct{}, 4)

// runBench returns all that the command printed.
func (u *turn) runBench(command []string) ([]byte, error) {
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Args, cmd.Stdout, cmd.Stderr = append(cmd.Args, "--linger"), u, u
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	exited := make(chan struct{})
	defer close(exited)
	go func() {
		<-u.roundOver
		stopping <- struct{}{}
		defer func() { <-stopping }()
		_ = stdin.Close()
		<-exited
	}()
	err = cmd.Run()
	return u.output.Bytes(), err
}

func (u *turn) Write(text []byte) (int, error) {
	u.output.Write(text)
	if bytes.Contains(u.output.Bytes(), []byte(bench.IdleNotice)) {
		u.end()
	}
	return len(text), nil
}
