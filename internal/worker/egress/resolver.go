package egress

import (
	"context"
	"net"
	"os"
	"strings"

	"golang.org/x/net/dns/dnsmessage"
)

const (
	maxQueryBytes = 512
	answerTTLS    = 3600
)

// resolve answers for the plan's names, and says that no other exists.
func (s *server) resolve(file *os.File) {
	socket, err := despiteShortage(s.box.Live, s.box, func() (net.PacketConn, error) { return net.FilePacketConn(file) })
	file.Close()
	if err != nil {
		return
	}
	context.AfterFunc(s.box.Live, func() { socket.Close() })
	query := make([]byte, maxQueryBytes)
	for s.pace.Wait(s.box.Live) == nil {
		size, from, err := socket.ReadFrom(query)
		if err != nil {
			continue
		}
		if answer, err := s.answer(query[:size]); err == nil {
			_, _ = socket.WriteTo(answer, from) // the asker will try again
		}
	}
}

func (p Plan) answer(query []byte) ([]byte, error) {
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
	address, known := p.names[strings.TrimSuffix(strings.ToLower(question.Name.String()), ".")]
	switch {
	case !known:
		reply.RCode = dnsmessage.RCodeNameError
	case question.Type == dnsmessage.TypeA:
		reply.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET, TTL: answerTTLS},
			Body:   &dnsmessage.AResource{A: address.As4()},
		}}
	}
	return reply.Pack()
}
