package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/swarmbox/swarmbox/internal/lab/bench/report"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
)

const (
	faultsSource = "faults"
	// Only a log can have this fault: a machine stops with all that is on it.
	freeze = "freeze"
	// A logged fault stands for one of the workload's if it began within this long of it.
	matchWithinS = 15
)

// onWholeMachine is what some of a workload's faults become when they hit a whole machine.
var onWholeMachine = map[string]string{workload.Partition: workload.Split, workload.Pause: freeze, workload.WipeDisk: workload.Destroy}

// A LoggedFault was injected from outside. Its times are seconds since 1970, as in history.Fault.
type LoggedFault struct {
	Do     string  `json:"do"`
	Amount float64 `json:"amount"`
	// It hit every node on Hosts, or only those of Role, and also Nodes.
	Hosts []string `json:"hosts"`
	Role  string   `json:"role"`
	Nodes []string `json:"nodes"`

	From    float64 `json:"from"`
	InForce float64 `json:"in_force"`
	Undoing float64 `json:"undoing"`
	Until   float64 `json:"until"`
}

// AddFaultLog adds a log of faults, one JSON object after another, to shard 0's history. It
// replaces any that was added before. It returns them as notes, with the workload's that the log lacks.
func AddFaultLog(historyDir string, log io.Reader) (notes report.Notes, err error) {
	var c census
	if err := report.ReadJSON(filepath.Join(historyDir, censusFile), &c); err != nil {
		return notes, fmt.Errorf("this must be the history of load shard 0: %w", err)
	}
	decoder := json.NewDecoder(log)
	decoder.DisallowUnknownFields()
	for {
		var logged LoggedFault
		if err := decoder.Decode(&logged); err == io.EOF {
			break
		} else if err != nil {
			return notes, fmt.Errorf("fault %d: %w", len(notes.Faults)+1, err)
		}
		fault, err := c.resolve(logged)
		if err != nil {
			return notes, fmt.Errorf("fault %d: %w", len(notes.Faults)+1, err)
		}
		notes.Faults = append(notes.Faults, fault)
	}
	notes.NotInjected = c.missingFrom(notes.Faults)

	earlier, _ := filepath.Glob(filepath.Join(historyDir, faultsSource+"-*"))
	for _, path := range earlier {
		if err := os.Remove(path); err != nil {
			return notes, err
		}
	}
	writer, err := history.NewWriter(historyDir, faultsSource)
	if err != nil {
		return notes, err
	}
	for _, fault := range notes.Faults {
		writer.Add(&fault)
	}
	return notes, errors.Join(writer.Close(), notes.Save(historyDir, writer.Name()))
}

func (c *census) resolve(l LoggedFault) (history.Fault, error) {
	at := func(seconds float64) history.Time { return history.Time(seconds * 1e9) }
	f := history.Fault{
		Do: l.Do, Amount: l.Amount,
		From: at(l.From), InForce: at(cmp.Or(l.InForce, l.From)), Undoing: at(cmp.Or(l.Undoing, l.Until)), Until: at(l.Until),
	}
	switch {
	case l.Do != freeze && !workload.IsFault(l.Do):
		return f, fmt.Errorf("there is no fault called %q", l.Do)
	case f.From < c.Setting.Start || f.InForce < f.From || f.Undoing != 0 && (f.Undoing < f.InForce || f.Until < f.Undoing):
		return f, errors.New("its times must be in the order: the load's start, from, in_force, undoing, until")
	}
	found := map[string]bool{}
	for _, node := range c.Nodes {
		onHost := slices.Contains(l.Hosts, node.Host) && (l.Role == "" || hasRole(node, l.Role))
		if onHost || slices.Contains(l.Nodes, node.Name) {
			f.Nodes = append(f.Nodes, node.Name)
			found[node.Name], found[node.Host] = true, true
		}
	}
	for _, name := range slices.Concat(l.Hosts, l.Nodes) {
		if !found[name] {
			return f, fmt.Errorf("%q matches no node in %s", name, censusFile)
		}
	}
	if len(f.Nodes) == 0 {
		return f, errors.New("it names no hosts and no nodes")
	}
	return f, nil
}

func hasRole(node history.Node, role string) bool {
	return role == node.Role || role == workload.All || role == workload.State && node.Role == history.Ledger
}

// missingFrom lists the workload's faults that none of done stands for.
func (c *census) missingFrom(done []history.Fault) (missing []string) {
	unused := slices.Clone(done)
	for _, want := range c.Setting.Workload.Faults {
		i := slices.IndexFunc(unused, func(f history.Fault) bool {
			alike := f.Do == want.Do || f.Do == onWholeMachine[want.Do]
			return alike && math.Abs(f.From.Sub(c.Setting.Start).Seconds()-float64(want.AtS)) <= matchWithinS &&
				slices.ContainsFunc(c.Nodes, func(n history.Node) bool { return hasRole(n, want.Role) && slices.Contains(f.Nodes, n.Name) })
		})
		if i < 0 {
			missing = append(missing, want.String()+": it is not in the fault log")
		} else {
			unused = slices.Delete(unused, i, i+1)
		}
	}
	return missing
}
