package feed

import (
	"slices"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A shard passes over the results that the store fails to give. Each stretch of them becomes a gap: another shard of the cursor,
// which later pages read. So a reader that only saves its cursor gets each of them once, whenever the store gives it.

const (
	// maxGaps keeps a cursor under 4 KB. A feed that has so many waits at the next result that fails.
	maxGaps = 256
	// maxGapsTried bounds the gaps that one page reads in vain. It draws them at random.
	maxGapsTried = 32
	// maxUnreadable ends a page's search for a result that can be read. So many failures are an outage of the store.
	maxUnreadable = 1 << 16
)

func (l shard) isGap() bool    { return l.through != 0 }
func (l shard) isFilled() bool { return l.isGap() && l.position >= l.through }

// owed cuts a listing down to what a gap is owed.
func (l shard) owed(listing *nodev1.FeedResponse) *nodev1.FeedResponse {
	owed := &nodev1.FeedResponse{Position: min(listing.Position, l.through), More: listing.More && listing.Position < l.through, Damaged: listing.Damaged}
	for _, entry := range listing.Entries {
		before := positionBefore(entry)
		switch after, through := max(before, l.owedAfter), min(entry.Position, l.through); {
		case after >= through:
		case after == before && through == entry.Position:
			owed.Entries = append(owed.Entries, entry)
		default:
			owed.Entries = append(owed.Entries, &nodev1.FeedEntry{Position: through, Results: partOf(entry.Results, after-before, through-before)})
		}
	}
	return owed
}

// partOf returns the extent of another's records, from the first up to the end.
func partOf(e *nodev1.Extent, first, end uint64) *nodev1.Extent {
	part := &nodev1.Extent{
		Segment: e.Segment, Collector: e.Collector, Offset: e.Offset, Size: e.Size,
		Incarnations: e.Incarnations[first:end], Seqs: e.Seqs[first:end], Lengths: e.Lengths[first:end],
	}
	for _, length := range e.Lengths[:first] {
		part.Offset += length
	}
	for _, length := range part.Lengths {
		part.Length += length
	}
	return part
}

// passOver makes gaps of an entry's unreadable records, which are in order. The shard can be listed again from the given position.
// It returns false, and changes nothing, if that would leave the cursor room for fewer gaps than spare.
func (p *page) passOver(got *report, entry *nodev1.FeedEntry, listFrom uint64, unreadable []uint32, spare int) bool {
	gaps, before := slices.Clone(got.gaps), positionBefore(entry)
	for _, record := range unreadable {
		after := before + uint64(record)
		// A gap grows over other runs' entries, but not over anything that this reader has been given.
		if last := len(gaps) - 1; last >= 0 && (gaps[last].through == after || record == 0 && gaps[last].through == got.shard.position) {
			gaps[last].through = after + 1
			continue
		}
		gap := got.shard
		gap.position, gap.owedAfter, gap.through = min(listFrom, after), after, after+1
		gaps = append(gaps, gap)
	}
	if !p.takeRoomForGaps(len(gaps)-len(got.gaps), spare) {
		return false
	}
	got.gaps = gaps
	for _, record := range unreadable {
		got.found.Unreadable = append(got.found.Unreadable, idOf(got.shard.cell, entry.Results, int(record)).String())
	}
	return true
}

// passOverFailing deals with an entry that the store has failed, wholly or in part. It returns what the reader can be given.
// The cursor's last places are kept for whole entries, so that one object with many bad sectors cannot fill it.
func (p *page) passOverFailing(got *report, entry *nodev1.FeedEntry, listFrom uint64, f fetched) fetched {
	if f.err == nil && p.passOver(got, entry, listFrom, f.unreadable, maxGaps/2) {
		got.gapErr = errFailing(got.shard.cell, entry.Results, "the store fails some of its results")
		return f
	}
	if f.err == nil {
		f.err = errFailing(got.shard.cell, entry.Results, "the store fails some of its results")
	}
	all := make([]uint32, len(entry.Results.Seqs))
	for i := range all {
		all[i] = uint32(i)
	}
	if p.passOver(got, entry, listFrom, all, 0) {
		got.gapErr = f.err
		return fetched{}
	}
	return f
}

// passOverIndex makes a gap of a stretch of the feed whose index the store is failing.
func (p *page) passOverIndex(got *report, through uint64, err error) bool {
	if got.shard.isGap() || !p.takeRoomForGaps(1, 0) {
		return false
	}
	gap := got.shard
	gap.through = through
	got.indexGaps, got.gapErr, got.shard.position = append(got.indexGaps, gap), err, through
	return true
}

func (p *page) takeRoomForGaps(n, spare int) bool {
	if n > 0 && int(p.roomForGaps.Add(int32(-n))) < spare {
		p.roomForGaps.Add(int32(n))
		return false
	}
	return true
}

// mayTryGap reports whether the page has room for another read of a gap. One that has given all that it was owed does not count.
func (p *page) mayTryGap() bool {
	tried := 0
	for i, l := range p.shards {
		if l.tried && p.at.shards[i].isGap() && (l.passedOver || !p.at.shards[i].isFilled()) {
			tried++
		}
	}
	return tried < maxGapsTried
}
