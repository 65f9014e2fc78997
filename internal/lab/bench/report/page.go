package report

import (
	"bytes"
	_ "embed"
	"errors"
	"fmt"
	"html/template"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/swarmbox/swarmbox/internal/lab/bench/plot"
	"github.com/swarmbox/swarmbox/internal/lab/bench/usage"
	"github.com/swarmbox/swarmbox/internal/lab/history/check"
)

// slowestPlottedMs is where "never" is drawn, so that it does not flatten everything else.
const slowestPlottedMs = 100_000

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Funcs(template.FuncMap{
	"svg": func(c plot.Chart) template.HTML { return template.HTML(c.SVG()) }, // SVG escapes its text
}).Parse(pageText))

// Save writes the report as JSON to path, and as a page beside it, whose path it returns.
func (r *Report) Save(path string) (pagePath string, err error) {
	var html bytes.Buffer
	if err := page.Execute(&html, r); err != nil {
		return "", err
	}
	pagePath = strings.TrimSuffix(path, ".json") + ".html"
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	return pagePath, errors.Join(WriteJSON(path, r), os.WriteFile(pagePath, html.Bytes(), 0o644))
}

// SavePlots writes each plot to an SVG file of its own, whose path begins with prefix.
func (r *Report) SavePlots(prefix string) (err error) {
	for _, chart := range r.Charts() {
		name, _, _ := strings.Cut(strings.ToLower(chart.Title), " ")
		err = errors.Join(err, os.WriteFile(prefix+"-"+name+".svg", []byte(chart.SVG()), 0o644))
	}
	return err
}

// Charts plots the run. The first word of each title is different.
func (r *Report) Charts() []plot.Chart {
	type second = check.Second
	line := func(name string, value func(second) float64) plot.Line {
		l := plot.Line{Name: name}
		for _, s := range r.Seconds {
			l.Values = append(l.Values, value(s))
		}
		return l
	}
	count := func(name string, value func(second) int64) plot.Line {
		return line(name, func(s second) float64 { return float64(value(s)) })
	}
	latency := func(name string, ms func(second) float64) plot.Line {
		return line(name, func(s second) float64 { return min(ms(s), slowestPlottedMs) })
	}
	offered := count("offered", func(s second) int64 { return s.Offered })
	offered.Dashed = true
	charts := []plot.Chart{
		{Title: "Starts per second", Lines: []plot.Line{
			count("started", func(s second) int64 { return s.Started }), offered,
			count("refused", func(s second) int64 { return s.Refused }),
		}},
		{Title: "Live sandboxes", Lines: []plot.Line{count("live", func(s second) int64 { return s.Live })}},
		{Title: "Latency in ms, p99 of each second", Log: true, Lines: []plot.Line{
			latency("to accepted", func(s second) float64 { return s.AcceptP99Ms }),
			latency("to running", func(s second) float64 { return s.RunningP99Ms }),
			latency("to refused", func(s second) float64 { return s.RefuseP99Ms }),
			latency("exit to read", func(s second) float64 { return s.ResultP99Ms }),
		}},
		{Title: "Results per second", Lines: []plot.Line{
			count("read", func(s second) int64 { return s.Read }), count("sandboxes ended", func(s second) int64 { return s.Ended }),
		}},
		{Title: "Backlog of results", Lines: []plot.Line{count("exited, not yet read", func(s second) int64 { return s.Backlog })}},
	}
	charts = append(append(charts, r.coresChart()), r.minuteCharts()...)
	for i := range charts {
		charts[i].Spans = r.spans()
	}
	return charts
}

func (r *Report) coresChart() plot.Chart {
	chart := plot.Chart{Title: "Cores by role"}
	for _, name := range slices.Sorted(maps.Keys(r.Cores)) {
		chart.Lines = append(chart.Lines, plot.Line{Name: name, Values: r.Cores[name], Dashed: name == usage.Everything})
	}
	return chart
}

// spans draws as one the shares of a fault that many machines did at once.
func (r *Report) spans() (spans []plot.Span) {
	var whole []Fault
	for _, f := range r.Faults {
		if i := slices.IndexFunc(whole, func(w Fault) bool { return w.Do == f.Do && math.Abs(w.FromS-f.FromS) < 0.1 }); i >= 0 && len(r.Machines) > 1 {
			whole[i].Victims += f.Victims
		} else {
			whole = append(whole, f)
		}
	}
	for _, f := range whole {
		span := plot.Span{Label: f.Do + " " + f.Nodes[0], FromS: f.FromS, ToS: float64(len(r.Seconds))}
		if f.Victims > 1 {
			span.Label += fmt.Sprintf(" +%d", f.Victims-1)
		}
		if f.UntilS != nil {
			span.ToS = *f.UntilS
		}
		spans = append(spans, span)
	}
	return spans
}
