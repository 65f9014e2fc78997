package wire

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBytesAreDatedByWhenTheyCameAndNotByWhenTheyAreRead(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()
	var d direct
	d.init(receiver)

	const unread = 50 * time.Millisecond
	require.Eventually(t, func() bool { // the kernel takes a moment to begin stamping
		sentAt := time.Now()
		_, _ = sender.Write([]byte{1})
		time.Sleep(unread)
		n, _ := d.read(make([]byte, 1))
		return n == 1 && time.Since(d.arrivedAt()) >= unread && d.arrivedAt().After(sentAt)
	}, time.Minute, time.Millisecond)
}
