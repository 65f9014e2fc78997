package gateway

import (
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// Two bytes of a request can decode to hundreds, so its values are counted before it is decoded.

const (
	// maxListed is more arguments than Linux lets a program have.
	maxListed = 1 << 18
	maxValues = 1 << 20
	maxDepth  = 16
	// What each value costs once decoded, beyond its own bytes. An object is also a create's state.
	objectBytes, valueBytes = 512, 64
	// maxFieldNumber is above that of any list in api.proto.
	maxFieldNumber = 63
)

var errMalformed = sandbox.BadRequest("the request is not a protobuf message of this call")

// A scale adds up what a request would cost to decode.
type scale struct {
	limit
	values  int
	longest int // of the lists at its top
	bytes   int64
}

func (s *scale) commands() int64 {
	if s.execs == perListed {
		return int64(s.longest)
	}
	return int64(s.execs)
}

// cost is what the call must draw before its request is decoded. Each command is like a call of its own.
func (s *scale) cost() int64 { return beyondIncluded(s.bytes) + max(0, s.commands()-1)*callBytes }

// behindBytes is what the call costs beyond its answer, while that waits to be sent.
func (s *scale) behindBytes() int64 { return s.commands() * execBehindBytes }

// count adds the nth value of a list, where the lists at the top of a request have depth 1.
func (s *scale) count(nth, depth int) error {
	most := maxListed
	if depth == 1 {
		most, s.longest = cmp.Or(s.listed, maxListed), max(s.longest, nth)
	}
	s.values, s.bytes = s.values+1, s.bytes+valueBytes
	switch {
	case nth > most:
		return sandbox.BadRequest("a list of this call may have %d items, and this has more", most)
	case s.values > maxValues:
		return sandbox.BadRequest("a request may have %d values in all; send smaller batches", maxValues)
	}
	return nil
}

func (s *scale) weighProto(data []byte, message protoreflect.MessageDescriptor, depth int) error {
	var seen [maxFieldNumber + 1]int32
	for fields := message.Fields(); len(data) > 0; {
		number, kind, tagBytes := protowire.ConsumeTag(data)
		if tagBytes < 0 {
			return errMalformed
		}
		size := protowire.ConsumeFieldValue(number, kind, data[tagBytes:])
		if size < 0 {
			return errMalformed
		}
		value := data[tagBytes : tagBytes+size]
		data = data[tagBytes+size:]

		nth := &seen[min(number, maxFieldNumber)]
		*nth++
		if err := s.count(int(*nth), depth); err != nil {
			return err
		}
		if field := fields.ByNumber(number); kind == protowire.BytesType && field != nil && field.Message() != nil && !field.IsMap() {
			inner, _ := protowire.ConsumeBytes(value) // it has been measured
			s.bytes += objectBytes
			if err := s.weighProto(inner, field.Message(), depth+1); err != nil {
				return err
			}
		}
	}
	return nil
}

// weighJSON leaves it to the decoder to say whether data is JSON at all.
func (s *scale) weighJSON(data []byte) error {
	var seen [maxDepth]int // in each list or object that is open
	depth := -1
	for i := 0; i < len(data); i++ {
		switch data[i] {
		case '"':
			for i++; i < len(data) && data[i] != '"'; i++ {
				if data[i] == '\\' {
					i++
				}
			}
			continue
		case '}', ']':
			depth = max(depth-1, -1)
			continue
		case '{':
			s.bytes += objectBytes
			fallthrough
		case '[':
			if depth++; depth == maxDepth {
				return sandbox.BadRequest("the body is nested more deeply than any request")
			}
			seen[depth] = 0
		case ',':
			if depth < 0 {
				return nil // the first value is over, and the decoder will not go past it
			}
		default:
			continue
		}
		seen[depth]++
		if err := s.count(seen[depth], depth); err != nil {
			return err
		}
	}
	return nil
}
