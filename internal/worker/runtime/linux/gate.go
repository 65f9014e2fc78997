package linux

import (
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostlimits"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/turns"
)

func openStarts(hostDir string) (admission.Host, error) {
	starts, err := kernel.MapShared[admission.Starts](filepath.Join(hostDir, "starts"))
	boot := time.Now().Add(-time.Duration(kernel.ClockNs(unix.CLOCK_MONOTONIC)))
	return admission.Host{Starts: starts, Cores: float64(hostlimits.CPUMillis()) / 1000, Boot: boot}, err
}

// A startGate bounds how many of a host's starts are in its kernel. Turns bind on a host that is short of CPU, and passes on one
// that has more cores than its kernel's locks can use.
type startGate struct {
	turns  *turns.Line
	passes *hostdir.Gate
}

// A startPass lets one start through.
type startPass struct {
	turn turns.Turn
	pass hostdir.Pass
}

func openStartGate(hostDir string, cores float64) (startGate, error) {
	line, err := kernel.MapShared[turns.Shared](filepath.Join(hostDir, "turns"))
	if err != nil {
		return startGate{}, err
	}
	passes, err := hostdir.OpenGate(hostDir)
	return startGate{turns.New(line, cores), passes}, err
}

// Leave may be called twice.
func (g startGate) Leave(p startPass) {
	g.passes.Leave(p.pass)
	g.turns.End(p.turn)
}

// passGate comes before a start takes anything, so that a queue of them holds no scratch disks. One with no image needs no pass
// if an init is ready for it, since it will then take few of the host's locks.
func (e *enclosure) passGate(spec *sandbox.Spec, init pool.InitKey) startPass {
	if len(spec.PinnedImage) > 0 {
		e.noteStartInImage(spec, init)
	}
	p := startPass{turn: e.gate.turns.Take()}
	switch {
	case len(spec.PinnedImage) > 0:
		p.pass = e.gate.passes.EnterAmong(hostdir.ImagePasses, hostdir.ImagePassTime)
	case !e.slots.HasInitFor(init):
		p.pass = e.gate.passes.Enter()
	}
	return p
}
