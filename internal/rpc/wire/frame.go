package wire

import (
	"encoding/binary"
	"io"
	"strings"

	spb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/memory/buffers"
)

// A frame is a kind, the number of its call, the length of its body, and that body.
const (
	headerBytes = 1 + 4 + 4
	// maxBodyBytes lets a whole frame fit a pooled buffer of 128 KiB, with an open or an end beside it.
	maxBodyBytes = 127 << 10
	// maxErrorBytes bounds the text of an error, which can quote a request.
	maxErrorBytes = 16 << 10
)

type kind byte

const (
	// kindOpen begins a call. Its body is the nanoseconds that it has, or zero, and its method.
	kindOpen kind = iota + 1
	// kindMessage is a whole message.
	kindMessage
	// kindLarge gives the size of a message that follows in pieces, between which other frames can pass.
	// A connection carries one at a time each way, so the next one means that this one was given up.
	kindLarge
	kindPiece
	// kindEnd says that no more messages follow. The callee's ends the call, and its body is the error.
	kindEnd
	// kindCancel says that the caller has given up.
	kindCancel
	// kindCredit says how much of a stream has been read, so that as much more may be sent.
	kindCredit
	kindPing
	kindPong
	// kindMoving says that the callee is receiving a request slowly, or is at work on one; see moving.go.
	kindMoving
	// kindOpenDated is kindOpen, after a reading of the link's clock from when the call was sent. See clock.go.
	kindOpenDated
	// kindClock is the callee's reading of that clock.
	kindClock
)

var order = binary.BigEndian

type frame struct {
	kind kind
	call uint32
	body []byte
}

func numberFrame(k kind, call uint32, n int) frame {
	return frame{k, call, order.AppendUint32(nil, uint32(n))}
}

// number is the inverse of numberFrame.
func (f frame) number() int {
	if len(f.body) != 4 {
		return 0
	}
	return int(order.Uint32(f.body))
}

// writeFrames makes one write of the frames, leaving out any that has no kind.
func writeFrames(w io.Writer, frames ...frame) error {
	size := 0
	for _, f := range frames {
		size += headerBytes + len(f.body)
	}
	buffer := buffers.Pool.Get(size)
	defer buffers.Pool.Put(buffer)
	b := (*buffer)[:0]
	for _, f := range frames {
		if f.kind != 0 {
			b = order.AppendUint32(order.AppendUint32(append(b, byte(f.kind)), f.call), uint32(len(f.body)))
			b = append(b, f.body...)
		}
	}
	_, err := w.Write(b)
	return err
}

// readFrame returns the next frame, and the buffer that holds its body.
func readFrame(r io.Reader, header *[headerBytes]byte) (frame, mem.Buffer, error) {
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return frame{}, nil, err
	}
	f, length := frame{kind: kind(header[0]), call: order.Uint32(header[1:])}, order.Uint32(header[5:])
	var buffer mem.Buffer
	switch {
	case length > maxBodyBytes:
		return frame{}, nil, errProtocol
	case mem.IsBelowBufferPoolingThreshold(int(length)):
		f.body = make([]byte, length)
		buffer = mem.SliceBuffer(f.body)
	default:
		pooled := buffers.Pool.Get(int(length))
		f.body, buffer = *pooled, mem.NewBuffer(pooled, buffers.Pool)
	}
	_, err := io.ReadFull(r, f.body)
	return f, buffer, err
}

// encodeError makes the body of a callee's end.
func encodeError(err error) []byte {
	if err == nil {
		return nil
	}
	s, ok := status.FromError(err)
	if !ok {
		s = status.FromContextError(err)
	}
	p := s.Proto()
	p.Message = strings.ToValidUTF8(p.Message[:min(len(p.Message), maxErrorBytes)], "?")
	if proto.Size(p) > maxBodyBytes {
		p.Details = nil
	}
	body, _ := proto.Marshal(p) // only bad text can fail
	return body
}

// decodeError returns io.EOF for a call that ended well.
func decodeError(body []byte) error {
	if len(body) == 0 {
		return io.EOF
	}
	var p spb.Status
	if proto.Unmarshal(body, &p) != nil || p.Code == int32(codes.OK) {
		return status.Error(codes.Internal, "the call ended with an error that cannot be read")
	}
	return status.ErrorProto(&p)
}
