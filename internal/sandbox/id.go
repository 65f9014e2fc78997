// Package sandbox holds the words that every role shares: IDs, keys, specs, resources and errors.
package sandbox

import (
	"encoding/binary"
	"hash/crc32"
	"strconv"
	"strings"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// An ID names the one incarnation of the one worker that may run a sandbox, so it cannot run
// twice, and it routes with no lookup. The zero ID is no sandbox.
type ID struct {
	Cell        uint32
	Incarnation uint32
	Seq         uint64
}

const idBase = 36

// String returns the form that clients see: sb-CELL-INCARNATION-SEQ-CHECKSUM.
func (id ID) String() string {
	b := append(make([]byte, 0, 40), "sb"...)
	for _, n := range [...]uint64{uint64(id.Cell), uint64(id.Incarnation), id.Seq, id.checksum()} {
		b = strconv.AppendUint(append(b, '-'), n, idBase)
	}
	return string(b)
}

func (id ID) checksum() uint64 {
	var b [16]byte
	binary.BigEndian.PutUint32(b[0:], id.Cell)
	binary.BigEndian.PutUint32(b[4:], id.Incarnation)
	binary.BigEndian.PutUint64(b[8:], id.Seq)
	return uint64(crc32.ChecksumIEEE(b[:]))
}

// ParseID is the inverse of String. Anything else is not found.
func ParseID(s string) (ID, error) {
	if parts := strings.SplitN(s, "-", 6); len(parts) == 5 {
		// A part that does not parse, or overflows, fails the comparison below.
		cell, _ := strconv.ParseUint(parts[1], idBase, 32)
		incarnation, _ := strconv.ParseUint(parts[2], idBase, 32)
		seq, _ := strconv.ParseUint(parts[3], idBase, 64)
		if id := (ID{uint32(cell), uint32(incarnation), seq}); id.String() == s {
			return id, nil
		}
	}
	return ID{}, NotFound("%.64q is not a sandbox ID", s)
}

// Proto returns the ID's form on the wire between nodes.
func (id ID) Proto() *nodev1.ID {
	return &nodev1.ID{Cell: id.Cell, Incarnation: id.Incarnation, Seq: id.Seq}
}

// IDOf is the inverse of Proto. It turns nil into the zero ID.
func IDOf(p *nodev1.ID) ID {
	return ID{p.GetCell(), p.GetIncarnation(), p.GetSeq()}
}
