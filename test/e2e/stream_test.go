package e2e

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/rpc"
	keys "github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestAStreamAnswersMostOfABatchWhileOneCellIsStopped(t *testing.T) {
	const cells, stopped = 2, 1
	c, a := start(t, cluster.Plan{Cells: cells, Workers: workers(6, 20)})
	conn := rpc.Network{}.DialPublic(strings.TrimPrefix(a.urls[0], "http://"))
	defer conn.Close()

	batch := &apiv1.CreateBatchRequest{Requests: []*apiv1.CreateRequest{{Run: "r", Key: "no command"}}}
	open, held := map[uint32]bool{0: true}, map[uint32]bool{}
	for i := uint32(1); i <= 20; i++ {
		request := &apiv1.CreateRequest{Run: "r", Key: fmt.Sprint(i), Command: []string{"true"}}
		batch.Requests, open[i] = append(batch.Requests, request), true
		if keys.KeyOf(request).Home(topology.FirstHomes(cells)) == stopped {
			held[i] = true
		}
	}
	require.NotEmpty(t, held)
	var paused []*cluster.Node
	for _, w := range c.Role(cluster.Worker) {
		if w.Cell == stopped {
			paused = append(paused, w)
		}
	}
	cluster.Each(paused, (*cluster.Node).Pause)

	stream, err := apiv1.NewSwarmboxClient(conn).CreateStream(t.Context(), batch)
	require.NoError(t, err)
	receiveUntil := func(left int) {
		for len(open) > left {
			some, err := stream.Recv()
			require.NoError(t, err)
			for n, i := range some.Indexes {
				require.True(t, open[i], "request %d was answered twice", i)
				delete(open, i)
				if answer := some.Answers[n]; i == 0 {
					require.Equal(t, apiv1.Error_bad_request, answer.Error.GetCode())
				} else if !held[i] {
					require.NotNil(t, answer.Sandbox, answer.Error)
				}
			}
		}
	}
	receiveUntil(len(held))
	require.Equal(t, held, open, "only keys whose witnesses are stopped have to wait")

	cluster.Each(paused, (*cluster.Node).Resume)
	receiveUntil(0)
	_, err = stream.Recv()
	require.Equal(t, io.EOF, err)
}
