package collector

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/store"
)

// One result or one index file can be more than a store takes at once. It is then stored as several objects. The first has its
// name, and the others are found when a read runs past the end of that.

const (
	pieceBytes = 256 << 10
	// piecePrefix and a number take the place of a segment's suffix.
	piecePrefix = "piece-"
)

func stemOf(name string) string { return name[:strings.LastIndex(name, ".")+1] }

func pieceOf(name string, number int64) string { return fmt.Sprint(stemOf(name), piecePrefix, number) }

func splitInPieces(name string, data []byte) (names []string, pieces [][]byte) {
	names, pieces = []string{name}, slices.Collect(slices.Chunk(data, pieceBytes))
	for i := range pieces[1:] {
		names = append(names, pieceOf(name, int64(i+1)))
	}
	return names, pieces
}

// get returns as much of an object's range as there is.
func (c *collector) get(ctx context.Context, name string, offset int64, into []byte) ([]byte, error) {
	return c.getAcrossPieces(ctx, c.store, name, offset, into)
}

func (c *collector) getAcrossPieces(ctx context.Context, from store.Store, name string, offset int64, into []byte) ([]byte, error) {
	n, err := c.getFrom(ctx, from, name, offset, into)
	_, isSegment := segment.ParseName(name)
	for err == nil && isSegment && n < len(into) && offset+int64(n) >= pieceBytes {
		at := offset + int64(n)
		rest := into[n:min(len(into), n+pieceBytes-int(at%pieceBytes))]
		var got int
		got, err = c.getFrom(ctx, from, pieceOf(name, at/pieceBytes), at%pieceBytes, rest)
		n += got
		if got < len(rest) {
			break
		}
	}
	return into[:n], err
}

func (c *collector) getFrom(ctx context.Context, from store.Store, name string, offset int64, into []byte) (int, error) {
	err := from.Get(ctx, c.folder(), name, offset, into)
	if n, short := errors.AsType[store.Short](err); short {
		return int(n), nil
	}
	if err != nil {
		return 0, err
	}
	return len(into), nil
}
