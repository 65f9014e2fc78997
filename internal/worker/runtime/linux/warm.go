package linux

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func (r *linuxRuntime) CanRestore() bool { return !r.lean }

func (r *linuxRuntime) RootDirs(root string) map[string]string {
	return r.roots[root].Writable.Overlays()
}

// coldImports are those that a job with no template makes before its program. A warm job is not charged for them, so neither is it:
// its timeout begins after them (see follow_imports in helper/src/program.c), their CPU is not counted, and its memory limit rises by theirs.
type coldImports struct {
	library runtime.Library
	areOver atomic.Bool
	cpu     time.Duration // set before areOver
}

func newColdImports(library runtime.Library) *coldImports {
	if library.File == nil || library.IsTemplate {
		return nil
	}
	return &coldImports{library: library}
}

// cpuOfProgram takes all that a live sandbox has used.
func (i *coldImports) cpuOfProgram(used time.Duration) time.Duration {
	switch {
	case i == nil:
		return max(used, 0)
	case i.areOver.Load():
		return max(used-i.cpu, 0)
	}
	return 0
}

func (i *coldImports) discount(usage *apiv1.Usage) {
	if i != nil {
		usage.CpuS = max(usage.CpuS-i.cpu.Seconds(), 0)
	}
}

// endImports takes a frameImported, and lets the job go on.
func (p *process) endImports(f wire.Frame) {
	defer f.File.Close()
	if p.imports.areOver.Load() {
		return
	}
	p.imports.cpu = time.Duration(f.Value>>1) * time.Microsecond
	p.imports.areOver.Store(true)
	if c := p.slot.Cgroups; f.Value&1 == 1 && c != nil {
		takenMiB := c.Memory().AnonymousBytes()>>20 + 1
		if err := p.slot.RaiseMemoryLimit(p.imports.library.HoldMemory(takenMiB) << 20); err != nil {
			p.lose(fmt.Errorf("it could not be given memory for its preload: %w", err))
		}
	}
	_, _ = f.File.Write([]byte{0}) // it may have been killed, or have no socket
}
