// Package counters reads nodes' metrics at the two ends of a stretch of time, and sums by role how
// fast they counted. These figures are the nodes' own word, unlike those of package usage.
package counters

import (
	"context"
	"fmt"
	"net/http"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"
)

const (
	// maxReadsAtOnce keeps the reading of thousands of nodes from disturbing the run.
	maxReadsAtOnce = 4
	readTimeout    = 5 * time.Second
)

// counted names the counters that are read, as Role.PerS has them.
var counted = map[string]struct{ family, label string }{
	"messages_sent":   {"swarmbox_rpc_messages_total", "sent"},
	"bytes_sent":      {"swarmbox_rpc_bytes_total", "sent"},
	"extra_work":      {"swarmbox_extra_work_total", ""},
	"raft_bytes_sent": {"swarmbox_ledger_peer_sent_bytes_total", ""},
	"disk_writes":     {"swarmbox_durable_writes_total", "disk"},
	"ledger_writes":   {"swarmbox_durable_writes_total", "ledger"},
	"store_writes":    {"swarmbox_durable_writes_total", "store"},
}

// A Node serves its metrics at Address.
type Node struct{ Role, Address string }

// Role is what the nodes of one role counted. A counter that none of them has is left out.
type Role struct {
	PerS map[string]float64 `json:"per_s"`
	// BusiestPerS is the highest rate of any one node.
	BusiestPerS map[string]float64 `json:"busiest_per_s"`
	// MostOpenFiles is the most that one node had at either end. Each connection is one.
	MostOpenFiles float64 `json:"most_open_files"`
	// Unread counts the nodes that are left out, because they did not answer or were restarted.
	Unread int `json:"unread"`
}

type reading struct {
	at                  time.Time
	startedS, openFiles float64
	counts              map[string]float64
}

// Measure returns once it has read every node at both times, or when ctx ends.
func Measure(ctx context.Context, nodes []Node, from, until time.Time) map[string]*Role {
	before := readAll(ctx, nodes, from)
	after := readAll(ctx, nodes, until)
	roles := map[string]*Role{}
	for i, n := range nodes {
		if roles[n.Role] == nil {
			roles[n.Role] = &Role{PerS: map[string]float64{}, BusiestPerS: map[string]float64{}}
		}
		roles[n.Role].add(before[i], after[i])
	}
	return roles
}

func (r *Role) add(before, after *reading) {
	if before == nil || after == nil || before.startedS != after.startedS {
		r.Unread++
		return
	}
	r.MostOpenFiles = max(r.MostOpenFiles, before.openFiles, after.openFiles)
	for name, count := range after.counts {
		if count > 0 {
			perS := (count - before.counts[name]) / after.at.Sub(before.at).Seconds()
			r.PerS[name], r.BusiestPerS[name] = r.PerS[name]+perS, max(r.BusiestPerS[name], perS)
		}
	}
}

func readAll(ctx context.Context, nodes []Node, at time.Time) []*reading {
	select {
	case <-ctx.Done():
	case <-time.After(time.Until(at)):
	}
	readings := make([]*reading, len(nodes))
	var reads errgroup.Group
	reads.SetLimit(maxReadsAtOnce)
	for i, n := range nodes {
		reads.Go(func() (err error) {
			readings[i], err = read(ctx, n.Address)
			return err
		})
	}
	_ = reads.Wait() // a node with no reading is counted as unread
	return readings
}

func read(ctx context.Context, address string) (*reading, error) {
	page, err := Read(ctx, address)
	if err != nil {
		return nil, err
	}
	r := &reading{at: time.Now(), counts: map[string]float64{}}
	r.startedS, r.openFiles = page.Sum("process_start_time_seconds", ""), page.Sum("process_open_fds", "")
	for name, counter := range counted {
		r.counts[name] = page.Sum(counter.family, counter.label)
	}
	return r, nil
}

// A Page is one node's metrics, by name.
type Page map[string]*dto.MetricFamily

// Read returns a node's metrics as they are now.
func Read(ctx context.Context, address string) (Page, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	req.Close = true
	req.Header.Set("Accept-Encoding", "identity") // a compressor would cost the node a megabyte
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", address, resp.Status)
	}
	parser := expfmt.NewTextParser(model.LegacyValidation)
	return parser.TextToMetricFamilies(resp.Body)
}

// Sum adds up the series whose first label has this value, or all of them if it is empty.
func (p Page) Sum(name, label string) (total float64) {
	for _, series := range p[name].GetMetric() {
		if label == "" || len(series.Label) > 0 && series.Label[0].GetValue() == label {
			total += series.GetCounter().GetValue() + series.GetGauge().GetValue()
		}
	}
	return total
}
