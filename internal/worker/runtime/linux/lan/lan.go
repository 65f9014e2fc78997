// Package lan links the network namespaces of a group's services. Each gets an eth0, whose other end is on a bridge in one more
// namespace. Nothing leads from there to the host or to another group. Who may reach whom is up to each service's firewall.
package lan

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/egress"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

// Every group has the same subnet. It is a private one, as programs expect, and is no cloud's default.
const subnetBits = 27

func addressOf(member int) netip.Addr {
	return netip.AddrFrom4([4]byte{172, 29, 254, byte(2 + member)})
}

func hardwareOf(member int) net.HardwareAddr {
	return append([]byte{2, 0}, addressOf(member).AsSlice()...)
}

// Link takes namespaces that have only their loopback.
func Link(hub *os.File, members []*os.File) error {
	if hub == nil || slices.Contains(members, nil) {
		return errors.New("no network namespace could be made")
	}
	inHub, err := open(hub)
	if err != nil {
		return err
	}
	defer inHub.Close()
	bridge := &netlink.Bridge{LinkAttrs: attributes("bridge"), MulticastSnooping: new(false)}
	if err := inHub.LinkAdd(bridge); err != nil {
		return fmt.Errorf("make a bridge: %w", err)
	}
	if err := raise(inHub, bridge); err != nil {
		return err
	}
	for i, namespace := range members {
		port := &netlink.Veth{LinkAttrs: attributes(fmt.Sprint("port", i)), PeerName: "eth0", PeerHardwareAddr: hardwareOf(i), PeerNamespace: netlink.NsFd(namespace.Fd())}
		port.MasterIndex = bridge.Index
		if err := inHub.LinkAdd(port); err != nil {
			return fmt.Errorf("make a veth: %w", err)
		}
		if err := cmp.Or(raise(inHub, port), configure(namespace, i, len(members)), settle(inHub, port)); err != nil {
			return err
		}
	}
	return nil
}

func open(namespace *os.File) (*netlink.Handle, error) {
	return netlink.NewHandleAt(netns.NsHandle(namespace.Fd()), unix.NETLINK_ROUTE)
}

func attributes(name string) netlink.LinkAttrs {
	a := netlink.NewLinkAttrs()
	a.Name, a.NumTxQueues, a.NumRxQueues = name, 1, 1 // the default is a queue for each CPU
	return a
}

// raise gives a link no IPv6 address, which would take entries in the host's one table of neighbours.
func raise(h *netlink.Handle, link netlink.Link) error {
	const none = 1                          // IN6_ADDR_GEN_MODE_NONE
	_ = h.LinkSetIP6AddrGenMode(link, none) // the kernel may have no IPv6
	return h.LinkSetUp(link)
}

// settle has the kernel act on a link's carrier now. Until it has, packets are dropped, and a connection would wait a second.
func settle(h *netlink.Handle, link netlink.Link) error {
	_, err := h.LinkByIndex(link.Attrs().Index)
	return err
}

func configure(namespace *os.File, member, count int) error {
	h, err := open(namespace)
	if err != nil {
		return err
	}
	defer h.Close()
	eth0, err := h.LinkByName("eth0")
	if err != nil {
		return err
	}
	err = cmp.Or(raise(h, eth0), h.AddrAdd(eth0, &netlink.Addr{IPNet: &net.IPNet{IP: addressOf(member).AsSlice(), Mask: net.CIDRMask(subnetBits, 32)}}))
	for peer := range count {
		if peer != member { // permanent entries do not count against the host's table
			err = cmp.Or(err, h.NeighAdd(&netlink.Neigh{LinkIndex: eth0.Attrs().Index, State: netlink.NUD_PERMANENT, IP: addressOf(peer).AsSlice(), HardwareAddr: hardwareOf(peer)}))
		}
	}
	return cmp.Or(err, settle(h, eth0))
}

// PeersOf returns what one member may reach.
func PeersOf(layout *runtime.Layout, member int) (peers []egress.Peer) {
	for _, peer := range layout.Members[member].Peers {
		peers = append(peers, egress.Peer{Address: addressOf(layout.Members[peer].Interface), Names: layout.Members[peer].Names})
	}
	return peers
}

// Hosts returns one member's /etc/hosts, so that most programs find its peers without asking the worker.
func Hosts(layout *runtime.Layout, member int) string {
	hosts := "127.0.0.1\tlocalhost\n::1\tlocalhost ip6-localhost ip6-loopback\nfe00::\tip6-localnet\nff00::\tip6-mcastprefix\nff02::1\tip6-allnodes\nff02::2\tip6-allrouters\n"
	for _, peer := range PeersOf(layout, member) {
		hosts += fmt.Sprintf("%s\t%s\n", peer.Address, strings.Join(slices.Compact(slices.Clone(peer.Names)), " "))
	}
	return hosts
}
