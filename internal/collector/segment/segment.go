// Package segment is the format of the objects in the result store. It does no I/O.
//
// A segment is a line of text that names the format, and then records, sorted by run. A record is
// a length, a CRC-32C of the length and the result, and an encoded swarmbox.v1.Result, which names
// its own sandbox and run. So any range of whole records can be read and checked alone.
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
	magic       = "swarmbox segment 1\n"
	headerBytes = 8
	nameFormat  = "%012x-%016x.segment"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ErrDamaged means that some bytes are not the records that were written.
var ErrDamaged = errors.New("damaged segment")

// Name returns the name of a segment's object. Names sort by age.
func Name(s *nodev1.Segment) string { return fmt.Sprintf(nameFormat, s.GetBornMs(), s.GetNonce()) }

// ParseName is the inverse of Name.
func ParseName(name string) (*nodev1.Segment, bool) {
	s := &nodev1.Segment{}
	_, err := fmt.Sscanf(name, nameFormat, &s.BornMs, &s.Nonce)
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
		header := binary.LittleEndian.AppendUint32(make([]byte, 0, headerBytes), uint32(len(it.Result)))
		header = binary.LittleEndian.AppendUint32(header, checksum(header, it.Result))
		pieces = append(pieces, header, it.Result)
		entries[i] = &nodev1.CommitRequest_Entry{
			Incarnation: it.Incarnation, Exit: it.Exit, Worker: it.worker,
			Offset: offset, Length: uint32(headerBytes + len(it.Result)),
		}
		offset += entries[i].Length
	}
	return bytes.Join(pieces, nil), entries
}

func checksum(length, result []byte) uint32 {
	return crc32.Update(crc32.Checksum(length, castagnoli), castagnoli, result)
}

// Results decodes a range of whole records. The results share data's memory.
func Results(data []byte) ([]*apiv1.Result, error) {
	var results []*apiv1.Result
	for len(data) > 0 {
		if len(data) < headerBytes || int(binary.LittleEndian.Uint32(data)) > len(data)-headerBytes {
			return nil, fmt.Errorf("%w: record %d is cut short", ErrDamaged, len(results))
		}
		end := headerBytes + int(binary.LittleEndian.Uint32(data))
		encoded := data[headerBytes:end]
		if binary.LittleEndian.Uint32(data[4:]) != checksum(data[:4], encoded) {
			return nil, fmt.Errorf("%w: record %d fails its checksum", ErrDamaged, len(results))
		}
		result := &apiv1.Result{}
		if err := result.UnmarshalVTUnsafe(encoded); err != nil {
			return nil, fmt.Errorf("%w: record %d: %w", ErrDamaged, len(results), err)
		}
		results, data = append(results, result), data[end:]
	}
	return results, nil
}
