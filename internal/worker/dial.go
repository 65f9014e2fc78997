package worker

import (
	"context"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Dial joins the call to a port inside a sandbox, and says so with an empty message. If the data from inside
// breaks off, the call's error says why. That is a conflict only if it was the sandbox's own doing.
func (w *worker) Dial(stream grpc.BidiStreamingServer[nodev1.Traffic, nodev1.Traffic]) error {
	req, err := stream.Recv()
	if err != nil {
		return err
	}
	b, err := w.startedWith(stream.Context(), req.Id, req.Service)
	if err != nil {
		return err
	}
	conn, err := b.dial(stream.Context(), req.Service, uint16(req.Port))
	if err != nil {
		return err
	}
	inside := &tunnel.Watched{End: conn}
	defer inside.Close()
	if err := stream.Send(&nodev1.Traffic{}); err != nil {
		return err
	}
	// Only our return ends the call, and with it a copy that is waiting on the call.
	open, hangUp := context.WithCancel(stream.Context())
	defer hangUp()
	awaitClose := func() {
		_, _ = stream.Recv() // after the end of its data, a caller can only close
		hangUp()
	}
	go tunnel.Join(afterEnd{inside, awaitClose}, tunnel.Over(stream, hangUp))
	<-open.Done()
	return inside.ReadErr()
}

// afterEnd starts then once the end of the data has been passed on.
type afterEnd struct {
	tunnel.End
	then func()
}

func (a afterEnd) CloseWrite() error {
	err := a.End.CloseWrite()
	if err == nil {
		go a.then()
	}
	return err
}
