package admission

import (
	"testing"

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
			w.Started(boot, ticket)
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
