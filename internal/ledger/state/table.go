package state

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"
)

// chunkRecords bounds the records that one insertion moves.
const chunkRecords = 512

// A table has an incarnation's records in order of sequence number, in chunks that are never empty. Records come in any
// order that a worker likes, and every replica inserts them under its lock. A pointer to a record is good until the next
// insertion or deletion.
type table [][]record

// locate returns the chunk that has a number or would take it, and its place there. The table must not be empty.
func (t table) locate(seq uint64) (chunk, i int, found bool) {
	chunk = sort.Search(len(t)-1, func(c int) bool { return t[c+1][0].seq > seq })
	records := t[chunk]
	// Sequence numbers are nearly dense, so the record is usually just where they say.
	if guess := seq - records[0].seq; guess < uint64(len(records)) && records[guess].seq == seq {
		return chunk, int(guess), true
	}
	i, found = slices.BinarySearchFunc(records, seq, func(r record, seq uint64) int { return cmp.Compare(r.seq, seq) })
	return chunk, i, found
}

// get returns the record of a sequence number, or nil.
func (t table) get(seq uint64) *record {
	if len(t) == 0 {
		return nil
	}
	chunk, i, found := t.locate(seq)
	if !found {
		return nil
	}
	return &t[chunk][i]
}

func (inc *incarnation) search(seq uint64) (*record, bool) {
	r := inc.records.get(seq)
	return r, r != nil
}

// insert adds a record whose number the table does not have.
func (t *table) insert(r record) *record {
	if len(*t) == 0 {
		*t = table{{r}}
		return &(*t)[0][0]
	}
	chunk, i, _ := t.locate(r.seq)
	records := (*t)[chunk]
	switch {
	case len(records) < chunkRecords:
		(*t)[chunk] = slices.Insert(records, i, r)
		return &(*t)[chunk][i]
	case chunk == len(*t)-1 && i == len(records): // records that come in order leave full chunks behind
		*t = append(*t, []record{r})
		return &(*t)[chunk+1][0]
	}
	*t = slices.Replace(*t, chunk, chunk+1, slices.Clone(records[:chunkRecords/2]), slices.Clone(records[chunkRecords/2:]))
	return t.insert(r)
}

func (t table) all() iter.Seq[*record] { return t.from(0) }

// from yields the records whose numbers are at least seq.
func (t table) from(seq uint64) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		if len(t) == 0 {
			return
		}
		chunk, i, _ := t.locate(seq)
		for _, records := range t[chunk:] {
			for ; i < len(records); i++ {
				if !yield(&records[i]) {
					return
				}
			}
			i = 0
		}
	}
}

// between counts the records from first up to, but not including, end.
func (t table) between(first, end uint64) uint64 {
	if len(t) == 0 {
		return 0
	}
	firstChunk, before, _ := t.locate(first)
	endChunk, n, _ := t.locate(end)
	for _, records := range t[firstChunk:endChunk] {
		n += len(records)
	}
	return uint64(n - before)
}

// delete reports whether the table had the number.
func (t *table) delete(seq uint64) bool {
	if t.get(seq) == nil {
		return false
	}
	chunk, i, _ := t.locate(seq)
	(*t)[chunk] = slices.Delete((*t)[chunk], i, i+1)
	if len((*t)[chunk]) == 0 {
		*t = slices.Delete(*t, chunk, chunk+1)
	}
	return true
}

func (t *table) deleteFunc(doomed func(record) bool) {
	for i, records := range *t {
		records = slices.DeleteFunc(records, doomed)
		if len(records) < cap(records)/4 {
			records = slices.Clone(records)
		}
		(*t)[i] = records
	}
	*t = slices.DeleteFunc(*t, func(records []record) bool { return len(records) == 0 })
}

func (t table) encode() []byte {
	encoded := make([]byte, 0, t.between(0, math.MaxUint64)*recordBytes)
	for r := range t.all() {
		encoded = r.appendTo(encoded)
	}
	return encoded
}

// decodeTable is the inverse of encode, and reports whether the records are whole and in order.
func decodeTable(encoded []byte) (t table, ok bool) {
	if len(encoded)%recordBytes != 0 {
		return nil, false
	}
	var last *record
	for some := range slices.Chunk(encoded, chunkRecords*recordBytes) {
		chunk := make([]record, 0, len(some)/recordBytes)
		for b := range slices.Chunk(some, recordBytes) {
			chunk = append(chunk, decodeRecord(b))
			r := &chunk[len(chunk)-1]
			if last != nil && last.seq >= r.seq {
				return nil, false
			}
			last = r
		}
		t = append(t, chunk)
	}
	return t, true
}
