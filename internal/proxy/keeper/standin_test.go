package keeper

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/process/stop"
)

func TestTheTimeThatACommandIsStoppedIsNoStallOfTheServer(t *testing.T) {
	command := exec.Command("sleep", "600")
	require.NoError(t, command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	require.NoError(t, stop.Process(command.Process.Pid))
	link, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET, 0)
	require.NoError(t, err)
	defer unix.Close(link[0])
	waiting := &heldSocket{inCall: true, looks: int(deadAfter / lookEvery)}
	s := &standIn{link: link[0], listener: -1, command: command.Process, held: map[uint64]*heldSocket{1: waiting}}
	go func() {
		time.Sleep(time.Second)
		_ = command.Process.Signal(unix.SIGCONT)
		time.Sleep(200 * time.Millisecond) // the server wakes a little later
		_ = unix.Close(link[1])
	}()
	require.True(t, s.awaitServer())
}
