package state

import (
	"errors"
	"slices"
	"sort"

	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// The cell's feed lists every result and loss, for all its runs. The state holds only its tail. The
// rest is in the store, in index files, of which the state keeps enough to say which chunk to read.

const (
	// indexFileItems is the size at which the tail is due to be filed: four minutes of a full-size cell.
	indexFileItems = 256 << 10
	// maxTailItems bounds what one call of Tail looks through.
	maxTailItems = 10_000
	itemBytes    = 33
)

// An item is one position of the feed. An entry is an item and those after it that are adjacent.
type item struct {
	seq                           uint64
	incarnation, run              uint32
	segment, offset, length, size uint32
	kind                          itemKind
}

type itemKind uint8

const (
	itemResult   itemKind = iota
	itemAdjacent          // a result that follows the last one in its segment, and is of the same run
	itemLost
	itemResultLost
)

func (r *record) item(incarnation uint32, kind itemKind) item {
	return item{seq: r.seq, incarnation: incarnation, run: r.run, segment: r.segment, offset: r.offset, length: r.length, size: r.size, kind: kind}
}

func (s *State) appendFeed(incarnation uint32, r *record, kind itemKind) {
	if (kind == itemLost || kind == itemResultLost) && s.withholds(s.incarnations[incarnation], r) {
		return
	}
	s.noteEra()
	s.head.FeedHead++
	s.runsByNumber[r.run].Last = s.head.FeedHead
	s.appendTail(r.item(incarnation, kind), s.head.FeedHead)
}

// followsTail reports whether the feed's last item is a result of the same run, which ends in the store where this one begins.
func (s *State) followsTail(r *record) bool {
	if len(s.tail) == 0 {
		return false
	}
	last := s.tail[len(s.tail)-1]
	isResult := last.kind == itemResult || last.kind == itemAdjacent
	return isResult && last.run == r.run && last.segment == r.segment && last.offset+last.length == r.offset
}

func (s *State) appendTail(it item, position uint64) {
	if run := s.runsByNumber[it.run]; it.kind != itemAdjacent {
		run.starts = append(run.starts, position)
	}
	s.tail = append(s.tail, it)
}

// FeedHead changes whenever the feed grows.
func (s *State) FeedHead() uint64 { return s.head.FeedHead }

// filed is the position that the tail follows.
func (s *State) filed() uint64 { return s.head.FeedHead - uint64(len(s.tail)) }

// itemsAt returns those of the entry that begins at a position of the tail.
func (s *State) itemsAt(start uint64) []item {
	items, n := s.tail[start-s.filed()-1:], 1
	for n < len(items) && items[n].kind == itemAdjacent {
		n++
	}
	return items[:n]
}

func (s *State) entryAt(start uint64) *nodev1.FeedEntry {
	items := s.itemsAt(start)
	entry := &nodev1.FeedEntry{Position: start + uint64(len(items)) - 1}
	switch it := items[0]; it.kind {
	case itemLost:
		entry.Lost = []*nodev1.ID{{Cell: uint32(s.cfg.Cell), Incarnation: it.incarnation, Seq: it.seq}}
	case itemResultLost:
		entry.ResultLost = []*nodev1.ID{{Cell: uint32(s.cfg.Cell), Incarnation: it.incarnation, Seq: it.seq}}
	default:
		entry.Results = s.extent(items)
	}
	return entry
}

// refusal returns a response that is marked Foreign or Expired if the feed cannot be read from after. The earliest
// position that can be read is oldest.
func (s *State) refusal(origin, after, oldest uint64) *nodev1.FeedResponse {
	resp := &nodev1.FeedResponse{Origin: nodev1.OriginIn(s.Life(), s.latestEra()), Position: s.head.FeedHead, Foreign: !s.gaveOut(origin, after)}
	resp.Expired = !resp.Foreign && after < oldest
	return resp
}

// Feed returns a run's next entries, or the chunk of an index file that has them.
func (s *State) Feed(req *nodev1.FeedRequest) *nodev1.FeedResponse {
	after := req.After
	if req.Origin == 0 && after == 0 && !s.expiredUnread(req) {
		after = s.head.FeedExpired
	}
	resp := s.refusal(req.Origin, after, s.head.FeedExpired)
	if resp.Foreign || resp.Expired {
		resp.Position, resp.Start = req.After, s.head.FeedExpired // this replica may only be behind
		return resp
	}
	run := s.runs[req.Run]
	resp.Damaged = run != nil && run.Damaged > 0
	indexFiles, fingerprint := s.head.IndexFiles, feedindex.Fingerprint(req.Run)
	for _, v := range indexFiles[sort.Search(len(indexFiles), func(i int) bool { return indexFiles[i].Through > after }):] {
		resp.Filed = feedindex.Find(v, fingerprint, after)
		if resp.Filed != nil {
			resp.Position, resp.More = max(after, v.After), true
			return resp
		}
	}
	if run != nil {
		from, _ := slices.BinarySearch(run.starts, after+1)
		resp.Fill(req, func(yield func(*nodev1.FeedEntry) bool) {
			for _, start := range run.starts[from:] {
				if !yield(s.entryAt(start)) {
					return
				}
			}
		})
	}
	return resp
}

// Tail returns the next entries of some runs, each with its run's name.
func (s *State) Tail(req *nodev1.TailRequest) *nodev1.FeedResponse {
	resp := s.refusal(req.Origin, req.After, s.filed())
	resp.Foreign, resp.More = resp.Foreign || req.Origin == 0, s.NeedsReindex()
	if resp.Foreign || resp.Expired {
		return resp
	}
	for _, name := range req.EndsOf {
		resp.Ends, resp.Start = append(resp.Ends, s.endOf(name)), s.head.FeedExpired
	}
	resp.Position = req.After
	for resp.Position < min(s.head.FeedHead, req.After+maxTailItems) {
		items := s.itemsAt(resp.Position + 1)
		run := s.runsByNumber[items[0].run]
		if _, wanted := slices.BinarySearch(req.Runs, run.fingerprint); wanted || len(req.Runs) == 0 {
			entry := s.entryAt(resp.Position + 1)
			entry.Run, resp.Entries = run.Name, append(resp.Entries, entry)
		}
		resp.Position += uint64(len(items))
	}
	resp.More = resp.More || resp.Position < s.head.FeedHead
	return resp
}

func (s *State) endOf(name string) uint64 {
	end := s.head.FeedExpired
	if s.mayHaveLostARun() || s.hasDroppedRuns() { // a run that was dropped has all its entries in index files
		end = max(end, s.filed())
	}
	if run := s.runs[name]; run != nil {
		end = max(end, run.Last)
	}
	return end
}

// DueForFiling returns the stretch of the tail that should become an index file, once that is large or
// has outlived the key retention. The latest entries stay, for the readers that keep up.
func (s *State) DueForFiling() (after, through uint64) {
	after, through = s.filed(), s.markOlderThan(min(s.Retention()/2, maxExpireEvery)).GetFeedHead()
	switch {
	case through >= after+indexFileItems:
		return after, after + indexFileItems - 1 + uint64(len(s.itemsAt(after+indexFileItems)))
	case s.markOlderThan(s.Retention()).GetFeedHead() > after:
		return after, through
	}
	return 0, 0
}

// file replaces the start of the tail with an index file. If another collector has filed those entries first, this file is
// left as garbage.
func (s *State) file(v *nodev1.IndexFile) {
	if v.After > s.filed() || v.Through <= s.filed() || v.Through > s.head.FeedHead || !feedindex.Valid(v) ||
		slices.ContainsFunc(v.Copies, s.uncommittable) {
		return
	}
	for _, segment := range v.Copies {
		s.keepSegment(segment, "")
	}
	s.head.IndexFiles = append(s.head.IndexFiles, v)
	s.dropTail(v.Through)
}

func (s *State) dropTail(through uint64) {
	if through <= s.filed() {
		return
	}
	n := min(through, s.head.FeedHead) - s.filed()
	var emptied []*run
	for _, it := range s.tail[:n] {
		if it.kind != itemAdjacent {
			run := s.runsByNumber[it.run]
			run.starts = run.starts[1:]
			if len(run.starts) == 0 {
				run.starts, emptied = nil, append(emptied, run)
			}
		}
	}
	// The tail begins with a whole entry, even if an index file ended inside one.
	s.tail = slices.Clone(s.tail[n:])
	if len(s.tail) > 0 && s.tail[0].kind == itemAdjacent {
		run := s.runsByNumber[s.tail[0].run]
		s.tail[0].kind, run.starts = itemResult, slices.Insert(run.starts, 0, s.filed()+1)
	}
	for _, run := range emptied {
		s.noteIfIdle(run)
	}
}

func encodeTail(tail []item) []byte {
	b := make([]byte, 0, len(tail)*itemBytes)
	for _, it := range tail {
		b = le.AppendUint64(b, it.seq)
		for _, n := range [...]uint32{it.incarnation, it.run, it.segment, it.offset, it.length, it.size} {
			b = le.AppendUint32(b, n)
		}
		b = append(b, byte(it.kind))
	}
	return b
}

// restoreTail needs the header and the runs.
func (s *State) restoreTail(encoded []byte) error {
	count, filed := uint64(len(encoded)/itemBytes), s.head.FeedExpired
	for _, v := range s.head.IndexFiles {
		filed = v.Through
		if !feedindex.Valid(v) {
			return errors.New("an index file is malformed")
		}
	}
	if len(encoded)%itemBytes != 0 || count > s.head.FeedHead || filed != s.head.FeedHead-count {
		return errors.New("its feed has a gap")
	}
	var last item
	for b := range slices.Chunk(encoded, itemBytes) {
		it := item{
			seq: le.Uint64(b), incarnation: le.Uint32(b[8:]), run: le.Uint32(b[12:]),
			segment: le.Uint32(b[16:]), offset: le.Uint32(b[20:]), length: le.Uint32(b[24:]), size: le.Uint32(b[28:]), kind: itemKind(b[32]),
		}
		if s.runsByNumber[it.run] == nil || it.segment > s.segmentCount() || it.kind == itemAdjacent && (len(s.tail) == 0 || it.run != last.run) {
			return errors.New("an entry of its feed is inconsistent")
		}
		filed, last = filed+1, it
		s.appendTail(it, filed)
	}
	return nil
}
