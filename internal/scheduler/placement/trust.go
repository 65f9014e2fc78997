package placement

import (
	"hash/crc32"
	"time"
)

// A worker that is slow, silent or behind loses the scheduler's trust, and so does its host, whose
// other workers share its kernel and its CPUs. A prompt reply brings trust back at once, and so does
// time. Until then the worker is only a last resort.
const (
	forgiveAfter = 750 * time.Millisecond
	// Hosts are known by a hash, which bounds the table. A collision only shifts a little load.
	hostBuckets = 4096
)

// A record is when a worker or a host last let the scheduler down.
type record struct{ slowAt time.Time }

// trust grows from nearly 0 to 1.
func (r *record) trust(now time.Time) float64 {
	if r.slowAt.IsZero() {
		return 1
	}
	forgiven := min(1, float64(max(now.Sub(r.slowAt), time.Millisecond))/float64(forgiveAfter))
	return forgiven * forgiven
}

func (w *worker) trust(now time.Time) float64 {
	if w.link == nil {
		return w.host.trust(now)
	}
	return w.host.trust(now) * w.link.trust(now)
}

type hosts [hostBuckets]record

func (h *hosts) named(name string) *record { return &h[crc32.ChecksumIEEE([]byte(name))%hostBuckets] }
