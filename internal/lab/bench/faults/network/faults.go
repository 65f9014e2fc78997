package network

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/vishvananda/netlink"
)

// An Undo ends a fault.
type Undo = func() error

// Cut silently drops what hosts send, what is sent to them, or both.
func (n *Network) Cut(hosts []netip.Addr, outbound, inbound bool) (Undo, error) {
	var rules []string
	if outbound {
		rules = append(rules, "ip saddr @hosts drop")
	}
	if inbound {
		rules = append(rules, "ip daddr @hosts drop")
	}
	return n.filter(hosts, rules...)
}

// Split cuts hosts, as one side, from all the others. The client reaches both sides.
func (n *Network) Split(hosts []netip.Addr) (Undo, error) {
	return n.filter(hosts,
		fmt.Sprintf("ip saddr %s accept", n.client), fmt.Sprintf("ip daddr %s accept", n.client),
		"ip saddr @hosts ip daddr != @hosts drop", "ip saddr != @hosts ip daddr @hosts drop")
}

// Lose drops a share of the packets from and to hosts.
func (n *Network) Lose(hosts []netip.Addr, percent float64) (Undo, error) {
	// One more than the range, so that the bound is within it even at 100%.
	drop := fmt.Sprintf("numgen random mod 1000001 <= %d drop", int(percent*10000))
	return n.filter(hosts, "ip saddr @hosts "+drop, "ip saddr != @hosts ip daddr @hosts "+drop)
}

// Delay holds back what hosts send.
func (n *Network) Delay(hosts []netip.Addr, delay time.Duration) (Undo, error) {
	return n.divert(hosts, "saddr", 2*delay+time.Second, func(tun *os.File) { echoLater(tun, delay) })
}

// divert routes the packets that have one of hosts in a field to a tun device, since not every kernel has netem. serve writes
// them back when their time has come, which it may do for so long after the undo.
func (n *Network) divert(hosts []netip.Addr, field string, linger time.Duration, serve func(tun *os.File)) (Undo, error) {
	id := int(n.faults.Add(1))
	line := &netlink.Tuntap{
		LinkAttrs: netlink.LinkAttrs{Name: fmt.Sprintf("delay%d", id)},
		Mode:      netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI, NonPersist: true, Queues: 1,
	}
	if err := inside(n.router, func() error { return netlink.LinkAdd(line) }); err != nil {
		return nil, fmt.Errorf("adding a tun device: %w", err)
	}
	tun := line.Fds[0]
	const firstTable = 1000 // clear of the kernel's own
	rule := netlink.NewRule()
	rule.Mark, rule.Table = uint32(id), firstTable+id
	err := errors.Join(
		n.inRouter.LinkSetMTU(line, mtuBytes),
		n.inRouter.LinkSetTxQLen(line, tunQueuePackets),
		n.inRouter.LinkSetUp(line),
		n.inRouter.RouteAdd(&netlink.Route{LinkIndex: line.Index, Dst: ipNet(n.subnet), Table: rule.Table}),
		n.inRouter.RuleAdd(rule),
	)
	if err != nil {
		return nil, errors.Join(err, tun.Close())
	}
	unmark, err := n.filter(hosts, fmt.Sprintf(`iifname != "delay*" ip %s @hosts meta mark set %d`, field, id))
	if err != nil {
		return nil, errors.Join(err, tun.Close())
	}
	go serve(tun)
	return func() error {
		time.AfterFunc(linger, func() { _ = tun.Close() })
		return unmark()
	}, nil
}

// maxDelayedPackets bounds a delay line. Past it the kernel drops packets, as a router would.
const maxDelayedPackets = 1 << 16

// tunQueuePackets is how many packets may wait for this process to pick them up.
const tunQueuePackets = 4096

func echoLater(tun *os.File, delay time.Duration) {
	type packet struct {
		due   time.Time
		bytes []byte
	}
	line := make(chan packet, maxDelayedPackets)
	defer close(line)
	go func() {
		for p := range line {
			time.Sleep(time.Until(p.due))
			_, _ = tun.Write(p.bytes) // a network may lose packets
		}
	}()
	buffer := make([]byte, mtuBytes)
	for {
		size, err := tun.Read(buffer)
		if err != nil {
			return
		}
		line <- packet{time.Now().Add(delay), slices.Clone(buffer[:size])}
	}
}

// filter adds a table of rules to the router. Each fault has its own, so that they can overlap.
func (n *Network) filter(hosts []netip.Addr, rules ...string) (Undo, error) {
	table := fmt.Sprintf("table ip fault%d", n.faults.Add(1))
	addresses := make([]string, len(hosts))
	for i, host := range hosts {
		addresses[i] = host.String()
	}
	err := n.nft(fmt.Sprintf(`%s {
		set hosts { type ipv4_addr; elements = { %s }; }
		chain faults { type filter hook prerouting priority 0; %s; }
	}`, table, strings.Join(addresses, ", "), strings.Join(rules, "; ")))
	if err != nil {
		return nil, err
	}
	return func() error { return n.nft("delete " + table) }, nil
}

func (n *Network) nft(script string) error {
	return inside(n.router, func() error {
		cmd := exec.Command("nft", "-f", "-")
		cmd.Stdin = strings.NewReader(script + "\n")
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("nft: %w: %s", err, out)
		}
		return nil
	})
}
