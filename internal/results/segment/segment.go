// Package segment is the format of the objects in the result store. It does no I/O.
//
// A segment is a line of text that names the format, and then records, sorted by run. A record is
// a length, a CRC-32C of the length and the result, and a swarmbox.v1.Result (see Encode), which names
// its own sandbox and run. So any range of whole records can be read and checked alone. Its index comes last.
package segment

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	magic       = "swarmbox segment 2\n"
	headerBytes = 8
	nameFormat  = "%012x-%016x-%016x.%s"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ErrDamaged means that some bytes are not the records that were written.
var ErrDamaged = errors.New("damaged segment")

// Name returns the name of a segment's object. Names sort by age.
func Name(s *nodev1.Segment) string {
	kind := "segment"
	switch {
	case s.GetIndex():
		kind = "index"
	case s.GetNotes():
		kind = "notes"
	}
	return fmt.Sprintf(nameFormat, s.GetBornMs(), s.GetNonce(), s.GetFolder(), kind)
}

// ParseName is the inverse of Name.
func ParseName(name string) (*nodev1.Segment, bool) {
	s, kind := &nodev1.Segment{}, ""
	_, err := fmt.Sscanf(name, nameFormat, &s.BornMs, &s.Nonce, &s.Folder, &kind)
	s.Index, s.Notes = kind == "index", kind == "notes"
	return s, err == nil && Name(s) == name
}

// Pack lays out the results of some requests as one segment, and returns it with its index.
func Pack(requests []*nodev1.ShipRequest) ([]byte, []*nodev1.CommitRequest_Entry) {
	type item struct {
		worker string
		*nodev1.Shipment
	}
	var items []item
	for _, req := range requests {
		for _, sh := range req.Shipments {
			items = append(items, item{req.Worker, sh})
		}
	}
	slices.SortStableFunc(items, func(a, b item) int { return cmp.Compare(a.Exit.GetRun(), b.Exit.GetRun()) })

	pieces, offset := [][]byte{[]byte(magic)}, uint32(len(magic))
	entries := make([]*nodev1.CommitRequest_Entry, len(items))
	for i, it := range items {
		pieces = append(pieces, Header(it.Result), it.Result)
		entries[i] = entryOf(it.worker, it.Shipment, offset)
		offset += entries[i].Length
	}
	return bytes.Join(append(pieces, packIndex(entries, offset)...), nil), entries
}

func entryOf(worker string, sh *nodev1.Shipment, offset uint32) *nodev1.CommitRequest_Entry {
	return &nodev1.CommitRequest_Entry{
		Incarnation: sh.Incarnation, Exit: sh.Exit, Worker: worker,
		Offset: offset, Length: uint32(headerBytes + len(sh.Result)), Size: max(ExpandedSize(sh.Result), uint32(len(sh.Result))) + sh.ObjectBytes,
	}
}

// Header returns what makes a record of the body that follows it.
func Header(body []byte) []byte {
	header := binary.LittleEndian.AppendUint32(make([]byte, 0, headerBytes), uint32(len(body)))
	return binary.LittleEndian.AppendUint32(header, checksum(header, body))
}

func checksum(length, body []byte) uint32 {
	return crc32.Update(crc32.Checksum(length, castagnoli), castagnoli, body)
}

// Cut checks the record at the start of data, and returns its body and what follows.
func Cut(data []byte) (body, rest []byte, err error) {
	if len(data) < headerBytes || int(binary.LittleEndian.Uint32(data)) > len(data)-headerBytes {
		return nil, nil, fmt.Errorf("%w: a record is cut short", ErrDamaged)
	}
	end := headerBytes + int(binary.LittleEndian.Uint32(data))
	if binary.LittleEndian.Uint32(data[4:]) != checksum(data[:4], data[headerBytes:end]) {
		return nil, nil, fmt.Errorf("%w: a record fails its checksum", ErrDamaged)
	}
	return data[headerBytes:end], data[end:], nil
}

// Results decodes a range of whole records. The results may share data's memory.
func Results(data []byte) ([]*apiv1.Result, error) {
	var results []*apiv1.Result
	for len(data) > 0 {
		body, rest, err := Cut(data)
		if err != nil {
			return nil, err
		}
		result, _, err := Decode(body)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
		}
		results, data = append(results, result), rest
	}
	return results, nil
}
