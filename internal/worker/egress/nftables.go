package egress

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// This is the little of nf_tables' protocol that firewall.go needs. Libraries open their own socket, by entering the
// namespace, which a worker that is not root cannot do.

const table = "swarmbox"

func attribute(kind int, value []byte) []byte { return nl.NewRtAttr(kind, value).Serialize() }
func text(kind int, value string) []byte      { return attribute(kind, nl.ZeroTerminated(value)) }
func number(kind int, value uint32) []byte    { return attribute(kind, nl.BEUint32Attr(value)) }
func nested(kind int, parts ...[]byte) []byte {
	return attribute(kind|unix.NLA_F_NESTED, slices.Concat(parts...))
}
func data(kind int, value []byte) []byte { return nested(kind, attribute(unix.NFTA_DATA_VALUE, value)) }

// expressions are part of a rule: tests, each of which ends the rule if it fails, and actions.
type expressions = []byte

func expression(name string, attributes ...[]byte) expressions {
	return nested(unix.NFTA_LIST_ELEM, text(unix.NFTA_EXPR_NAME, name), nested(unix.NFTA_EXPR_DATA, attributes...))
}

const firstRegister, secondRegister = unix.NFT_REG32_00, unix.NFT_REG32_01

func load(register, header, offset, size uint32) expressions {
	return expression("payload", number(unix.NFTA_PAYLOAD_DREG, register), number(unix.NFTA_PAYLOAD_BASE, header),
		number(unix.NFTA_PAYLOAD_OFFSET, offset), number(unix.NFTA_PAYLOAD_LEN, size))
}

func constant(register uint32, value []byte) expressions {
	return expression("immediate", number(unix.NFTA_IMMEDIATE_DREG, register), nested(unix.NFTA_IMMEDIATE_DATA, value))
}

func verdict(code uint32) expressions {
	return constant(unix.NFT_REG_VERDICT, nested(unix.NFTA_DATA_VERDICT, number(unix.NFTA_VERDICT_CODE, code)))
}

func compare(operator uint32, value ...byte) expressions {
	return expression("cmp", number(unix.NFTA_CMP_SREG, firstRegister), number(unix.NFTA_CMP_OP, operator), data(unix.NFTA_CMP_DATA, value))
}

func mask(bits ...byte) expressions {
	return expression("bitwise", number(unix.NFTA_BITWISE_SREG, firstRegister), number(unix.NFTA_BITWISE_DREG, firstRegister),
		number(unix.NFTA_BITWISE_LEN, uint32(len(bits))), data(unix.NFTA_BITWISE_MASK, bits), data(unix.NFTA_BITWISE_XOR, make([]byte, len(bits))))
}

const dropCode, acceptCode, synFlag, loopbackIndex = 0, 1, 2, 1

var (
	loadAddress    = load(firstRegister, unix.NFT_PAYLOAD_NETWORK_HEADER, 16, 4)
	isNotSYN       = slices.Concat(load(firstRegister, unix.NFT_PAYLOAD_TRANSPORT_HEADER, 13, 1), mask(synFlag), compare(unix.NFT_CMP_EQ, 0))
	leavesLoopback = slices.Concat(expression("meta", number(unix.NFTA_META_DREG, firstRegister), number(unix.NFTA_META_KEY, unix.NFT_META_OIF)),
		compare(unix.NFT_CMP_NEQ, binary.NativeEndian.AppendUint32(nil, loopbackIndex)...))
	accept, drop = verdict(acceptCode), verdict(dropCode)
	reset        = expression("reject", number(unix.NFTA_REJECT_TYPE, unix.NFT_REJECT_TCP_RST))
)

func loadPort(register uint32) expressions {
	return load(register, unix.NFT_PAYLOAD_TRANSPORT_HEADER, 2, 2)
}

func protocolIs(protocol byte) expressions {
	return slices.Concat(load(firstRegister, unix.NFT_PAYLOAD_NETWORK_HEADER, 9, 1), compare(unix.NFT_CMP_EQ, protocol))
}

func ttlIs(ttl byte) expressions {
	return slices.Concat(load(firstRegister, unix.NFT_PAYLOAD_NETWORK_HEADER, 8, 1), compare(unix.NFT_CMP_EQ, ttl))
}

func portIn(first, last uint16) expressions {
	return slices.Concat(loadPort(firstRegister), compare(unix.NFT_CMP_GTE, nl.BEUint16Attr(first)...), compare(unix.NFT_CMP_LTE, nl.BEUint16Attr(last)...))
}

func addressIn(p netip.Prefix) expressions    { return compareAddress(unix.NFT_CMP_EQ, p) }
func addressNotIn(p netip.Prefix) expressions { return compareAddress(unix.NFT_CMP_NEQ, p) }

func compareAddress(operator uint32, p netip.Prefix) expressions {
	return slices.Concat(loadAddress, mask(net.CIDRMask(p.Bits(), 32)...), compare(operator, p.Addr().AsSlice()...))
}

// redirectTo delivers a packet to a transparent socket, with its addresses unchanged. That needs no tracking of connections.
func redirectTo(to netip.AddrPort) expressions {
	const family, addressRegister, portRegister = 1, 2, 3 // NFTA_TPROXY_*
	return slices.Concat(
		constant(firstRegister, attribute(unix.NFTA_DATA_VALUE, to.Addr().AsSlice())),
		constant(secondRegister, attribute(unix.NFTA_DATA_VALUE, nl.BEUint16Attr(to.Port()))),
		expression("tproxy", number(family, unix.NFPROTO_IPV4), number(addressRegister, firstRegister), number(portRegister, secondRegister)))
}

