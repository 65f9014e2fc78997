// Package shipment holds what a worker's spool and a collector agree on.
package shipment

import (
	"context"
	"strconv"

	"google.golang.org/grpc/metadata"
)

// A segment is full at either of these, and a collector then writes it without waiting for more.
// The count keeps commits small, since they share the ledger's log with leases.
const (
	SegmentBytes   = 4 << 20
	SegmentResults = 2000
)

const bytesHeader = "ship-bytes"

// DeclareBytes puts the size of a Ship request in its header, so that a collector with no room can
// refuse the request without reading it.
func DeclareBytes(ctx context.Context, bytes int) context.Context {
	return metadata.AppendToOutgoingContext(ctx, bytesHeader, strconv.Itoa(bytes))
}

// DeclaredBytes is the inverse of DeclareBytes. A request that does not say counts as a segment.
func DeclaredBytes(header metadata.MD) int64 {
	if values := header[bytesHeader]; len(values) == 1 {
		if bytes, err := strconv.ParseUint(values[0], 10, 31); err == nil {
			return int64(bytes)
		}
	}
	return SegmentBytes
}
