package nodev1

import "iter"

const (
	// maxListedEntries bounds what one listing looks through.
	maxListedEntries = 10_000
	// idBytes is about what a loss adds to a page.
	idBytes = 32
)

// OriginOf returns the origin that takes any era of a cell's life. It is zero only if that is.
func OriginOf(life uint64) uint64 { return uint64(uint32(life)) | min(life, 1) }

// OriginIn returns the origin of one era of a life.
func OriginIn(life uint64, era uint32) uint64 { return uint64(era)<<32 | OriginOf(life) }

// SplitOrigin returns OriginOf an origin's life, and its era.
func SplitOrigin(origin uint64) (anyEra uint64, era uint32) {
	return uint64(uint32(origin)), uint32(origin >> 32)
}

// Bytes is about how much an extent's results take once they are decoded.
func (e *Extent) Bytes() int64 { return int64(max(e.GetLength(), e.GetSize())) }

// Bytes is about how much an entry adds to a page.
func (e *FeedEntry) Bytes() int64 {
	return e.Results.Bytes() + idBytes*int64(len(e.Lost)+len(e.ResultLost))
}

// Fill adds the entries that req asks for, out of all its run's through resp.Position, which it
// moves back if they do not all fit.
func (resp *FeedResponse) Fill(req *FeedRequest, entries iter.Seq[*FeedEntry]) {
	var bytes int64
	seen, last := 0, req.After
	for entry := range entries {
		wanted := entry.Position > req.After && (req.Parts <= 1 || part(entry.Position, req.Parts) == req.Part)
		if wanted {
			bytes += entry.Bytes()
		}
		seen++
		if seen > maxListedEntries || wanted && len(resp.Entries) > 0 && bytes > int64(req.MaxBytes) {
			resp.Position, resp.More = last, true
			return
		}
		last = max(last, entry.Position)
		if wanted {
			resp.Entries = append(resp.Entries, entry)
		}
	}
}

// part scatters positions, since one run's often come at a regular stride.
func part(position uint64, parts uint32) uint32 {
	return uint32((position*0x9e3779b97f4a7c15)>>32) % parts
}
