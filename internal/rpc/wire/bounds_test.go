package wire

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swarmbox/swarmbox/internal/lab/protofuzz"
	"github.com/swarmbox/swarmbox/internal/memory/budget"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// hello is a whole greeting, to a node whose identity is all zeros.
var hello = greeting + string(make([]byte, identityBytes))

// rawConn is for a caller that breaks the rules.
func rawConn(t testing.TB, address, says string) net.Conn {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(patience)))
	_, err = io.WriteString(conn, says)
	require.NoError(t, err)
	return conn
}

func opening(id uint32, method string) frame {
	return frame{kindOpen, id, append(make([]byte, 8), "/fake/"+method...)}
}

// firstEnd returns the error of the first call to end.
func firstEnd(t *testing.T, conn net.Conn) error {
	_, err := io.ReadFull(conn, make([]byte, len(hello)))
	require.NoError(t, err)
	f, _, err := readFrame(conn, new([headerBytes]byte))
	require.NoError(t, err)
	require.Equal(t, kindEnd, f.kind)
	return decodeError(f.body)
}

func TestIdleStrangersMakeWay(t *testing.T) {
	t.Parallel()
	f := new(fake)
	address := f.serve(t)
	oldest := rawConn(t, address, "")
	for range portLimits.Strangers + 50 {
		rawConn(t, address, "")
	}
	_, err := ask(t.Context(), dial(t, address), nil, grpc.WaitForReady(true))
	require.NoError(t, err)
	require.NoError(t, oldest.SetDeadline(time.Now().Add(time.Second)))
	_, err = oldest.Read(make([]byte, 1))
	require.Equal(t, io.EOF, err)
}

func TestSilentStrangerIsDropped(t *testing.T) {
	t.Parallel()
	_, err := rawConn(t, new(fake).serve(t), "").Read(make([]byte, 1))
	require.Equal(t, io.EOF, err)
}

func TestCancellingDoesNotMakeRoomForMoreHandlers(t *testing.T) {
	conn := rawConn(t, (&fake{stream: func(grpc.ServerStream) error { <-t.Context().Done(); return nil }}).serve(t), hello)
	var frames []frame
	for id := range uint32(maxHandlers + 1) {
		frames = append(frames, opening(id, "Stream"), frame{kind: kindCancel, call: id})
	}
	require.NoError(t, writeFrames(conn, frames...))
	require.EqualError(t, firstEnd(t, conn), errBusy.Error())
}

func TestRequestsAreBoundedBeforeTheyAreRead(t *testing.T) {
	address := new(fake).serve(t)
	conn := rawConn(t, address, hello)
	require.NoError(t, writeFrames(conn, opening(1, "Unary"), numberFrame(kindLarge, 1, config.MaxMessageBytes+1)))
	require.Equal(t, codes.ResourceExhausted, status.Code(firstEnd(t, conn)))

	conn = rawConn(t, address, hello)
	for id := range uint32(memoryBytes/messageCopies/config.MaxMessageBytes + 1) {
		require.NoError(t, writeFrames(conn, opening(id, "Unary"), numberFrame(kindLarge, id, config.MaxMessageBytes)))
	}
	require.EqualError(t, firstEnd(t, conn), errBusy.Error())
}

func TestManyConnectionsShareOneBound(t *testing.T) {
	f := new(fake)
	address := f.serve(t)
	ends := make(chan error)
	for range 32 {
		conn := rawConn(t, address, hello)
		require.NoError(t, writeFrames(conn, opening(1, "Unary"), numberFrame(kindLarge, 1, config.MaxMessageBytes)))
		go func() {
			_, err := io.ReadFull(conn, make([]byte, len(hello)+1))
			select {
			case ends <- err:
			case <-t.Context().Done():
			}
		}()
	}
	for range 32 - memoryBytes/messageCopies/config.MaxMessageBytes {
		require.NotErrorIs(t, <-ends, os.ErrDeadlineExceeded, "it should have been refused")
	}
	conn := dial(t, address)
	_, err := ask(t.Context(), conn, nil)
	require.NoError(t, err, "a small call finds room")
	require.Eventually(t, func() bool {
		_, err := ask(t.Context(), conn, make([]byte, config.MaxMessageBytes-100))
		return err == nil
	}, patience, 100*poll, "and a large one gets that of a sender who has stalled")
}

