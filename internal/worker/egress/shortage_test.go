package egress

import (
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADialWaitsForTheHostsPortsAndSaysSo(t *testing.T) {
	destination := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 9}
	for errno, waits := range map[syscall.Errno]bool{syscall.EADDRNOTAVAIL: true, syscall.ENOBUFS: true, syscall.ECONNREFUSED: false} {
		var held time.Duration
		_, err := despiteShortage(t.Context(), Sandbox{HeldUp: func(d time.Duration) { held = d }}, func() (net.Conn, error) {
			if held > 0 {
				return nil, nil
			}
			return nil, &net.OpError{Op: "dial", Addr: destination, Err: os.NewSyscallError("connect", errno)}
		})
		require.Equal(t, waits, err == nil, "%v", errno)
		require.Equal(t, waits, held >= acceptPause, "%v", errno)
	}
}
