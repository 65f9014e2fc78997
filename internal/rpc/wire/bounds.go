package wire

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/memory/decodecost"
	"github.com/swarmbox/swarmbox/internal/rpc/port"
	"github.com/swarmbox/swarmbox/internal/timing"
)

// One rule bounds what a peer can make a node hold, since a worker may have been broken into. Whatever
// comes from it, or waits to go to it, is charged to the node's budget before it is allocated: a request or
// a reply as it arrives and as it is decoded, an answer as it is encoded, and a socket's backlog. A peer that
// is not trusted has only its part of the budget. What does not fit fails its own call.
const (
	memoryBytes = 1 << 30
	// peerBytes has room for the largest shipment of results, as it arrives and as it is expanded.
	peerBytes = 64 << 20
	// maxHandlers is for one connection.
	maxHandlers = 8 << 10

	// Each call is charged callBytes for its handler. That includes the first includedBytes of a message as it arrives,
	// and as many again once it is decoded.
	callBytes, includedBytes = 16 << 10, 4 << 10
	// A message is held as it arrived, and decoded. A backlog is held in a buffer of up to twice its size.
	messageCopies, backlogCopies = 2, 2
	// includedBacklogBytes are part of what a connection costs.
	includedBacklogBytes = 8 << 10
	// A trusted peer's request of this size is not counted. It could not decode to much.
	uncountedBytes = 256
	// Config.HoldLarge is asked about a message of over this size.
	largeBytes = 1 << 20
)

// A witness has a connection from every worker, and a machine may have hundreds of workers. The grace allows for their
// handshakes on a slow link.
var portLimits = port.Limits{Strangers: 1024, Known: 64 << 10, PerPeer: 2048, Grace: timing.SlowRoundTrip + time.Second}

var (
	errBusy    = status.Error(codes.Unavailable, "this node has too much in flight, in all or for this peer")
	errBadText = status.Error(codes.InvalidArgument, "a message has text that is not UTF-8")
)

// NewBudget returns the budget for all of one node's calls.
func NewBudget() *budget.Budget { return budget.NewPerPeer(memoryBytes, peerBytes) }

// openHold returns nil if there is no room. Evicting the hold closes its connection.
func (l *link) openHold(bytes int64) *budget.Hold {
	return l.Memory.OpenFor(l.peer, bytes, budget.All, l.evict)
}

// shareOf returns how full a new call may leave the budget.
func (s *Server) shareOf(m *method) budget.Share {
	if s.Urgent == nil || s.Urgent[m.name] {
		return budget.All
	}
	return budget.Half
}

func beyondIncluded(bytes int64) int64 { return max(0, bytes-includedBytes) }

// draw charges bytes to the call. It does not wait for room, since the link's reader calls it.
func (c *call) draw(bytes int64) error {
	if cost := beyondIncluded(bytes); cost > 0 && c.hold != nil && !c.hold.TryTake(cost) {
		return errBusy
	}
	return nil
}

// holdIfLarge reports whether the node's host has room for a message, and holds that until the call ends.
func (c *call) holdIfLarge(size int) bool {
	if c.link.HoldLarge == nil || size <= largeBytes {
		return true
	}
	release := c.link.HoldLarge(size)
	if release != nil {
		context.AfterFunc(c.ctx, release)
	}
	return release != nil
}

// arrivalBytes is the charge for a message until it has been decoded. A stream's small messages are free, or a stream that
// is merely not being read would fail. Its flow-control window bounds them, and its caller budgets for that.
func (c *call) arrivalBytes(size int) int64 {
	if !c.single && size <= maxBodyBytes {
		return 0
	}
	return messageCopies * int64(size)
}

// drawDecoded charges for what a message will be decoded into, and releases the charge for the stream's previous message.
func (c *call) drawDecoded(data []byte, into any) error {
	c.hold.Busy()
	if c.lastMessageCost > 0 {
		c.hold.Add(-c.lastMessageCost)
	}
	c.lastMessageCost = beyondIncluded(c.arrivalBytes(len(data)))
	message, ok := into.(proto.Message)
	trusted := c.link.peer == ""
	if !ok || trusted && len(data) <= uncountedBytes {
		return nil
	}
	count, err := decodecost.Proto(data, message)
	switch {
	case err != nil:
		return status.Errorf(codes.Internal, "decoding a message: %v", err)
	case count.BadText && !trusted && c.calling: // its caller should try another node
		return status.Error(codes.Internal, status.Convert(errBadText).Message())
	case count.BadText && !trusted:
		return errBadText
	}
	if err := c.draw(count.Bytes); err != nil {
		return err
	}
	c.lastMessageCost += beyondIncluded(count.Bytes)
	return nil
}

// drawEncoded makes room for an answer before it is encoded, and returns what to pay back once it is sent.
func (c *call) drawEncoded(answer any) (cost int64, err error) {
	sized, ok := answer.(interface{ SizeVT() int })
	if !ok || c.calling {
		return 0, nil
	}
	size := sized.SizeVT()
	if size > c.link.MaxMessageBytes {
		return 0, c.link.tooLarge(size)
	}
	cost = beyondIncluded(int64(size))
	if cost > 0 && c.hold.Take(c.ctx, cost) != nil {
		return 0, errBusy
	}
	return cost, nil
}

// drawBacklog charges for a backlog that has grown or shrunk, and fails the socket if there is no room. It is
// called with mu held.
func (s *socket) drawBacklog() {
	cost := backlogCopies * int64(max(0, s.backlog-includedBacklogBytes))
	switch {
	case s.openHold == nil || cost == s.backlogCost:
		return
	case cost == 0 || s.err != nil:
		s.payBacklog()
		return
	case s.hold == nil:
		s.hold = s.openHold(0)
	}
	if s.hold == nil || cost > s.backlogCost && !s.hold.TryTake(cost-s.backlogCost) {
		s.fail(errBacklog)
		return
	}
	if cost < s.backlogCost {
		s.hold.Set(cost)
		s.hold.Moved(int(s.backlogCost - cost))
	}
	s.backlogCost = cost
	s.hold.AwaitPeer()
}

func (s *socket) payBacklog() {
	if s.hold != nil {
		s.hold.Close()
	}
	s.hold, s.backlogCost = nil, 0
}
