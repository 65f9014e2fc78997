package report

import (
	"maps"
	"slices"

	"github.com/swarmbox/swarmbox/internal/lab/bench/plot"
	"github.com/swarmbox/swarmbox/internal/lab/bench/usage"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/lab/history/check"
)

// A run of fewer minutes than this is plotted only by the second.
const minPlottedMinutes = 3

// addSizes adds the most that each role took on one machine, in each minute.
func (r *Report) addSizes(samples []usage.Sample) {
	most := map[string][]usage.Size{}
	for _, sample := range samples {
		minute := min(max(int(r.secondsTo(sample)/60), 0), len(r.Minutes)-1)
		for name, size := range sample.Sizes {
			if most[name] == nil {
				most[name] = make([]usage.Size, len(r.Minutes))
			}
			most[name][minute] = most[name][minute].Max(size)
		}
	}
	for name, minutes := range most {
		for i, others := range r.Sizes[name] {
			minutes[i] = usage.Size{Memory: minutes[i].Memory.Plus(others.Memory), Disk: minutes[i].Disk.Plus(others.Disk)}
		}
		r.Sizes[name] = minutes
	}
}

// minuteCharts show whether a long run levels off.
func (r *Report) minuteCharts() []plot.Chart {
	if len(r.Minutes) < minPlottedMinutes {
		return nil
	}
	latency := func(name string, ms func(check.Percentiles) float64) plot.Line {
		line := plot.Line{Name: name}
		for _, minute := range r.Minutes {
			line.Values = append(line.Values, min(ms(minute), slowestPlottedMs))
		}
		return line
	}
	roles := slices.Sorted(maps.Keys(r.Sizes))
	disk := func(s usage.Size) float64 { return s.Disk.LargestMiB }
	return []plot.Chart{
		{Title: "P99 of each minute, in ms", Log: true, ByMinute: true, Lines: []plot.Line{
			latency("to accepted", func(p check.Percentiles) float64 { return p.AcceptP99Ms }),
			latency("to running", func(p check.Percentiles) float64 { return p.RunningP99Ms }),
			latency("exit to read", func(p check.Percentiles) float64 { return p.ResultP99Ms }),
		}},
		r.sizeChart("Memory in MiB, of each role's largest process", roles, func(s usage.Size) float64 { return s.Memory.LargestMiB }),
		r.sizeChart("Total memory in MiB, by role", roles, func(s usage.Size) float64 { return s.Memory.TotalMiB }),
		r.sizeChart("Disk in MiB, of each role's largest node", []string{history.Ledger, history.Worker}, disk),
		r.sizeChart("Store in MiB", []string{history.Store}, disk),
	}
}

// sizeChart is not logarithmic, which would hide a slow leak.
func (r *Report) sizeChart(title string, roles []string, mib func(usage.Size) float64) plot.Chart {
	chart := plot.Chart{Title: title, ByMinute: true}
	for _, name := range roles {
		line := plot.Line{Name: name}
		for _, size := range r.Sizes[name] {
			line.Values = append(line.Values, mib(size))
		}
		if slices.ContainsFunc(line.Values, func(mib float64) bool { return mib > 0 }) {
			chart.Lines = append(chart.Lines, line)
		}
	}
	return chart
}
