package rpc

import (
	"context"
	"net"
	"net/netip"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/lab/bench/faults/network"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

type emptyFleet struct {
	apiv1.UnimplementedSwarmboxServer
}

func (emptyFleet) GetFleet(context.Context, *apiv1.GetFleetRequest) (*apiv1.Fleet, error) {
	return &apiv1.Fleet{}, nil
}

// See journal/bugs/creates-time-out-as-links-turn-slow.md.
func TestAConnectionOutlivesItsLinkTurningSlow(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	t.Parallel()
	const oneWay, callEvery, calls = 900 * time.Millisecond, 150 * time.Millisecond, 25
	links, err := network.New()
	require.NoError(t, err)
	defer links.Close()
	host, err := links.AddHost()
	require.NoError(t, err)
	var listener net.Listener
	var listening, calling errgroup.Group
	listening.Go(func() (err error) {
		runtime.LockOSThread() // for good, so that the thread ends with this goroutine
		if err := links.Enter(host); err != nil {
			return err
		}
		listener, err = net.Listen("tcp", netip.AddrPortFrom(host, 0).String())
		return err
	})
	require.NoError(t, listening.Wait())
	server := Network{}.NewServer(0)
	apiv1.RegisterSwarmboxServer(server, emptyFleet{})
	go server.Serve(t.Context(), listener)
	conn := Network{}.DialNode(Target{Address: listener.Addr().String()})
	defer conn.Close()
	call := func() error {
		_, err := apiv1.NewSwarmboxClient(conn).GetFleet(t.Context(), &apiv1.GetFleetRequest{})
		return err
	}
	for range 20 { // so that TCP expects quick answers
		require.NoError(t, call())
	}

	// The first call is slow only on its way back, and the rest both ways.
	undo, err := links.Delay([]netip.Addr{host}, oneWay)
	require.NoError(t, err)
	defer undo()
	calling.Go(call)
	undo, err = links.Delay([]netip.Addr{links.Client()}, oneWay)
	require.NoError(t, err)
	defer undo()
	for range calls {
		time.Sleep(callEvery)
		calling.Go(call)
	}
	require.NoError(t, calling.Wait())
}
