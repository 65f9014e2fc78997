package state

import (
	"cmp"
	"iter"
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

// search finds the record of a sequence number.
func (inc *incarnation) search(seq uint64) (*record, bool) {
	if len(inc.records) == 0 {
		return nil, false
	}
	chunk, i, found := inc.records.locate(seq)
	if !found {
		return nil, false
	}
	return &inc.records[chunk][i], true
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
