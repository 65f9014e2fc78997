package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestAWorkerPromisesNoMoreThanItsHostHas(t *testing.T) {
	for name, test := range map[string]struct {
		supplies   Supplies
		scratchMiB int64
		admitted   int
	}{
		"disk":                    {Supplies{DiskMiB: 29, Descriptors: 100, Processes: 100}, 0, 2},
		"a disk that holds none":  {Supplies{DiskMiB: 9, Descriptors: 100, Processes: 100}, 0, 0},
		"a total of the host's":   {Supplies{DiskMiB: 100, Descriptors: 100, Processes: 100, Exhausted: "files"}, 0, 0},
		"descriptors":             {Supplies{DiskMiB: 100, Descriptors: 39, Processes: 100}, 0, 3},
		"processes":               {Supplies{DiskMiB: 100, Descriptors: 100, Processes: 49}, 0, 4},
		"the operator's own word": {Supplies{DiskMiB: 9, Descriptors: 100, Processes: 100}, 50, 5},
	} {
		w := newWorker(new(Starts))
		w.cfg.Needs = func(*sandbox.Spec) Supplies { return Supplies{DiskMiB: 10, Descriptors: 10, Processes: 10} }
		w.cfg.ScratchMiB, w.Supplies = test.scratchMiB, test.supplies
		tickets := w.take(0, 10, false)
		require.Len(t, tickets, test.admitted, name)
		for _, ticket := range tickets {
			w.Started(boot, ticket, true)
			w.Release(ticket)
		}
		require.Len(t, w.take(0, 10, false), test.admitted, name)
	}
}

func TestAWorkerOffersNoSlotThatItHasNoProcessesFor(t *testing.T) {
	w := newWorker(new(Starts))
	w.cfg.Needs = func(*sandbox.Spec) Supplies { return Supplies{Processes: 10} }
	w.Supplies = Supplies{Processes: 39}
	for _, free := range []int64{3, 2, 1, 0} {
		var published nodev1.PublishRequest
		w.Report(w.Conditions, &published)
		require.Equal(t, free, published.Free.Slots)
		w.take(0, 1, false)
	}
}

func TestWorkersDoNotPromiseTheSameSupplyTwice(t *testing.T) {
	for name, needs := range map[string]Supplies{"CPU": {CPUMillis: 10}, "disk": {DiskMiB: 10}, "memory": {MemoryMiB: 10}, "processes": {Processes: 10}} {
		promises := new(Promises)
		join := func(row int, source uint64) *worker {
			w := newWorker(new(Starts))
			w.cfg.Needs = func(*sandbox.Spec) Supplies { return needs }
			w.cfg.Host.Promises, w.cfg.Host.Row = promises, row
			w.Supplies = Supplies{CPUMillis: 30, DiskMiB: 30, MemoryMiB: 30, Processes: 30}
			w.cfg.Host.DrawFrom(Sources{source, source, source, source})
			w.Report(w.Conditions, new(nodev1.PublishRequest))
			return w
		}
		one, other, apart := join(2, 1), join(0, 1), join(1, 2)
		tickets := one.take(0, 2, false)
		require.Len(t, other.take(0, 10, false), 1, name)
		require.Len(t, apart.take(0, 10, false), 3, name)
		require.Empty(t, one.take(0, 1, false), name)
		var published nodev1.PublishRequest
		other.Report(other.Conditions, &published)
		require.GreaterOrEqual(t, published.Free.Slots, int64(2), "%s: it offers the room that may come free unknown to it", name)

		one.Release(tickets[0])
		require.Len(t, other.take(0, 10, false), 1, "%s: neither a refusal nor an ended sandbox holds any", name)
		require.Equal(t, needs, other.cfg.Host.promisedByOthers(boot.Add(promisesLast)), name)
		require.Zero(t, other.cfg.Host.promisedByOthers(boot.Add(promisesLast+time.Second)), "%s: a dead worker holds none", name)
	}
}
