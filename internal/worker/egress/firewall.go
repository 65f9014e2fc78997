package egress

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

var (
	localhost = netip.MustParseAddr("127.0.0.1")
	loopback  = netip.MustParsePrefix("127.0.0.0/8")
	// The first address of aliasRange is the gateway's own: see helper/src/gateway.c in the runtime.
	aliasRange     = netip.MustParsePrefix("127.53.0.0/16")
	gatewayAddress = netip.AddrPortFrom(aliasRange.Addr(), dnsPort)
)

const (
	dnsPort = 53
	// inwardTTL marks the worker's connections into the sandbox, which are made with no right to set SO_MARK. See helper/src/network.c.
	inwardTTL = 253
	// A packet passes sendChain as it leaves a program, and deliverChain as it comes back in from the loopback.
	sendChain, deliverChain, refusedSet = "send", "deliver", "refused"
)

// A firewall is the rules in one sandbox's network namespace. They make a refusal the error of connect itself, at no cost to
// the worker. They do not know names or nodes, and so let through a little that the gateway then resets.
type firewall struct {
	mu     sync.Mutex
	socket *os.File
	peers  []Peer
	made   bool
}

// set replaces the rules in one step.
func (f *firewall) set(policy sandbox.NetworkPolicy) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	var b batch
	if f.made {
		b.flushRules()
	} else {
		b.addTable()
		b.addChain(sendChain, unix.NF_INET_LOCAL_OUT)
		b.addChain(deliverChain, unix.NF_INET_PRE_ROUTING)
		b.addDestinationSet(refusedSet, sandbox.MaxRefused)
	}
	addPeerRules(&b, f.peers)
	addRules(&b, policy)
	if err := b.commit(f.socket); err != nil {
		return fmt.Errorf("set the sandbox's firewall, which needs the kernel's nf_tables, nft_tproxy and nft_reject: %w", err)
	}
	f.made = true
	return nil
}

// addPeerRules lets nothing out of a service's device but to its peers. Any other address would be asked for on the whole
// bridge, and would take an entry in the host's one table of neighbours.
func addPeerRules(b *batch, peers []Peer) {
	if len(peers) == 0 {
		return
	}
	for _, peer := range peers {
		match := addressIn(netip.PrefixFrom(peer.Address, peer.Address.BitLen()))
		b.addRule(sendChain, match, accept)
		b.addRule(deliverChain, match, accept)
	}
	b.addRule(sendChain, leavesLoopback, protocolIs(unix.IPPROTO_TCP), reset)
	b.addRule(sendChain, leavesLoopback, drop)
}

func addRules(b *batch, policy sandbox.NetworkPolicy) {
	tcp, udp := protocolIs(unix.IPPROTO_TCP), protocolIs(unix.IPPROTO_UDP)
	dns, toGateway := slices.Concat(udp, portIn(dnsPort, dnsPort)), slices.Concat(redirectTo(gatewayAddress), accept)
	ownLoopback := slices.Concat(addressIn(loopback), addressNotIn(aliasRange))
	refuse := func(match expressions) {
		b.addRule(sendChain, match, tcp, addDestinationTo(refusedSet))
		b.addRule(sendChain, match, tcp, reset)
	}
	refuseAll := func(ranges []netip.Prefix) {
		for _, addresses := range ranges {
			if addresses.Addr().Is4() {
				refuse(addressIn(addresses))
			}
		}
	}
	allowEach := func(addressesOf func(sandbox.NetworkRule) (netip.Prefix, bool), except []netip.Prefix) {
		for _, rule := range policy {
			if addresses, ok := addressesOf(rule); ok {
				refuseAll(except)
				except = nil
				b.addRule(sendChain, tcp, portIn(rule.FirstPort, rule.LastPort), addressIn(addresses), accept)
			}
		}
	}

	b.addRule(sendChain, ownLoopback, accept) // which has the gateway's answers too
	b.addRule(sendChain, tcp, isNotSYN, accept)
	b.addRule(sendChain, dns, accept)
	allowEach(func(r sandbox.NetworkRule) (netip.Prefix, bool) { return aliasRange, !r.Addresses.IsValid() }, nil)
	allowEach(func(r sandbox.NetworkRule) (netip.Prefix, bool) { return r.Addresses, r.Addresses.IsValid() }, sandbox.Unroutable)
	allowEach(func(r sandbox.NetworkRule) (netip.Prefix, bool) {
		return netip.PrefixFrom(netip.IPv4Unspecified(), 0), r.IsInternet()
	}, sandbox.NotPublic)
	refuse(nil)
	b.addRule(sendChain, udp, addDestinationTo(refusedSet))
	b.addRule(sendChain, drop)

	b.addRule(deliverChain, tcp, ownLoopback, ttlIs(inwardTTL), accept)
	for _, rule := range policy {
		if rule.Name == "localhost" {
			rule.Addresses = netip.PrefixFrom(localhost, localhost.BitLen())
		}
		if rule.Addresses.Addr().IsLoopback() { // these ports of the loopback are the host's
			b.addRule(deliverChain, tcp, portIn(rule.FirstPort, rule.LastPort), addressIn(rule.Addresses), toGateway)
		}
	}
	b.addRule(deliverChain, dns, toGateway)
	b.addRule(deliverChain, ownLoopback, accept)
	b.addRule(deliverChain, tcp, toGateway)
}

// refused returns nothing once the socket is closed.
func (f *firewall) refused() (list []netip.AddrPort) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, key := range readSet(f.socket, refusedSet) {
		list = append(list, netip.AddrPortFrom(netip.AddrFrom4([4]byte(key)), binary.BigEndian.Uint16(key[4:])))
	}
	return list
}
