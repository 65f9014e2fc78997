package images

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestAnAgentsSandboxInAnImage(t *testing.T) {
	model := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "an answer") }))
	defer model.Close()
	destination := fmt.Sprint("localhost:", model.Listener.Addr().(*net.TCPAddr).Port)
	config := workers(1, 2)
	config.PermitNetwork = []string{destination, "*.example:443"}
	l := start(t, config)
	image := l.busybox(t, "agent:v1", "")
	l.output(t, shell(image, "true")) // which waits for the image
	sb, err := l.Create(t.Context(), &apiv1.CreateRequest{
		Image: image, Idle: true, AllowNetwork: []string{destination, "mirror.example:443"}, OutputFiles: []string{"out"},
	})
	require.NoError(t, err)

	var shown strings.Builder
	exit, err := l.Exec(t.Context(), &apiv1.ExecRequest{
		Id: sb.Id, User: "4000", Terminal: &apiv1.Terminal{},
		Command: []string{"sh", "-c", "tty > /dev/stdout; nslookup -type=a mirror.example"},
	}, &shown, io.Discard)
	require.NoError(t, err)
	require.Zero(t, exit.ExitCode, shown.String())
	require.Regexp(t, `(?s)^/dev/pts/0.*127\.53\.0\.1`, shown.String())
	exit, err = l.Exec(t.Context(), &apiv1.ExecRequest{Id: sb.Id, Command: []string{"wget", "-qO", "out", "http://" + destination}}, &shown, &shown)
	require.NoError(t, err)
	require.Zero(t, exit.ExitCode, shown.String())

	_, err = l.SetNetwork(t.Context(), sb.Id, []string{"mirror.example:443"})
	require.NoError(t, err)
	snapshot, err := l.Snapshot(t.Context(), sb.Id, "closed", 0)
	require.NoError(t, err)
	require.Equal(t, []string{"mirror.example:443"}, snapshot.Fork.AllowNetwork, "a fork has its parent's present network")

	// By now the init has a thread to reap its visitors, and must read the output file all the same.
	_, err = l.Kill(t.Context(), sb.Id)
	require.NoError(t, err)
	result, err := l.WaitResult(t.Context(), sb.Id)
	require.NoError(t, err)
	require.Equal(t, "an answer", string(result.Files[0].Content))
}
