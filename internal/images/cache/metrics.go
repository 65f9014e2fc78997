package cache

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	fetchedBytesMetric = promauto.NewCounter(prometheus.CounterOpts{
		Name: "swarmbox_image_fetched_bytes_total", Help: "Bytes of images that a worker has received from other workers or collectors, as sent.",
	})
	mountsMetric = promauto.NewCounter(prometheus.CounterOpts{Name: "swarmbox_image_mounts_total", Help: "Images that a worker has mounted."})
	missesMetric = promauto.NewCounter(prometheus.CounterOpts{Name: "swarmbox_image_misses_total", Help: "Reads of images that have waited for a fetch."})
)
