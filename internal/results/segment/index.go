package segment

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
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

// maxNotesGapMs is more than a busy cell leaves between its notes. In a longer gap it was idle, or its ledger or its store was down.
const maxNotesGapMs = 30_000

// Recommits returns a commit with no entries for each segment of some earlier lives, as they were written. They are to be made in
// three stages: the notes, the recent segments, whose sandboxes may not have expired, and the rest.
func Recommits(segments []*nodev1.Segment, recentMs int64) (notes, recent, rest []*nodev1.CommitRequest) {
	lives := map[uint64][]*nodev1.Segment{} // each has its own clock
	for _, s := range segments {
		lives[s.Folder] = append(lives[s.Folder], s)
	}
	for _, folder := range slices.Sorted(maps.Keys(lives)) {
		life := lives[folder]
		slices.SortStableFunc(life, func(a, b *nodev1.Segment) int { return cmp.Compare(a.BornMs, b.BornMs) })
		lastMs, recentFromMs := life[len(life)-1].BornMs, recentFrom(life, recentMs)
		for _, s := range life {
			commit := &nodev1.CommitRequest{Segment: s, Reindex: true, AgeMs: lastMs - s.BornMs}
			switch {
			case s.Notes:
				notes = append(notes, commit)
			case s.BornMs >= recentFromMs:
				recent = append(recent, commit)
			default:
				rest = append(rest, commit)
			}
		}
	}
	return notes, recent, rest
}

// recentFrom goes back through a life's segments by recentMs, but leaves out the long gaps between its notes.
// Nothing expires in an outage, though the clock runs on.
func recentFrom(life []*nodev1.Segment, recentMs int64) (bornMs int64) {
	atMs, leftMs := life[len(life)-1].BornMs, recentMs
	for _, s := range slices.Backward(life) {
		if !s.Notes {
			continue
		}
		leftMs -= min(atMs-s.BornMs, maxNotesGapMs)
		atMs = s.BornMs
		if leftMs <= 0 {
			return atMs
		}
	}
	return atMs - leftMs
}
