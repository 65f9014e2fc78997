package rpc

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/swarmbox/swarmbox/internal/lab/protofuzz"
	"github.com/swarmbox/swarmbox/internal/memory/decodecost"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func nodeFiles() []protoreflect.FileDescriptor {
	return slices.Collect(func(yield func(protoreflect.FileDescriptor) bool) {
		protoregistry.GlobalFiles.RangeFilesByPackage(nodev1.File_node_v1_common_proto.Package(), yield)
	})
}

// everyType lists the messages of both protocols.
func everyType(f *testing.F) (types []protoreflect.MessageType) {
	for _, file := range append(nodeFiles(), apiv1.File_api_v1_api_proto) {
		for i := range file.Messages().Len() {
			found, err := protoregistry.GlobalTypes.FindMessageByName(file.Messages().Get(i).FullName())
			require.NoError(f, err)
			types = append(types, found)
		}
	}
	return types
}

// FuzzDecodingTakesNoMoreThanIsCharged repeats its input, since a bomb is something small many times over.
func FuzzDecodingTakesNoMoreThanIsCharged(f *testing.F) {
	const repeats, garbageFactor = 2000, 3 // a list that grows leaves its earlier arrays behind
	types := everyType(f)
	for number := range byte(10) {
		for _, content := range []string{"", "\x01\x01\x01\x01", "\x0a\x00", "\x0a\x7f", "\x08\x7f", "\x22\x00\x32\x00\x42\x00"} {
			f.Add(append([]byte{(number+1)<<3 | 2, byte(len(content))}, content...))
		}
	}
	f.Fuzz(func(t *testing.T, piece []byte) {
		data := bytes.Repeat(piece[:min(len(piece), 256)], repeats)
		for _, kind := range types {
			m := kind.New().Interface()
			if count, err := decodecost.Proto(data, m); err == nil {
				protofuzz.AllocatesAtMost(t, garbageFactor*(count.Bytes+int64(len(data))), func() { _ = m.(message).UnmarshalVT(data) })
			}
		}
	})
}

// FuzzCodec reads the bytes as every message of both protocols.
func FuzzCodec(f *testing.F) {
	types := everyType(f)
	seed, err := (&apiv1.CreateBatchRequest{Requests: []*apiv1.CreateRequest{{Command: []string{"true"}, Env: map[string]string{"a": "b"}}}}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, kind := range types {
			m, again := kind.New().Interface(), kind.New().Interface()
			if (codec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, m) != nil {
				continue
			}
			encoded, err := codec{}.Marshal(m)
			require.NoError(t, err)
			require.NoError(t, codec{}.Unmarshal(encoded, again))
			require.True(t, proto.Equal(m, again), kind.Descriptor().FullName())
		}
	})
}
