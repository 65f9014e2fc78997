package network

import (
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A host is a UDP socket in a namespace.
type host struct {
	netip.Addr
	conn *net.UDPConn
}

// threeHosts returns two hosts and the client.
func threeHosts(t *testing.T) (n *Network, a, b, client host) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	n, err := New()
	require.NoError(t, err)
	t.Cleanup(n.Close)
	listen := func(h *host) (err error) {
		h.conn, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(h.Addr, 0)))
		t.Cleanup(func() { h.conn.Close() })
		return err
	}
	for _, h := range []*host{&a, &b} {
		h.Addr, err = n.AddHost()
		require.NoError(t, err)
		require.NoError(t, inside(n.hosts[h.Addr], func() error { return listen(h) }))
	}
	client.Addr = n.client
	require.NoError(t, listen(&client))
	return n, a, b, client
}

// arrives sends a packet. It waits long for one that should arrive, and briefly for one that should not.
func arrives(t *testing.T, want bool, from, to host) {
	t.Helper()
	patience := map[bool]time.Duration{true: 10 * time.Second, false: 100 * time.Millisecond}[want]
	_, err := from.conn.WriteTo([]byte("x"), to.conn.LocalAddr())
	require.NoError(t, err)
	require.NoError(t, to.conn.SetReadDeadline(time.Now().Add(patience)))
	_, err = to.conn.Read(make([]byte, 1))
	require.Equal(t, want, err == nil, "from %s to %s", from.Addr, to.Addr)
}

func TestCuts(t *testing.T) {
	n, a, b, client := threeHosts(t)
	victim := []netip.Addr{a.Addr}
	for name, c := range map[string]struct {
		do                        func() (Undo, error)
		sends, hears, hearsClient bool
	}{
		"both ways":  {func() (Undo, error) { return n.Cut(victim, true, true) }, false, false, false},
		"outbound":   {func() (Undo, error) { return n.Cut(victim, true, false) }, false, true, true},
		"inbound":    {func() (Undo, error) { return n.Cut(victim, false, true) }, true, false, false},
		"split":      {func() (Undo, error) { return n.Split(victim) }, false, false, true},
		"total loss": {func() (Undo, error) { return n.Lose(victim, 100) }, false, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			undo, err := c.do()
			require.NoError(t, err)
			arrives(t, c.sends, a, b)
			arrives(t, c.hears, b, a)
			arrives(t, c.hearsClient, client, a)
			arrives(t, true, b, client)
			require.NoError(t, undo())
			arrives(t, true, a, b)
			arrives(t, true, b, a)
		})
	}
}

func TestDelay(t *testing.T) {
	n, a, b, _ := threeHosts(t)
	const delay = 200 * time.Millisecond
	undo, err := n.Delay([]netip.Addr{a.Addr}, delay)
	require.NoError(t, err)
	start := time.Now()
	arrives(t, true, a, b)
	require.GreaterOrEqual(t, time.Since(start), delay)
	require.NoError(t, undo())
	arrives(t, true, a, b)
}
