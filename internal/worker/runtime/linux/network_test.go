package linux_test

import (
	"io"
	"net"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
)

func TestAnUploadWhoseProgramTheHostKillsIsReset(t *testing.T) {
	needTracing(t)
	t.Parallel()
	server, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer server.Close()
	mark, port := marker(), strconv.Itoa(server.Addr().(*net.TCPAddr).Port)
	spec := runtimetest.Command("bash", "-c", `(exec sleep $0 3<>/dev/tcp/127.0.0.1/$1); sleep 3`, mark, port)
	spec.AllowNetwork = []string{server.Addr().String()}
	s := enclose(t, linux.Config{}).Begin(spec)
	upload, err := server.Accept()
	require.NoError(t, err)
	defer upload.Close()
	signalAll(awaitSleepers(t, mark, 1), syscall.SIGKILL)
	_, err = io.ReadAll(upload)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.Nil(t, s.Wait())
}
