package build

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	buildSecondsMetric = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "swarmbox_scheduler_build_seconds", Help: "Time from a build's first call until it was built, failed by its own fault, or was interrupted.",
		Buckets: prometheus.ExponentialBuckets(0.1, 4, 8),
	}, []string{"outcome"})
	stepsMetric = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "swarmbox_scheduler_build_steps_total", Help: "Instructions that builds have reached, by whether the cache had them.",
	}, []string{"cached"})
)

func init() {
	buildSecondsMetric.WithLabelValues("built")
	stepsMetric.WithLabelValues("false")
}

func (b *builder) count(outcome string) {
	buildSecondsMetric.WithLabelValues(outcome).Observe(time.Since(b.began).Seconds())
}
