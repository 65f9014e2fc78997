package segment

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A segment ends with its own index, so that it can be committed again if the ledger's disks are lost. That is a record of the
// entries of its commit, and then the offset of that record.

const indexOffsetBytes = 4

func packIndex(entries []*nodev1.CommitRequest_Entry, offset uint32) [][]byte {
	body, _ := (&nodev1.CommitRequest{Entries: entries}).MarshalVT() // it cannot fail
	return [][]byte{Header(body), body, binary.LittleEndian.AppendUint32(nil, offset)}
}

// Index returns the entries of a stored segment. It marks those whose results fail their checksums as damaged. If the index
// itself is damaged, or was never written, it returns what the intact results say of themselves.
func Index(data []byte) []*nodev1.CommitRequest_Entry {
	entries, ok := ReadIndex(data)
	if !ok {
		return salvage(data)
	}
	for _, e := range entries {
		_, _, err := Cut(data[min(int(e.Offset), len(data)):])
		e.Damaged = err != nil
	}
	return entries
}

// ReadIndex returns what an intact index says, and does not look at the results.
func ReadIndex(data []byte) (entries []*nodev1.CommitRequest_Entry, ok bool) {
	end := len(data) - indexOffsetBytes
	if end < 0 {
		return nil, false
	}
	offset := min(int(binary.LittleEndian.Uint32(data[end:])), end)
	body, rest, err := Cut(data[offset:end])
	var index nodev1.CommitRequest
	if err != nil || len(rest) > 0 || index.UnmarshalVT(body) != nil {
		return nil, false
	}
	return index.Entries, true
}

// salvage steps over the records by their lengths. A result does not name its worker or its spec, so the entries lack those.
func salvage(data []byte) (entries []*nodev1.CommitRequest_Entry) {
	if !bytes.HasPrefix(data, []byte(magic)) {
		return nil
	}
	for offset := len(magic); offset+headerBytes <= len(data); offset += headerBytes + int(binary.LittleEndian.Uint32(data[offset:])) {
		body, _, err := Cut(data[offset:])
		if err != nil {
			continue
		}
		result, objectBytes, err := Decode(body)
		if err != nil {
			continue
		}
		id, err := sandbox.ParseID(result.Id)
		if err != nil {
			continue
		}
		key := sandbox.KeyOf(&sandbox.Spec{Run: result.Run, Key: result.Key})
		exit := &nodev1.Change{
			Seq: id.Seq, Key: key[:], Run: result.Run, State: apiv1.State_exited,
			ExitCode: result.ExitCode, Reason: result.Reason, Labels: result.Labels,
		}
		entries = append(entries, entryOf("", &nodev1.Shipment{Incarnation: id.Incarnation, Exit: exit, Result: body, ObjectBytes: objectBytes}, uint32(offset)))
	}
	return entries
}

// Recommits returns a commit with no entries for each segment of some earlier lives. They are in the order in which to make them:
// notes first, then the recent ones, since readers are waiting for those, and otherwise as they were written.
func Recommits(segments []*nodev1.Segment, recentMs int64) []*nodev1.CommitRequest {
	lastBornMs := map[uint64]int64{} // each life has its own clock
	for _, s := range segments {
		lastBornMs[s.Folder] = max(lastBornMs[s.Folder], s.BornMs)
	}
	var notes, first, rest []*nodev1.CommitRequest
	for _, s := range slices.SortedFunc(slices.Values(segments), func(a, b *nodev1.Segment) int {
		return cmp.Or(cmp.Compare(a.Folder, b.Folder), cmp.Compare(a.BornMs, b.BornMs))
	}) {
		commit := &nodev1.CommitRequest{Segment: s, Reindex: true, AgeMs: lastBornMs[s.Folder] - s.BornMs}
		switch {
		case s.Notes:
			notes = append(notes, commit)
		case commit.AgeMs <= recentMs:
			first = append(first, commit)
		default:
			rest = append(rest, commit)
		}
	}
	return slices.Concat(notes, first, rest)
}
