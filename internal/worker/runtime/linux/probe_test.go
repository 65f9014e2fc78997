package linux_test

import (
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// killLeavingSocketsOpen kills an init whose sockets then stay open for a while, as they do if one of its threads is slow to exit.
func killLeavingSocketsOpen(t *testing.T, init int) {
	pidfd, err := unix.PidfdOpen(init, 0)
	require.NoError(t, err)
	defer unix.Close(pidfd)
	for theirs := range 64 {
		ours, err := unix.PidfdGetfd(pidfd, theirs, 0)
		if err == unix.EBADF {
			continue
		}
		require.NoError(t, err)
		if _, err := unix.Getsockname(ours); err != nil {
			unix.Close(ours)
			continue
		}
		time.AfterFunc(time.Second, func() { unix.Close(ours) })
	}
	require.NoError(t, syscall.Kill(init, syscall.SIGKILL))
}

func TestWhatAKilledInitCutsShortIsLostBeforeItsSocketCloses(t *testing.T) {
	t.Parallel()
	h, mark := enclose(t, linux.Config{Slots: 1}), marker()
	s := h.Begin(runtimetest.Command("sleep", mark))
	init := parent(awaitSleepers(t, mark, 1)[0])
	server := s.Converse(&apiv1.ExecRequest{OpenStdin: true, Command: []string{"python3", "-c", `
import socket, time
server = socket.create_server(("127.0.0.1", 8000))
print("listening", flush=True)
client = server.accept()
print("accepted", flush=True)
time.sleep(1000)`}})
	server.Hear("listening")
	conn, err := s.Process.Dial(t.Context(), 8000)
	require.NoError(t, err)
	defer conn.Close()
	server.Hear("accepted")

	written := make(chan error, 1)
	go func() {
		_, err := server.WriteStdin(t.Context(), make([]byte, 16<<20), true)
		written <- err
	}()
	killLeavingSocketsOpen(t, init)
	_, err = conn.Read(make([]byte, 1))
	require.NotErrorIs(t, err, io.EOF, "an answer that was cut short would look whole")
	runtimetest.RequireCode(t, apiv1.Error_lost, err)
	runtimetest.RequireCode(t, apiv1.Error_lost, <-written)
}
