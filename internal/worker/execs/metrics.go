package execs

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

var (
	commandsMetric = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "swarmbox_worker_commands_total", Help: "Commands that have ended, by their exit's reason, or as unscorable or no_exit.",
	}, []string{"outcome"})
	commandSecondsMetric = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "swarmbox_worker_command_seconds", Help: "Time from a command's start to its end.",
		Buckets: prometheus.ExponentialBuckets(0.002, 4, 10),
	})
)

func init() { commandsMetric.WithLabelValues(apiv1.Reason_completed.String()) }

// countCommand takes no exit for a command whose sandbox was lost, or whose caller had no key and hung up.
func countCommand(exit *apiv1.ExecEvent_Exit, took time.Duration) {
	outcome := exit.GetReason().String()
	if exit == nil {
		outcome = "no_exit"
	} else if exit.Unscorable != "" {
		outcome = "unscorable"
	}
	commandsMetric.WithLabelValues(outcome).Inc()
	commandSecondsMetric.Observe(took.Seconds())
}
