package rpc

import (
	"fmt"
	"sync/atomic"

	"google.golang.org/grpc/mem"
)

// Traffic counts messages, and their bytes without framing.
type Traffic struct{ Messages, Bytes atomic.Uint64 }

// Sent and Received count all of this process's gRPC traffic, as a client and as a server.
var Sent, Received Traffic

func (t *Traffic) count(bytes int) {
	t.Messages.Add(1)
	t.Bytes.Add(uint64(bytes))
}

// codec uses the generated marshalling code, which is several times faster than reflection.
type codec struct{}

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

func (codec) Name() string { return "proto" }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	m, ok := v.(message)
	if !ok {
		return nil, fmt.Errorf("cannot encode a %T", v)
	}
	size := m.SizeVT()
	Sent.count(size)
	if mem.IsBelowBufferPoolingThreshold(size) {
		b := make([]byte, size)
		_, err := m.MarshalToSizedBufferVT(b)
		return mem.BufferSlice{mem.SliceBuffer(b)}, err
	}
	pool := mem.DefaultBufferPool()
	b := pool.Get(size)
	_, err := m.MarshalToSizedBufferVT(*b)
	return mem.BufferSlice{mem.NewBuffer(b, pool)}, err
}

func (codec) Unmarshal(data mem.BufferSlice, v any) error {
	m, ok := v.(message)
	if !ok {
		return fmt.Errorf("cannot decode a %T", v)
	}
	Received.count(data.Len())
	b := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer b.Free()
	return m.UnmarshalVT(b.ReadOnlyData())
}
