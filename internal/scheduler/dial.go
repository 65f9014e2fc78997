package scheduler

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// dialTimeout outlasts a worker's own wait for a port that does not answer.
const dialTimeout = 3 * callTimeout

// DialPort connects to a port on a live sandbox's loopback. The connection lasts until it is closed.
func (s *Scheduler) DialPort(ctx context.Context, id, service string, port uint16) (tunnel.End, error) {
	owner, err := s.owner(ctx, id)
	if err != nil {
		return nil, err
	}
	open, hangUp := s.untilLost(context.WithoutCancel(ctx), id)
	defer context.AfterFunc(ctx, hangUp)()
	tooLong := time.AfterFunc(dialTimeout, hangUp)

	stream, err := nodev1.NewWorkerClient(s.execPeers.Conn(owner)).Dial(open)
	if err == nil {
		_ = stream.Send(&nodev1.Traffic{Id: id, Service: service, Port: uint32(port)}) // Recv says why, if this fails
		_, err = stream.Recv()
	}
	if !tooLong.Stop() {
		return nil, sandbox.Unavailable("the worker of sandbox %s did not answer", id)
	} else if err != nil {
		defer hangUp()
		return nil, workerError(open, err)
	}
	return tunnel.Over(stream, hangUp), nil
}
