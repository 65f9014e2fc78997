package segment

import (
	"errors"

	"github.com/klauspost/compress/s2"

	"github.com/swarmbox/swarmbox/internal/memory/buffers"
	"github.com/swarmbox/swarmbox/internal/memory/decodecost"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// squeezed begins a result that is compressed, with S2. No encoded message begins with it.
	squeezed = 0
	// A smaller result has little to gain, and a result must lose a quarter to pay for being expanded.
	minSqueezedBytes = 2 << 10
	// maxExpandedBytes has room for the largest result, with the names of its files.
	maxExpandedBytes = 2 * sandbox.MaxResultBytes
	// maxObjectBytes has room for sandbox.MaxFiles and the most labels, twice over.
	usualObjectBytes, maxObjectBytes = 512, 1 << 20
)

// Encode returns a result as it is spooled, shipped and stored. Its worker compresses it if that
// pays, since a cell's store costs far more for each byte than all the rest of its way.
//
// The buffer is one of buffers.Pool, and the caller may put it back.
func Encode(result *apiv1.Result) []byte {
	plain := buffers.Pool.Get(result.SizeVT())
	_, _ = result.MarshalToSizedBufferVT(*plain) // it cannot fail
	size := len(*plain)
	if size < minSqueezedBytes || size > maxExpandedBytes {
		return *plain
	}
	packed := buffers.Pool.Get(1 + s2.MaxEncodedLen(size))
	(*packed)[0] = squeezed
	if n := 1 + len(s2.Encode((*packed)[1:], *plain)); n <= size/4*3 {
		buffers.Pool.Put(plain)
		return (*packed)[:n]
	}
	buffers.Pool.Put(packed)
	return *plain
}

// Decode is the inverse of Encode. The result may share the body's memory. It also returns what the
// result's files and labels take beyond their bytes, unless that is no more than any result does.
func Decode(body []byte) (result *apiv1.Result, objectBytes uint32, err error) {
	if isSqueezed(body) {
		if ExpandedSize(body) == 0 {
			return nil, 0, errors.New("a compressed result has an impossible size")
		}
		body, err = s2.Decode(nil, body[1:])
		if err != nil {
			return nil, 0, err
		}
	}
	result = &apiv1.Result{}
	count, err := decodecost.Proto(body, result)
	if err != nil {
		return nil, 0, err
	}
	if count.Bytes > maxObjectBytes || count.BadText {
		return nil, 0, errors.New("a result has more files or labels than any sandbox, or text that is not UTF-8")
	}
	return result, uint32(max(0, count.Bytes-usualObjectBytes)), result.UnmarshalVTUnsafe(body)
}

// ExpandedSize is how many bytes Decode allocates for a compressed result. It is zero for any other, and
// for one that is too large to be decoded.
func ExpandedSize(body []byte) uint32 {
	if !isSqueezed(body) {
		return 0
	}
	if n, err := s2.DecodedLen(body[1:]); err == nil && n <= maxExpandedBytes {
		return uint32(n)
	}
	return 0
}

func isSqueezed(body []byte) bool { return len(body) > 0 && body[0] == squeezed }
