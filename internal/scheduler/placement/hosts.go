package placement

import (
	"hash/crc32"
	"sync/atomic"
	"time"
)

// The workers of one host share its kernel and its CPUs, so when one is behind the rest are too. A
// host that rejoins empty would otherwise draw every offer, and every second try.
const (
	// Hosts are known by a hash, which bounds the table. A collision only shifts a little load.
	hostBuckets = 4096
	busyHostFor = 500 * time.Millisecond
)

type hosts [hostBuckets]host

type host struct{ busyUntil atomic.Pointer[time.Time] }

func (h *hosts) named(name string) *host { return &h[crc32.ChecksumIEEE([]byte(name))%hostBuckets] }

func (h *host) wasBusy(now time.Time) { h.busyUntil.Store(new(now.Add(busyHostFor))) }

func (h *host) busy(now time.Time) bool {
	until := h.busyUntil.Load()
	return until != nil && now.Before(*until)
}
