package egress

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/net/ipv4"
	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

const (
	maxQueryBytes = 1232
	// maxAnswers keeps a reply within 512 bytes, so that nobody asks again by TCP.
	maxAnswers = 8
	// answerTTLS is short, since an answer holds only for one policy.
	answerTTLS = 1
	maxQueries = 16 // at once
	maxAliases = 4096
	// lookUpTimeout is less than programs wait.
	lookUpTimeout = 9 * time.Second
)

// aliases stand for the names that a rule allows by name, so that a connection shows which name it is for.
// An alias is never used for another name.
type aliases struct {
	names   []string
	numbers map[string]int
}

func (a *aliases) addressOf(name string) (_ netip.Addr, ok bool) {
	if a.numbers[name] == 0 && len(a.names) < maxAliases {
		if a.numbers == nil {
			a.numbers = map[string]int{}
		}
		a.names = append(a.names, name)
		a.numbers[name] = len(a.names)
	}
	address := aliasRange.Addr().As4()
	binary.BigEndian.PutUint16(address[2:], uint16(a.numbers[name]))
	return netip.AddrFrom4(address), a.numbers[name] > 0
}

// nameOf returns "" for an address that is no alias.
func (a *aliases) nameOf(address netip.Addr) string {
	if number := int(binary.BigEndian.Uint16(address.AsSlice()[2:])); aliasRange.Contains(address) && number > 0 && number <= len(a.names) {
		return a.names[number-1]
	}
	return ""
}

// resolve answers the sandbox's queries, whichever server they were sent to.
func (g *Gateway) resolve() {
	var answering sync.WaitGroup
	defer answering.Wait()
	defer g.resolver.Close()
	context.AfterFunc(g.box.Live, func() { g.resolver.Close() })
	socket := ipv4.NewPacketConn(g.resolver)
	_ = socket.SetControlMessage(ipv4.FlagDst, true) // it fails only if the socket is closed
	pace, open := rate.NewLimiter(eventsPerS, eventsPerS), make(chan struct{}, maxQueries)
	for pace.Wait(g.box.Live) == nil {
		query := make([]byte, maxQueryBytes)
		size, sent, from, err := socket.ReadFrom(query)
		if err != nil || sent == nil {
			continue
		}
		open <- struct{}{}
		answering.Go(func() {
			defer func() { <-open }()
			if answer, err := g.answer(query[:size]); err == nil {
				_, _ = socket.WriteTo(answer, &ipv4.ControlMessage{Src: sent.Dst}, from) // the asker will try again
			}
		})
	}
}

func (g *Gateway) answer(query []byte) ([]byte, error) {
	var parser dnsmessage.Parser
	header, err := parser.Start(query)
	if err != nil {
		return nil, err
	}
	question, err := parser.Question()
	if err != nil {
		return nil, err
	}
	reply := dnsmessage.Message{
		Header:    dnsmessage.Header{ID: header.ID, Response: true, Authoritative: true, RecursionDesired: header.RecursionDesired, RecursionAvailable: true},
		Questions: []dnsmessage.Question{question},
	}
	var addresses []netip.Addr
	addresses, reply.RCode = g.lookUp(strings.TrimSuffix(strings.ToLower(question.Name.String()), "."), question.Type)
	for _, address := range addresses[:min(len(addresses), maxAnswers)] {
		reply.Answers = append(reply.Answers, dnsmessage.Resource{
			Header: dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET, TTL: answerTTLS},
			Body:   &dnsmessage.AResource{A: address.As4()},
		})
	}
	return reply.Pack()
}

// lookUp asks the host's resolver only about a name that is allowed, and only for its addresses.
func (g *Gateway) lookUp(name string, kind dnsmessage.Type) ([]netip.Addr, dnsmessage.RCode) {
	if peers := g.peersNamed(name); len(peers) > 0 && kind == dnsmessage.TypeA {
		return peers, dnsmessage.RCodeSuccess
	} else if len(peers) > 0 {
		return nil, dnsmessage.RCodeSuccess
	}
	g.mu.Lock()
	policy := g.policy
	g.mu.Unlock()
	isNamed := slices.ContainsFunc(policy, func(r sandbox.NetworkRule) bool { return r.Names(name) })
	switch {
	case !sandbox.IsHostName(name) || kind == dnsmessage.TypePTR:
		return nil, dnsmessage.RCodeNameError
	case name != "localhost" && !isNamed && !slices.ContainsFunc(policy, sandbox.NetworkRule.IsInternet):
		g.noteRefusal(name)
		return nil, dnsmessage.RCodeNameError
	case kind != dnsmessage.TypeA:
		return nil, dnsmessage.RCodeSuccess
	case name == "localhost":
		return []netip.Addr{localhost}, dnsmessage.RCodeSuccess
	case slices.ContainsFunc(policy, func(r sandbox.NetworkRule) bool { return r.Name == name }):
		return g.alias(name)
	}

	addresses, err := g.askHost(name)
	if failed, ok := errors.AsType[*net.DNSError](err); ok && failed.IsNotFound {
		return nil, dnsmessage.RCodeNameError
	} else if err != nil {
		return nil, dnsmessage.RCodeServerFailure
	}
	addresses = slices.DeleteFunc(addresses, func(a netip.Addr) bool { return !sandbox.IsPublic(a) })
	if !isNamed && len(addresses) == 0 {
		g.noteRefusal(name)
		return nil, dnsmessage.RCodeNameError
	}
	addresses = slices.DeleteFunc(addresses, func(a netip.Addr) bool { return !a.Unmap().Is4() })
	if isNamed || len(addresses) == 0 { // the worker can use IPv6 for it
		return g.alias(name)
	}
	return addresses, dnsmessage.RCodeSuccess
}

func (g *Gateway) peersNamed(name string) (addresses []netip.Addr) {
	for _, peer := range g.box.Peers {
		if slices.ContainsFunc(peer.Names, func(own string) bool { return strings.EqualFold(own, name) }) {
			addresses = append(addresses, peer.Address)
		}
	}
	return addresses
}

func (g *Gateway) alias(name string) ([]netip.Addr, dnsmessage.RCode) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if address, ok := g.aliases.addressOf(name); ok {
		return []netip.Addr{address}, dnsmessage.RCodeSuccess
	}
	g.noteRefusalLocked(name)
	return nil, dnsmessage.RCodeServerFailure
}

func (g *Gateway) askHost(name string) ([]netip.Addr, error) {
	if !g.descriptors.take(g.box.Live, g.box.HeldUp) {
		return nil, g.box.Live.Err()
	}
	defer g.descriptors.give()
	return despiteShortage(g.box.Live, g.box, func() ([]netip.Addr, error) {
		ctx, cancel := context.WithTimeout(g.box.Live, lookUpTimeout)
		defer cancel()
		return net.DefaultResolver.LookupNetIP(ctx, "ip", name)
	})
}
