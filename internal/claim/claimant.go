package claim

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/platform/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// witnessPatience is how long a claim waits for the other votes, once it has one, before it also
	// takes the slow path. It waits longer if the first was slow, since then all may just be busy.
	witnessPatience = 25 * time.Millisecond
	// Each round of a claim waits twice as long as the last, so that a cell which is merely slow is
	// not sent everything again and again.
	minRoundTimeout, maxRoundTimeout = time.Second, 4 * time.Second
	// A ledger replica gets this part of a round before the next is asked too. One that is taking a
	// checkpoint stalls for longer than a create should take, and the other two do not.
	patienceParts = 16
	// stuckAfter is how long claims go without any vote before their cell counts as stuck.
	stuckAfter = time.Second

	minBackoff, maxBackoff = 5 * time.Millisecond, 250 * time.Millisecond
)

// A Claimant finds the winners of keys. Workers claim with it, and schedulers look up.
type Claimant struct {
	ledgers ledgerclient.Cells
	peers   *rpc.Peers
	cells   []cellView
}

type cellView struct {
	panel atomic.Pointer[nodev1.Panel]
	stuck atomic.Int32 // calls that no witness is answering
}

// NewClaimant returns a claimant that knows no panels yet.
func NewClaimant(ledgers ledgerclient.Cells, peers *rpc.Peers) *Claimant {
	return &Claimant{ledgers: ledgers, peers: peers, cells: make([]cellView, len(ledgers))}
}

// Learn takes a panel from anywhere, and reports whether it was news.
func (c *Claimant) Learn(panel *nodev1.Panel) bool {
	if panel == nil || int(panel.Cell) >= len(c.cells) {
		return false
	}
	for known := &c.cells[panel.Cell].panel; ; {
		old := known.Load()
		if !Later(panel, old) {
			return false
		}
		if known.CompareAndSwap(old, panel) {
			return true
		}
	}
}

// Panel returns the latest panel of a cell that the claimant has heard of, or nil.
func (c *Claimant) Panel(cell uint32) *nodev1.Panel { return c.cells[cell].panel.Load() }

// Connect dials a panel ahead of the first claim.
func (c *Claimant) Connect(panel *nodev1.Panel) {
	for _, seat := range panel.Seats {
		c.peers.Conn(seat.Address).Connect()
	}
}

// Stuck reports whether claims are waiting on a cell none of whose witnesses will vote.
func (c *Claimant) Stuck(cell uint32) bool { return c.cells[cell].stuck.Load() > 0 }

// Resolve finds the winner of each claim's key, and calls decided with it, once and as soon as it
// can. It fails only when ctx ends, and then the fate of the undecided claims is unknown.
func (c *Claimant) Resolve(ctx context.Context, home uint32, claims []*nodev1.Binding, decided func(i int, winner *nodev1.Binding)) error {
	open := make([]int, len(claims))
	for i := range open {
		open[i] = i
	}
	votedAt, stuck, timeout := time.Now(), false, minRoundTimeout
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		panel := c.Panel(home)
		r := round{claimant: c, home: home, panel: panel, timeout: timeout, done: make([]bool, len(open)), left: len(open)}
		r.decided = func(j int, winner *nodev1.Binding) { decided(open[j], winner) }
		for _, i := range open {
			r.claims = append(r.claims, claims[i])
		}
		began := time.Now()
		if r.run(ctx) {
			votedAt = time.Now()
		}
		if time.Since(began) >= timeout {
			timeout = min(2*timeout, maxRoundTimeout)
		}
		if r.left == 0 {
			return nil
		}
		open = r.undecided(open)

		if !stuck && time.Since(votedAt) > stuckAfter {
			stuck = true
			c.cells[home].stuck.Add(1)
			defer c.cells[home].stuck.Add(-1)
		}
		wait := backoff/2 + rand.N(backoff/2)
		if c.Panel(home) != panel {
			wait = 0
		}
		select {
		case <-ctx.Done():
			return sandbox.Unavailable("the witnesses of cell %d have not decided the key", home)
		case <-time.After(wait):
		}
	}
}

