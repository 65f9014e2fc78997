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

// In a lingering wave a scenario gives up its turn when its cluster falls idle, about 15 s before its checks end.
// Its cluster stays up until the wave's last load is over, so that its teardown disturbs none.
const lingering = true

// runWave starts the longest scenarios first, so that none is left to run alone at the end. If they run singly it starts the
// busiest last, since an idle cluster's thousands of cgroups would slow the next.
func runWave(t *testing.T, name string, wave []scenario, sideBySide int, linger bool) {
	slices.SortStableFunc(wave, func(a, b scenario) int { return cmp.Compare(b.Length(), a.Length()) })
	if sideBySide == 1 {
		slices.SortStableFunc(wave, func(a, b scenario) int { return cmp.Compare(a.peakCreatesPerS(), b.peakCreatesPerS()) })
	}
	t.Run(name, func(t *testing.T) {
		var running, loaded sync.WaitGroup
		turns, over := make(chan struct{}, sideBySide), make(chan struct{})
		for _, s := range wave {
			turns <- struct{}{}
			loaded.Add(1)
			turn := &turn{linger: linger, waveOver: over, end: sync.OnceFunc(func() { <-turns; loaded.Done() })}
			running.Go(func() {
				defer turn.end()
				t.Run(s.Name, func(t *testing.T) { run(t, s.path, s.Workload, turn) })
			})
		}
		loaded.Wait()
		close(over)
		running.Wait()
	})
}

func (s scenario) peakCreatesPerS() float64 {
	peak, _ := s.PeakPhase()
	return peak.CreatesPerS
}

// A turn is one scenario's right to load the machine.
type turn struct {
	linger   bool
	end      func()
	waveOver <-chan struct{}
	output   bytes.Buffer
}

// stopping has clusters stop one at a time. Together their workers would be killed before they had removed their cgroups.
var stopping sync.Mutex

// runBench returns all that the command printed.
func (u *turn) runBench(command []string) ([]byte, error) {
	cmd := exec.Command(command[0], command[1:]...)
	if !u.linger {
		return cmd.CombinedOutput()
	}
	cmd.Args, cmd.Stdout, cmd.Stderr = append(cmd.Args, "--linger"), u, u
	stdin, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	exited := make(chan struct{})
	defer close(exited)
	go func() {
		<-u.waveOver
		stopping.Lock()
		defer stopping.Unlock()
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
