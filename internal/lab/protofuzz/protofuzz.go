// Package protofuzz makes protobuf messages from a fuzzer's bytes. Their numbers and names come from
// a few values, so that one message often refers to what another made. Raw bytes hardly ever do.
package protofuzz

import (
	"math"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	maxDepth    = 6
	maxElements = 3
)

var (
	numbers = []uint64{1, 1, 1, 1, 2, 2, 2, 3, 3, 4, 0, 0, 100_000, math.MaxInt32, math.MaxInt64, math.MaxUint64}
	texts   = []string{"a", "a", "a", "a", "a", "b", "", "\xff\x00/"}
)

// Fuzz runs a test on the fuzzer's bytes, and in an ordinary run on so many fixed random inputs.
func Fuzz(f *testing.F, inputs int, test func(*testing.T, *Source)) {
	random := rand.NewChaCha8([32]byte{})
	for range inputs {
		data := make([]byte, 1024)
		_, _ = random.Read(data) // it cannot fail
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) { test(t, &Source{data}) })
}

// A Source gives zeros once its bytes have run out.
type Source struct{ data []byte }

// More reports whether any bytes are left.
func (s *Source) More() bool { return len(s.data) > 0 }

// Below returns a number from 0 to n-1, for n up to 256.
func (s *Source) Below(n int) int {
	if !s.More() {
		return 0
	}
	b := s.data[0]
	s.data = s.data[1:]
	return int(b) % n
}

// Fill sets most fields of a message, and returns it.
func Fill[M proto.Message](s *Source, m M) M {
	s.fill(m.ProtoReflect(), 0)
	return m
}

// FillOne sets one field of a message, and returns it.
func FillOne[M proto.Message](s *Source, m M) M {
	fields := m.ProtoReflect().Descriptor().Fields()
	s.set(m.ProtoReflect(), fields.Get(s.Below(fields.Len())), 0)
	return m
}

func (s *Source) fill(m protoreflect.Message, depth int) {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		if depth < maxDepth && s.Below(8) != 0 {
			s.set(m, fields.Get(i), depth)
		}
	}
}

func (s *Source) set(m protoreflect.Message, field protoreflect.FieldDescriptor, depth int) {
	switch {
	case field.IsMap():
		entries := m.Mutable(field).Map()
		entries.Set(s.value(field.MapKey(), nil, depth).MapKey(), s.value(field.MapValue(), entries.NewValue, depth))
	case field.IsList():
		list := m.Mutable(field).List()
		for range 1 + s.Below(maxElements) {
			list.Append(s.value(field, list.NewElement, depth))
		}
	default:
		m.Set(field, s.value(field, func() protoreflect.Value { return m.NewField(field) }, depth))
	}
}

func (s *Source) value(field protoreflect.FieldDescriptor, blank func() protoreflect.Value, depth int) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.MessageKind:
		v := blank()
		s.fill(v.Message(), depth+1)
		return v
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(s.Below(4) == 1)
	case protoreflect.StringKind:
		return protoreflect.ValueOf(texts[s.Below(len(texts))])
	case protoreflect.BytesKind:
		return protoreflect.ValueOf([]byte(texts[s.Below(len(texts))]))
	}
	return number(field.Kind(), numbers[s.Below(len(numbers))])
}

func number(kind protoreflect.Kind, n uint64) protoreflect.Value {
	switch kind {
	case protoreflect.EnumKind:
		return protoreflect.ValueOf(protoreflect.EnumNumber(n))
	case protoreflect.Int32Kind:
		return protoreflect.ValueOf(int32(n))
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOf(uint32(n))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOf(int64(n))
	case protoreflect.DoubleKind:
		return protoreflect.ValueOf(float64(int64(n)))
	}
	return protoreflect.ValueOf(n)
}
