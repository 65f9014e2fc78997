package warm

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var jobsMetric = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "swarmbox_worker_preloads_total", Help: "Sandboxes with preload that exited, by whether they started warm or cold.",
}, []string{"start"})

var warmJobsMetric, coldJobsMetric = jobsMetric.WithLabelValues("warm"), jobsMetric.WithLabelValues("cold")
