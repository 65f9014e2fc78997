package worker

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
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
	noticeLossesMetric = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "swarmbox_worker_notice_losses_total", Help: "Sandboxes that were given up because the worker had notice, by whether they were saved.",
	}, []string{"outcome"})
	evictionsMetric = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "swarmbox_worker_evictions_total", Help: "Sandboxes that were evicted, by what their host was short of.",
	}, []string{"supply"})
	shortOfMetric = promauto.NewGaugeVec(prometheus.GaugeOpts{
		Name: "swarmbox_worker_short_of", Help: "1 for what it is refusing creates for want of, as of its last publish.",
	}, []string{"supply"})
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

func init() {
	for _, supply := range []apiv1.Supply{apiv1.Supply_memory, apiv1.Supply_disk} {
		evictionsMetric.WithLabelValues(supply.String())
	}
	for outcome := apiv1.Notice_saved; outcome <= apiv1.Notice_failed; outcome++ {
		noticeLossesMetric.WithLabelValues(outcome.String())
	}
}

// shownShortage is one more than what showShortage was last given, which saves each publish a look-up for every supply.
var shownShortage atomic.Int32

func showShortage(shortOf apiv1.Supply) {
	if shownShortage.Swap(int32(shortOf)+1) == int32(shortOf)+1 {
		return
	}
	for number, name := range apiv1.Supply_name {
		switch apiv1.Supply(number) {
		case apiv1.Supply_supply_unspecified:
		case shortOf:
			shortOfMetric.WithLabelValues(name).Set(1)
		default:
			shortOfMetric.WithLabelValues(name).Set(0)
		}
	}
}
