package feed

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// MaxPartitions bounds how finely a feed can be split.
const MaxPartitions = 4096

const originBytes = 8

// A shard is a partition's share of one cell's feed: the entries whose position, modulo parts, is
// part.
type shard struct {
	cell, part, parts uint32
	origin            uint64 // of the cell that gave out the position; zero if none has yet
	position          uint64
	// With no origin: when the reader got its first page, in milliseconds since 1970. It is zero during that page.
	unreadSinceMs int64
	// through is set for a gap (gap.go), which is owed the results and losses after its position, up to this one.
	through uint64
	// owedAfter is past position if a gap begins inside an entry. The ledger lists only whole entries.
	owedAfter uint64
}

// A cursor is a reader's place in one partition of one run's feed.
type cursor struct {
	scope  string  // what the checksum ties it to
	shards []shard // one for each of its cells, and then the gaps
	added  int     // how many of those cells the cluster was not founded with
}

// addedMark comes between a cursor and its count of added cells, unless that is zero.
const addedMark = "."

func (c cursor) with(shards []shard) cursor {
	c.shards = shards
	return c
}

// shardsOf gives a partition some of the first cells: whole ones while there are enough, and else part of one.
func shardsOf(partition, partitions, cells uint32) []shard {
	if partitions > cells {
		cell := partition % cells
		return []shard{{cell: cell, part: partition / cells, parts: (partitions - cell + cells - 1) / cells}}
	}
	var shards []shard
	for cell := partition; cell < cells; cell += partitions {
		shards = append(shards, shard{cell: cell, parts: 1})
	}
	return shards
}

// parseCursor takes one that was given out when the cluster had these added cells, or fewer. Each partition has a part of every
// added cell, so a new one changes nothing of what a partition had.
func parseCursor(req *apiv1.ReadFeedRequest, cells, added int) (cursor, error) {
	partitions := max(req.Partitions, 1)
	if partitions > MaxPartitions || req.Partition >= partitions {
		return cursor{}, sandbox.BadRequest("partition must be less than partitions, which must be at most %d", MaxPartitions)
	}
	c := cursor{
		scope:  fmt.Sprintf("%s/%d/%d/%d", req.Run, req.Partition, partitions, cells),
		shards: shardsOf(req.Partition, partitions, uint32(cells)),
	}
	addCells := func(upTo int, unreadSinceMs int64) {
		for ; c.added < upTo; c.added++ {
			next := shard{cell: uint32(cells + c.added), part: req.Partition, parts: partitions, unreadSinceMs: unreadSinceMs}
			c.shards = slices.Insert(c.shards, len(c.shards)-c.gaps(), next)
		}
	}
	if req.Cursor == "" {
		addCells(added, 0)
		return c, nil
	}
	// Anything that does not parse fails the comparison below.
	text, count, _ := strings.Cut(req.Cursor, addedMark)
	b, _ := base64.RawURLEncoding.DecodeString(text)
	had, _ := strconv.Atoi(count)
	addCells(min(had, len(b)/originBytes, topology.MinRanges), 0)
	for i := range c.shards {
		position, n := binary.Uvarint(b)
		b = b[max(n, 0):]
		if len(b) >= originBytes {
			c.shards[i].position, c.shards[i].origin, b = position, binary.BigEndian.Uint64(b), b[originBytes:]
		}
		if l := &c.shards[i]; l.origin == 0 {
			since, n := binary.Varint(b)
			l.unreadSinceMs, b = since, b[max(n, 0):]
		}
	}
	for own := len(c.shards); len(b) > crc32.Size && len(c.shards) < own+maxGaps; {
		var fields [3]uint64
		for i := range fields {
			value, n := binary.Uvarint(b)
			fields[i], b = value, b[max(n, 0):]
		}
		gap := c.shards[fields[0]%uint64(own)]
		gap.position, gap.through, gap.owedAfter = fields[1], fields[2], fields[1]+fields[0]/uint64(own)
		c.shards = append(c.shards, gap)
	}
	if c.String() != req.Cursor {
		return cursor{}, sandbox.BadRequest("the cursor is not one that partition %d of %d of run %q gave out", req.Partition, partitions, sandbox.NameOfRun(req.Run))
	}
	if c.added > added {
		return cursor{}, sandbox.Unavailable("the cursor has a cell that this scheduler has yet to hear of")
	}
	addCells(added, 1) // it is older than these cells, so it has missed whatever has expired there
	return c, nil
}

// String returns each shard's position and origin, the time of one that is unread, the gaps, and a checksum, in a form that is safe in a URL.
func (c cursor) String() string {
	var b []byte
	own := uint64(len(c.shards) - c.gaps())
	for _, l := range c.shards {
		if l.isFilled() {
			continue
		}
		if l.isGap() {
			owner := slices.IndexFunc(c.shards, func(other shard) bool { return other.cell == l.cell })
			skipped := max(l.owedAfter, l.position) - l.position
			b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, uint64(owner)+own*skipped), l.position), l.through)
			continue
		}
		b = binary.BigEndian.AppendUint64(binary.AppendUvarint(b, l.position), l.origin)
		if l.origin == 0 {
			b = binary.AppendVarint(b, l.unreadSinceMs)
		}
	}
	sum := crc32.Update(crc32.ChecksumIEEE([]byte(c.scope)), crc32.IEEETable, b)
	text := base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, sum+uint32(c.added)))
	if c.added > 0 {
		text += addedMark + strconv.Itoa(c.added)
	}
	return text
}

func (c cursor) gaps() (n int) {
	for _, l := range c.shards {
		if l.isGap() {
			n++
		}
	}
	return n
}

// restarted returns the cursor that reads one cell from its start.
func (c cursor) restarted(cell uint32) cursor {
	next := c.with(nil)
	for _, l := range c.shards {
		if l.cell != cell {
			next.shards = append(next.shards, l)
		} else if !l.isGap() {
			next.shards = append(next.shards, shard{cell: cell, part: l.part, parts: l.parts})
		}
	}
	return next
}
