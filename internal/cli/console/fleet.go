package console

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Cells shows each cell's health and totals.
func (c Console) Cells(cells []*apiv1.Fleet_Cell) {
	table(c, cells, "CELL HEALTH WORKERS FREE-SLOTS RUNNING EXITED LOST BACKLOG", func(cell *apiv1.Fleet_Cell) []any {
		if !cell.Reachable {
			return []any{cell.Cell, health(cell), "?", "?", "?", "?", "?", "?"}
		}
		n := cell.Counts
		return []any{
			cell.Cell, health(cell), cell.Workers, outOf(cell.Free.GetSlots(), cell.Capacity.GetSlots()),
			n.GetRunning(), n.GetExited(), n.GetLost(), cell.Backlog,
		}
	})
	for _, cell := range cells {
		if cell.WhyUnreachable != "" && !c.JSON {
			fmt.Fprintf(c.Out, "cell %d: %s\n", cell.Cell, cell.WhyUnreachable)
		} else if cell.KeyTrouble != "" && !c.JSON {
			fmt.Fprintf(c.Out, "cell %d may take no new keys: %s\n", cell.Cell, cell.KeyTrouble)
		}
		if lacksWorkersToDrain(cell) && !c.JSON {
			fmt.Fprintf(c.Out, "cell %d may still have results on these workers' disks, so start them again: %s\n", cell.Cell, strings.Join(cell.MissingWorkers, ", "))
		}
		if cell.ZoneRisk != "" && !c.JSON {
			fmt.Fprintf(c.Out, "cell %d would not outlast the loss of a zone: %s\n", cell.Cell, cell.ZoneRisk)
		}
	}
}

func lacksWorkersToDrain(cell *apiv1.Fleet_Cell) bool {
	return cell.Retiring && len(cell.MissingWorkers) > 0
}

func health(cell *apiv1.Fleet_Cell) string {
	switch {
	case !cell.Reachable:
		return "unreachable"
	case cell.Drained:
		return "drained"
	case lacksWorkersToDrain(cell):
		return "workers missing"
	case cell.Workers == 0:
		return "no workers"
	case len(cell.Collectors) == 0:
		return "no collector"
	case !cell.FastPath:
		return "witnesses catching up"
	case cell.KeyTrouble != "":
		return "witnesses cannot write"
	case cell.Retiring:
		return "draining"
	}
	return "ok"
}

// Nodes shows every node that a scheduler knows of.
func (c Console) Nodes(fleet *apiv1.Fleet) {
	if c.JSON {
		c.json(fleet)
		return
	}
	table(c, fleet.Cells, "CELL LEDGERS LEADER COLLECTORS", func(cell *apiv1.Fleet_Cell) []any {
		return []any{cell.Cell, strings.Join(cell.Ledgers, ","), cell.Leader, strings.Join(cell.Collectors, ",")}
	})
	fmt.Fprintln(c.Out)
	workers := slices.SortedFunc(slices.Values(fleet.Workers), func(a, b *apiv1.Fleet_Worker) int {
		return cmp.Or(len(a.Name)-len(b.Name), strings.Compare(a.Name, b.Name)) // worker-9 before worker-10
	})
	table(c, workers, "WORKER CELL ADDRESS FREE-SLOTS FREE-CPU-MILLIS FREE-MIB SHORT-OF RUNTIME WITNESS ROOTS ZONE", func(w *apiv1.Fleet_Worker) []any {
		witness, shortOf := "", ""
		if w.ShortOf != nil {
			shortOf = w.ShortOf.String()
		}
		if w.Witness {
			witness = "yes"
		}
		return []any{
			w.Name, w.Cell, w.Address,
			outOf(w.Free.GetSlots(), w.Capacity.GetSlots()),
			outOf(w.Free.GetCpuMillis(), w.Capacity.GetCpuMillis()),
			outOf(w.Free.GetMemoryMib(), w.Capacity.GetMemoryMib()),
			shortOf, w.Runtime, witness, strings.Join(w.Roots, ","), w.Zone,
		}
	})
}

func outOf(part, whole int64) string { return fmt.Sprintf("%d/%d", part, whole) }