// A round is one ballot, and one request to the ledger if the ballot needs it.
type round struct {
	claimant *Claimant
	home     uint32
	panel    *nodev1.Panel
	timeout  time.Duration
	claims   []*nodev1.Binding
	decided  func(int, *nodev1.Binding)
	done     []bool
	left     int
}

// run reports whether any witness voted. The two paths race: a slow witness does not hold up the
// slow path, and a frozen ledger does not hold up the fast one.
func (r *round) run(ctx context.Context) (voted bool) {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	if r.panel == nil {
		r.takeLogged(nil, <-r.askLedger(ctx, nil))
		return false
	}

	ballot := NewBallot(r.panel, r.claims)
	replies := r.askWitnesses(ballot)
	silent, patient := len(r.panel.Seats), true
	began := time.Now()
	var patience <-chan time.Time
	var logged <-chan *nodev1.DecideResponse
	var proposed []int

	for r.left > 0 {
		if logged == nil && (silent == 0 || !patient || ballot.NeedsNoMoreVotes()) {
			if !ballot.CanPropose() && r.claimant.Panel(r.home) != r.panel {
				return false
			}
			var proposals []*nodev1.Binding // with none, this only asks for the present panel
			for i, done := range r.done {
				if !done && ballot.CanPropose() {
					proposed, proposals = append(proposed, i), append(proposals, ballot.Proposal(i))
				}
			}
			logged = r.askLedger(ctx, proposals)
		}
		select {
		case resp := <-replies:
			silent--
			if resp.GetPanel().GetCellUid() == r.panel.CellUid {
				r.claimant.Learn(resp.GetPanel())
			}
			ballot.Count(resp)
			for i := range r.claims {
				r.decide(i, ballot.Winner(i))
			}
			if patience == nil && ballot.CanPropose() {
				patience = time.After(witnessPatience + time.Since(began))
			}
		case <-patience:
			patient = false
		case resp := <-logged:
			r.takeLogged(proposed, resp)
			return ballot.CanPropose()
		case <-ctx.Done():
			if logged == nil { // perhaps the whole panel has been replaced
				r.askLedger(context.WithoutCancel(ctx), nil)
			}
			return ballot.CanPropose()
		}
	}
	return true
}

// askWitnesses does not stop when the round does. A slow witness should still hear of the claim, so
// that a retry finds the panel unanimous.
func (r *round) askWitnesses(ballot *Ballot) <-chan *nodev1.ClaimResponse {
	replies := make(chan *nodev1.ClaimResponse, len(r.panel.Seats))
	for _, seat := range r.panel.Seats {
		req := ballot.Request(seat)
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), 2*r.timeout)
			defer cancel()
			resp, _ := nodev1.NewWitnessClient(r.claimant.peers.Conn(seat.Address)).Claim(ctx, req) // no reply is no vote
			replies <- resp
		}()
	}
	return replies
}

func (r *round) askLedger(ctx context.Context, proposals []*nodev1.Binding) <-chan *nodev1.DecideResponse {
	reply := make(chan *nodev1.DecideResponse, 1)
	req := &nodev1.DecideRequest{Epoch: r.panel.GetEpoch(), Fast: r.panel.GetFast(), Candidates: proposals}
	go func() {
		ctx, cancel := context.WithTimeout(ctx, r.timeout)
		defer cancel()
		resp, _ := ledgerclient.Hedge(ctx, r.claimant.ledgers[r.home], r.timeout/patienceParts, nodev1.LedgerClient.Decide, req) // the next round tries again
		r.claimant.Learn(resp.GetPanel())
		reply <- resp
	}()
	return reply
}

func (r *round) takeLogged(proposed []int, resp *nodev1.DecideResponse) {
	if len(resp.GetWinners()) == len(proposed) {
		for j, i := range proposed {
			r.decide(i, resp.Winners[j])
		}
	}
}

func (r *round) decide(i int, winner *nodev1.Binding) {
	if winner != nil && !r.done[i] {
		r.done[i] = true
		r.left--
		r.decided(i, winner)
	}
}

func (r *round) undecided(open []int) (rest []int) {
	for j, i := range open {
		if !r.done[j] {
			rest = append(rest, i)
		}
	}
	return rest
}