func TestARequestIsWeighedBeforeItIsDecoded(t *testing.T) {
	f := &fake{stream: func(s grpc.ServerStream) error { return s.RecvMsg(&apiv1.CreateBatchRequest{}) }}
	empties := bytes.Repeat([]byte{1<<3 | 2, 0}, 8<<20)
	request := &blob{}
	request.ProtoReflect().SetUnknown(empties)
	stream := openStream(t.Context(), t, dial(t, f.serve(t)))
	require.NoError(t, stream.SendMsg(request))
	require.EqualError(t, stream.RecvMsg(request), errBusy.Error())
}

func TestSenderThatIgnoresItsWindowIsRefused(t *testing.T) {
	conn := rawConn(t, (&fake{stream: func(s grpc.ServerStream) error { <-s.Context().Done(); return nil }}).serve(t), hello)
	frames := []frame{opening(1, "Stream")}
	for range windowBytes/messageOverhead + 1 {
		frames = append(frames, frame{kind: kindMessage, call: 1})
	}
	require.NoError(t, writeFrames(conn, frames...))
	require.ErrorContains(t, firstEnd(t, conn), "not asked for")
}

func TestCallerThatNeverReadsIsDropped(t *testing.T) {
	f := new(fake)
	f.DeadAfter = patience
	conn := rawConn(t, f.serve(t), hello)
	var err error
	for unknown := opening(1, string(make([]byte, 100))); err == nil; {
		err = writeFrames(conn, unknown, unknown, unknown, unknown)
	}
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

// hostile returns a server to which every caller is one peer that it does not trust.
func hostile(f *fake) *fake {
	f.Peer, f.Memory = func(*tls.ConnectionState) string { return "worker" }, NewBudget()
	return f
}

func TestAPeerHasOnlyItsPartHoweverManyConnectionsItMakes(t *testing.T) {
	f := hostile(new(fake))
	address := f.serve(t)
	stalled := rawConn(t, address, hello)
	require.NoError(t, writeFrames(stalled, opening(1, "Unary"), numberFrame(kindLarge, 1, peerBytes/messageCopies*3/4)))
	require.Eventually(t, func() bool { return f.Memory.Used() > peerBytes/2 }, patience, poll)

	conn := dial(t, address)
	_, err := ask(t.Context(), conn, make([]byte, peerBytes/4))
	require.EqualError(t, err, errBusy.Error())
	_, err = ask(t.Context(), conn, make([]byte, 1<<20))
	require.NoError(t, err, "it failed that call alone")
	require.NoError(t, stalled.Close())
	require.Eventually(t, func() bool { return f.Memory.Used() == 0 }, patience, poll)
}

func TestUnreadErrorsComeOutOfAPeersPart(t *testing.T) {
	f := hostile(new(fake))
	f.DeadAfter, f.Memory = patience, budget.NewPerPeer(memoryBytes, 10<<20)
	address := f.serve(t)
	flood := slices.Repeat([]frame{opening(1, string(make([]byte, 100)))}, 60_000) // over 20 MiB of errors
	var conns []net.Conn
	for range 4 {
		conns = append(conns, rawConn(t, address, hello))
		_ = writeFrames(conns[len(conns)-1], flood...)
	}
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(conns, func(conn net.Conn) bool { return writeFrames(conn, frame{kind: kindPong}) != nil })
	}, patience, poll)
	for _, conn := range conns {
		_ = conn.Close()
	}
	require.Eventually(t, func() bool { return f.Memory.Used() == 0 }, patience, poll)
}

func TestAnAnswerIsMeasuredBeforeItIsEncoded(t *testing.T) {
	megabyte := &apiv1.File{Content: make([]byte, 1<<20)}
	f := &fake{stream: func(s grpc.ServerStream) error {
		return s.SendMsg(&apiv1.Result{Files: slices.Repeat([]*apiv1.File{megabyte}, 2000)})
	}}
	conn := dial(t, f.serve(t))
	protofuzz.AllocatesAtMost(t, 32<<20, func() {
		require.Equal(t, codes.ResourceExhausted, status.Code(openStream(t.Context(), t, conn).RecvMsg(&blob{})))
	})
}

