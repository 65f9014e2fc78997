// Package shipment holds what a worker's spool and a collector agree on.
package shipment

// A segment is full at either of these, and a collector then writes it without waiting for more.
// The count keeps commits small, since they share the ledger's log with leases.
const (
	SegmentBytes   = 4 << 20
	SegmentResults = 2000
)