// addDestinationTo ends its rule if the set is full.
func addDestinationTo(set string) expressions {
	return slices.Concat(loadAddress, loadPort(secondRegister), expression("dynset",
		text(unix.NFTA_DYNSET_SET_NAME, set), number(unix.NFTA_DYNSET_OP, unix.NFT_DYNSET_OP_ADD), number(unix.NFTA_DYNSET_SREG_KEY, firstRegister)))
}

func message(kind, flags uint16, family byte, resource uint16, attributes ...[]byte) []byte {
	body := slices.Concat([]byte{family, unix.NFNETLINK_V0}, nl.BEUint16Attr(resource), slices.Concat(attributes...))
	head, _ := binary.Append(nil, binary.NativeEndian, unix.NlMsghdr{Len: uint32(unix.SizeofNlMsghdr + len(body)), Type: kind, Flags: unix.NLM_F_REQUEST | flags})
	return append(head, body...)
}

// request is about the table, whose name is attribute 1 of every kind.
func request(kind, flags uint16, attributes ...[]byte) []byte {
	return message(unix.NFNL_SUBSYS_NFTABLES<<8|kind, flags, unix.NFPROTO_IPV4, 0, text(1, table), slices.Concat(attributes...))
}

// A batch is changes that take effect together.
type batch struct{ bytes.Buffer }

func (b *batch) addTable()   { b.Write(request(unix.NFT_MSG_NEWTABLE, unix.NLM_F_CREATE)) }
func (b *batch) flushRules() { b.Write(request(unix.NFT_MSG_DELRULE, 0)) }

func (b *batch) addChain(name string, hook uint32) {
	b.Write(request(unix.NFT_MSG_NEWCHAIN, unix.NLM_F_CREATE, text(unix.NFTA_CHAIN_NAME, name),
		nested(unix.NFTA_CHAIN_HOOK, number(unix.NFTA_HOOK_HOOKNUM, hook), number(unix.NFTA_HOOK_PRIORITY, 0))))
}

// destinationBytes holds an address, a port and padding.
const destinationBytes = 8

func (b *batch) addDestinationSet(name string, size uint32) {
	b.Write(request(unix.NFT_MSG_NEWSET, unix.NLM_F_CREATE, text(unix.NFTA_SET_NAME, name), number(unix.NFTA_SET_ID, 1), number(unix.NFTA_SET_FLAGS, unix.NFT_SET_EVAL),
		number(unix.NFTA_SET_KEY_LEN, destinationBytes), nested(unix.NFTA_SET_DESC, number(unix.NFTA_SET_DESC_SIZE, size))))
}

func (b *batch) addRule(chain string, parts ...expressions) {
	b.Write(request(unix.NFT_MSG_NEWRULE, unix.NLM_F_CREATE|unix.NLM_F_APPEND, text(unix.NFTA_RULE_CHAIN, chain), nested(unix.NFTA_RULE_EXPRESSIONS, parts...)))
}

func (b *batch) commit(socket *os.File) error {
	mark := func(kind uint16) []byte { return message(kind, 0, unix.AF_UNSPEC, unix.NFNL_SUBSYS_NFTABLES) }
	_, err := exchange(socket, slices.Concat(mark(unix.NFNL_MSG_BATCH_BEGIN), b.Bytes(), mark(unix.NFNL_MSG_BATCH_END)))
	return err
}

func readSet(socket *os.File, name string) (keys [][]byte) {
	keys, _ = exchange(socket, request(unix.NFT_MSG_GETSETELEM, unix.NLM_F_DUMP, text(unix.NFTA_SET_ELEM_LIST_SET, name)))
	for i := range keys {
		keys[i] = keys[i][nl.SizeofNfgenmsg:]
	}
	for _, kind := range []uint16{unix.NFTA_SET_ELEM_LIST_ELEMENTS, unix.NFTA_LIST_ELEM, unix.NFTA_SET_ELEM_KEY, unix.NFTA_DATA_VALUE} {
		keys = within(keys, kind)
	}
	return keys
}

// within returns the attributes of one kind in some lists of them.
func within(lists [][]byte, kind uint16) (values [][]byte) {
	for _, list := range lists {
		attributes, _ := nl.ParseRouteAttr(list) // the kernel wrote them
		for _, a := range attributes {
			if a.Attr.Type&nl.NLA_TYPE_MASK == kind {
				values = append(values, a.Value)
			}
		}
	}
	return values
}

// exchange returns the body of each answer. The kernel has answered by the time that a send returns.
func exchange(socket *os.File, messages []byte) (answers [][]byte, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	closed := raw.Control(func(fd uintptr) {
		err = unix.Sendto(int(fd), messages, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK})
		for {
			buffer := make([]byte, 8<<10) // an error may be cut short, since it repeats its request
			n, _, readErr := unix.Recvfrom(int(fd), buffer, unix.MSG_DONTWAIT)
			if readErr == unix.EAGAIN {
				return
			} else if readErr != nil { // there were more errors than fit
				err = cmp.Or(err, readErr)
				return
			}
			if binary.NativeEndian.Uint16(buffer[4:]) == unix.NLMSG_ERROR {
				err = cmp.Or[error](err, syscall.Errno(-int32(binary.NativeEndian.Uint32(buffer[unix.SizeofNlMsghdr:]))))
				continue
			}
			parts, _ := syscall.ParseNetlinkMessage(buffer[:n])
			for _, part := range parts {
				answers = append(answers, part.Data)
			}
		}
	})
	return answers, cmp.Or(closed, err)
}