func TestRepliesOfAPeerThatIsNotTrustedAreChargedAndChecked(t *testing.T) {
	wary := config
	wary.Peer, wary.Memory = func(*tls.ConnectionState) string { return "worker" }, NewBudget()
	conn := Dial(wary, new(fake).serve(t), Identity{}, patience)
	defer conn.Close()
	echo := func(unknown []byte, into any) error {
		request := &blob{}
		request.ProtoReflect().SetUnknown(unknown)
		stream := openStream(t.Context(), t, conn)
		require.NoError(t, stream.SendMsg(request))
		return stream.RecvMsg(into)
	}
	require.EqualError(t, echo(bytes.Repeat([]byte{6<<3 | 2, 0}, 1<<20), &apiv1.Result{}), errBusy.Error())
	require.ErrorContains(t, echo([]byte{8<<3 | 2, 1, 0xff}, &apiv1.Result{}), "UTF-8")
	_, err := ask(t.Context(), conn, make([]byte, peerBytes/messageCopies+includedBytes))
	require.EqualError(t, err, errBusy.Error())

	stream := openStream(t.Context(), t, conn)
	for range 2 * peerBytes >> 20 { // a stream pays for one message at a time
		require.NoError(t, stream.SendMsg(&blob{Value: make([]byte, 1<<20)}))
		require.NoError(t, stream.RecvMsg(&blob{}))
	}
	require.NoError(t, stream.CloseSend())
	require.Equal(t, io.EOF, stream.RecvMsg(&blob{}))
	require.Zero(t, wary.Memory.Used())
}

func TestStreamsThatAreNotBeingReadDoNotUseUpAPeersPart(t *testing.T) {
	const pieces = 4
	var sent sync.WaitGroup
	f := &fake{stream: func(s grpc.ServerStream) (err error) {
		defer sent.Done()
		for range pieces {
			err = cmp.Or(err, s.SendMsg(&blob{Value: make([]byte, windowBytes/pieces)}))
		}
		return err
	}}
	wary := config
	wary.Peer, wary.Memory = func(*tls.ConnectionState) string { return "worker" }, budget.NewPerPeer(memoryBytes, 1<<20)
	conn := Dial(wary, f.serve(t), Identity{}, patience)
	defer conn.Close()
	var streams []grpc.ClientStream
	for range 20 {
		sent.Add(1)
		streams = append(streams, openStream(t.Context(), t, conn))
	}
	sent.Wait()
	_, err := ask(t.Context(), conn, nil) // which comes after all that they sent
	require.NoError(t, err)
	for _, stream := range streams {
		for range pieces {
			require.NoError(t, stream.RecvMsg(&blob{}))
		}
	}
}

// FuzzFrames sends anything after the greeting. The server must let go, and serve others.
func FuzzFrames(f *testing.F) {
	for _, frames := range [][]frame{
		{opening(1, "Unary"), {kindMessage, 1, nil}, {kindMessage, 1, nil}, {kindEnd, 1, nil}},
		{opening(1, "Stream"), numberFrame(kindLarge, 1, 2), {kindPiece, 1, []byte{10, 0}}, numberFrame(kindCredit, 1, -1)},
		{{kindPing, 0, nil}, {kindPiece, 7, nil}},
		{opening(1, "Unary"), opening(1, "Unary")},
		{{kindCancel, 1, nil}, {kindOpen, 1, nil}},
	} {
		var b bytes.Buffer
		require.NoError(f, writeFrames(&b, frames...))
		f.Add(b.Bytes())
	}
	address := new(fake).serve(f)
	bystander := dial(f, address)
	f.Fuzz(func(t *testing.T, data []byte) {
		conn := rawConn(t, address, hello).(*net.TCPConn)
		var err error
		// Thirty bytes can open a call, and a frame's header can have its body's buffer made.
		protofuzz.AllocatesAtMost(t, int64(len(data))*callBytes/30+2*maxBodyBytes, func() {
			_, _ = conn.Write(data)
			_ = conn.CloseWrite()
			_, err = io.Copy(io.Discard, conn)
		})
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		_ = conn.SetLinger(0) // or the fuzzer runs out of ports
		_, err = ask(context.Background(), bystander, nil)
		require.NoError(t, err)
	})
}

func TestCallsThatWaitLeaveRoomForUrgentOnes(t *testing.T) {
	const room = 16
	f := new(fake)
	f.Memory, f.Urgent = budget.New(room*callBytes), map[string]bool{"/fake/Unary": true}
	f.stream = func(stream grpc.ServerStream) error {
		_ = stream.RecvMsg(new(blob)) // it is then busy, and cannot be evicted
		<-t.Context().Done()
		return nil
	}
	address := f.serve(t)
	conn := rawConn(t, address, hello)
	for id := range uint32(room + 1) {
		require.NoError(t, writeFrames(conn, opening(id, "Stream"), frame{kind: kindMessage, call: id}))
	}
	require.EqualError(t, firstEnd(t, conn), errBusy.Error())
	_, err := ask(t.Context(), dial(t, address), nil)
	require.NoError(t, err)
}
