package worker

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	refusalsMetric = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "swarmbox_worker_refusals_total", Help: "Offers refused, by one of a fixed few causes.",
	}, []string{"because"})
	startSecondsMetric = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "swarmbox_worker_start_seconds", Help: "Time from accepted to running.",
		Buckets: prometheus.ExponentialBuckets(0.001, 3, 8),
	})
	exitsMetric = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "swarmbox_worker_exits_total", Help: "Sandboxes that exited.",
	}, []string{"reason"})
	fencesMetric = promauto.NewCounter(prometheus.CounterOpts{
		Name: "swarmbox_worker_fences_total", Help: "Times that it lost its lease, and so its sandboxes.",
	})
	extensionsMetric = promauto.NewCounter(prometheus.CounterOpts{
		Name: "swarmbox_worker_lease_extensions_total", Help: "Times that its lease was extended, because its ledger was seconds late with a commit.",
	})
	usedSlotsMetric = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "swarmbox_worker_used_slots", Help: "Slots in use, as of its last publish.",
	})
	spoolBytesMetric = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "swarmbox_worker_spool_bytes", Help: "Results waiting to be shipped, as of its last publish.",
	})
)
