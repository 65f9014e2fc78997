// Package metrics exposes a node's Prometheus metrics, its health and its profiles.
//
// No label holds a sandbox, key or worker, and only a few runs are named, so the number of series does not grow with load.
// Nothing here runs unless it is asked.
package metrics

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// owners says which role a metric belongs to, by the start of its name. One binary holds every
// role's metrics, and a node shows only its own and those that have no owner.
var owners = map[string]credentials.Role{
	"swarmbox_scheduler_": credentials.Scheduler,
	"swarmbox_worker_":    credentials.Worker,
	"swarmbox_ledger_":    credentials.Ledger,
}

var (
	callSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "swarmbox_rpc_served_seconds", Help: "How long this node took to serve unary calls, from nodes or over gRPC.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 4, 8),
	}, []string{"method"})
	_ = promauto.NewCounterFunc(prometheus.CounterOpts{
		Name: "swarmbox_extra_work_total", Help: "Hedges, retries, probes, look-ups and dials that took a token from a throttle.",
	}, func() float64 { return float64(retry.Spent()) })
	callErrors = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "swarmbox_rpc_errors_total", Help: "Unary calls, from nodes or over gRPC, that this node answered with an error.",
	}, []string{"method", "code"})
	writeSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "swarmbox_durable_write_seconds", Help: "How long durable writes took.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 4, 8),
	}, []string{"target"})
	writes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "swarmbox_durable_writes_total", Help: "Durable writes, each of which may hold many records.",
	}, []string{"target"})
	writeBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "swarmbox_durable_write_bytes_total", Help: "Bytes written durably.",
	}, []string{"target"})
	writeErrors = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "swarmbox_durable_write_errors_total", Help: "Durable writes that failed.",
	}, []string{"target"})
)

func init() {
	for direction, traffic := range map[string]*rpc.Traffic{"sent": &rpc.Sent, "received": &rpc.Received} {
		expose := func(name, help string, count *atomic.Uint64) {
			options := prometheus.CounterOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{"direction": direction}}
			promauto.NewCounterFunc(options, func() float64 { return float64(count.Load()) })
		}
		expose("swarmbox_rpc_messages_total", "Messages between nodes or over gRPC, as a client and as a server.", &traffic.Messages)
		expose("swarmbox_rpc_bytes_total", "Bytes of those messages, without framing.", &traffic.Bytes)
	}
}

// ObserveCall is for rpc.Network.Observe.
func ObserveCall(method string, took time.Duration, err error) {
	method = method[strings.LastIndexByte(method, '.')+1:]
	callSeconds.WithLabelValues(method).Observe(took.Seconds())
	if err != nil {
		callErrors.WithLabelValues(method, apiv1.ErrorOf(err).Code.String()).Inc()
	}
}

// A Target is somewhere that durable writes go.
type Target string

// The targets.
const (
	// Disk is a node's own: a worker's spool and its witness's log, or a ledger replica's log.
	Disk Target = "disk"
	// Ledger is a cell's replicated log. Only the replica that proposes an entry counts it.
	Ledger Target = "ledger"
	Store  Target = "store"
)

// Wrote counts one durable write, or its failure.
func (t Target) Wrote(bytes int, began time.Time, err error) {
	failures := writeErrors.WithLabelValues(string(t)) // shown as 0 at first, so that a rise is seen
	if err != nil {
		failures.Inc()
		return
	}
	writes.WithLabelValues(string(t)).Inc()
	writeBytes.WithLabelValues(string(t)).Add(float64(bytes))
	writeSeconds.WithLabelValues(string(t)).Observe(time.Since(began).Seconds())
}

// Handler serves the metrics of a node of this role, and those of any extra collectors.
func Handler(role credentials.Role, extra ...prometheus.Collector) http.Handler {
	extras := prometheus.NewRegistry()
	extras.MustRegister(extra...)
	return promhttp.HandlerFor(prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		families, err := prometheus.Gatherers{prometheus.DefaultGatherer, extras}.Gather()
		return slices.DeleteFunc(families, func(f *dto.MetricFamily) bool { return !belongsTo(role, f.GetName()) }), err
	}), promhttp.HandlerOpts{})
}

func belongsTo(role credentials.Role, name string) bool {
	for prefix, owner := range owners {
		if strings.HasPrefix(name, prefix) {
			return role == owner
		}
	}
	return true
}
