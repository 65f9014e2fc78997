package collector

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// maxSalvageReads finds one bad sector among a full extent's records, and bounds the cost of an object that fails everywhere.
// A reader asks again for what is left, which narrows that further.
const maxSalvageReads = 64

// A span is some adjacent records of an extent, from the first up to the end.
type span struct{ first, end int }

func (s span) halves() []span {
	middle := (s.first + s.end) / 2
	return []span{{s.first, middle}, {middle, s.end}}
}

// salvage reads what it can of an extent that has just failed, by halving the parts that fail. So a bad sector keeps only its own
// records waiting. It returns nil if it has read none.
func (c *collector) salvage(ctx context.Context, whole extentKey, lengths []uint32) *nodev1.ReadResponse {
	starts := startsOf(whole, lengths)
	if len(starts) <= 2 {
		return nil
	}
	resp := &nodev1.ReadResponse{Data: make([]byte, whole.length)}
	read := make([]bool, len(lengths))
	spans := span{0, len(lengths)}.halves()
	for left := maxSalvageReads; len(spans) > 0 && left > 0; {
		tried := spans[:min(len(spans), left)]
		var group errgroup.Group
		group.SetLimit(maxReadsOfObject)
		for _, s := range tried {
			group.Go(func() error {
				part := extentKey{whole.name, whole.offset + starts[s.first], starts[s.end] - starts[s.first]}
				// A read that hangs may yet write to its buffer, so that cannot be the answer's.
				data, err := c.getInTime(ctx, part, make([]byte, part.length))
				if err == nil && len(data) == int(part.length) {
					copy(resp.Data[starts[s.first]:], data)
					for i := s.first; i < s.end; i++ {
						read[i] = true
					}
				}
				return nil
			})
		}
		_ = group.Wait() // no read returns an error
		spans, left = nil, left-len(tried)
		for _, s := range tried {
			if !read[s.first] && s.end-s.first > 1 {
				spans = append(spans, s.halves()...)
			}
		}
	}
	if !slices.Contains(read, true) {
		return nil
	}
	for i := range read {
		if !read[i] {
			resp.Unreadable = append(resp.Unreadable, uint32(i))
		}
	}
	return resp
}

// startsOf returns where in an extent each record starts, and where the last ends. It returns nil if the lengths do not divide
// the extent, as for an index's.
func startsOf(whole extentKey, lengths []uint32) []uint32 {
	starts, total := []uint32{0}, uint64(0)
	for _, length := range lengths {
		total += uint64(length)
		starts = append(starts, uint32(total))
	}
	if total != uint64(whole.length) || slices.Contains(lengths, 0) {
		return nil
	}
	return starts
}
