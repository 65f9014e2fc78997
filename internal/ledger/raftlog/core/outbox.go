package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/timing"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// On a fast link a message leaves at once. On a slow one TCP sends only a few packets in each round trip,
// and renewals must not wait behind repeats. So messages share envelopes, and repeats are left out.
const envelopesPerRoundTrip = 10

// A Connection is one of two to each peer.
type Connection int

const (
	// Main carries the pulses, and Raft's messages with them. So a peer that hears a leader is getting its entries.
	Main Connection = iota
	// Spare carries checkpoints and copies of the log. For copyFor after a link was last slow it also
	// carries a copy of all that Main does, since TCP can stall either of them for seconds.
	Spare

	copyFor = 10 * time.Second
)

// An outbox holds what is to go to one peer.
type outbox struct {
	next     *ledgerv1.Envelope // nil if nothing is due
	messages []*raftpb.Message
	bytes    int
	sentAt   time.Duration
	slowAt   time.Duration

	// The last entries that were sent: the leader's term, and the index that they follow.
	probe   position
	probeAt time.Duration
}

// envelope returns the next one, which is then due.
func (o *outbox) envelope() *ledgerv1.Envelope {
	if o.next == nil {
		o.next = new(ledgerv1.Envelope)
	}
	return o.next
}

// sendGap is the least time between envelopes. It goes by the age of the peer's echo, which grows as soon as a link slows.
func (r *Replica) sendGap(p *peer) time.Duration {
	if p.echo == 0 {
		return 0
	}
	return min(max(0, r.now()-p.echo-3*tick)/envelopesPerRoundTrip, timing.SlowRoundTrip/envelopesPerRoundTrip)
}

func (r *Replica) queue(p *peer, m *raftpb.Message) {
	switch {
	case m.GetType() == raftpb.MsgHeartbeat || m.GetType() == raftpb.MsgHeartbeatResp:
		// A later one says all that an earlier one does.
		p.messages = slices.DeleteFunc(p.messages, func(earlier *raftpb.Message) bool {
			return earlier.GetType() == m.GetType() && (len(earlier.Context) == 0 || len(m.Context) > 0)
		})
	case m.GetType() == raftpb.MsgApp && len(m.Entries) > 0 && len(m.Entries[len(m.Entries)-1].Data) > 0:
		// Until a follower has answered, Raft sends it the same entries for every heartbeat.
		probe := position{m.GetTerm(), m.GetIndex()}
		if probe == p.probe && r.now()-p.probeAt < 3*r.sendGap(p) {
			return
		}
		p.probe, p.probeAt = probe, r.now()
	}
	p.envelope()
	p.messages = append(p.messages, m)
	for _, entry := range m.Entries {
		p.bytes += len(entry.Data)
	}
	if p.bytes >= batchBytes || r.Lead == raft.None { // an election does not wait
		r.flush(p)
	}
}

func (r *Replica) flushIfDue(p *peer) {
	if p.next != nil && r.now()-p.sentAt >= r.sendGap(p) {
		r.flush(p)
	}
}

func (r *Replica) flush(p *peer) {
	e := p.envelope()
	for _, m := range p.messages {
		encoded, _ := proto.Marshal(m) // it cannot fail
		e.Raft = append(e.Raft, encoded)
	}
	p.next, p.messages, p.bytes, p.sentAt = nil, nil, 0, max(r.now(), p.sentAt+time.Microsecond)
	r.countWrites()
	e.Pulse = r.pulse()
	e.Pulse.SentUs = p.sentAt.Microseconds() // which tells it from every other envelope
	e.Pulse.EchoBoot, e.Pulse.EchoUs = p.pulse.GetBoot(), p.pulse.GetSentUs()
	e.Pulse.ForeignBoot = p.foreignBoot
	if r.proven(p) {
		e.Pulse.Proof = p.proof.proto()
	}
	r.host.Send(p.replica, Main, e)
	if r.sendGap(p) > 0 {
		p.slowAt = p.sentAt
	}
	if p.slowAt > 0 && p.sentAt-p.slowAt < copyFor {
		r.host.Send(p.replica, Spare, e)
	}
}
