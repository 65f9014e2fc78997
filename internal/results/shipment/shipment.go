// Package shipment holds what a worker's spool and a collector agree on.
package shipment

import (
	"time"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A segment is full at either of these, and a collector then writes it without waiting for more.
// The count keeps commits small, since they share the ledger's log with leases.
const (
	SegmentBytes   = 4 << 20
	SegmentResults = 2000
)

// LoneEvery is how often a spool or a collector writes while results come one at a time. Waiting longer
// would bring no company, since the next job may be waiting for this one's result.
const LoneEvery = 20 * time.Millisecond

// AheadBytes bounds the shipments of a request that is sent ahead.
const AheadBytes = 256 << 10

// ExitBytes bounds the exits of one request, which go to the ledger with their labels. A segment is full at that too.
const ExitBytes = 1 << 20

// Fit returns how many of the shipments one request may have.
func Fit(shipments []*nodev1.Shipment) int {
	bytes := 0
	for i, sh := range shipments {
		bytes += sh.Exit.SizeVT()
		if i == SegmentResults || bytes > ExitBytes {
			return i
		}
	}
	return len(shipments)
}

// FitBytes returns how many of the shipments come to at most so many bytes. The first always fits.
func FitBytes(shipments []*nodev1.Shipment, most int) int {
	bytes := 0
	for i, sh := range shipments {
		bytes += sh.SizeVT()
		if i > 0 && bytes > most {
			return i
		}
	}
	return len(shipments)
}
