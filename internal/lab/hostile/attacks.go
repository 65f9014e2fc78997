package hostile

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

type attack struct {
	on   []cluster.Role
	make func(*link)
}

const (
	publish, join, decide = nodev1.Ledger_Publish_FullMethodName, nodev1.Ledger_Join_FullMethodName, nodev1.Ledger_Decide_FullMethodName
	ship, claim           = nodev1.Collector_Ship_FullMethodName, nodev1.Witness_Claim_FullMethodName
	run                   = "hostile"
	// A request that is large pauses for longer than a flood does.
	largePause = 500 * time.Millisecond
)

var (
	ledgers, collectors, workers = []cluster.Role{cluster.Ledger}, []cluster.Role{cluster.Collector}, []cluster.Role{cluster.Worker}
	everyRole                    = slices.Concat(ledgers, collectors, workers)
	// A node refuses at once the calls that are not its role's.
	oneCallOfEachRole = []string{publish, ship, claim}
)

var attacks = map[string]attack{
	"requests that never come": {everyRole, func(l *link) {
		for _, method := range oneCallOfEachRole {
			for _, size := range []int{128 << 20, 128 << 20, 8 << 20} {
				_, _ = l.conn.Write(l.announce(method, size))
			}
		}
	}},
	"errors that are never read": {everyRole, func(l *link) {
		_, _ = l.conn.Write(bytes.Repeat(l.opening(strings.Repeat("\x00", 100)), 20_000))
	}},
	"lists of empty objects": {everyRole, func(l *link) {
		for method, field := range map[string]byte{publish: 5, ship: 2, claim: 4} {
			l.send(method, bytes.Repeat([]byte{field<<3 | 2, 0}, 1<<19))
		}
	}},

	"a map whose keys run past their entries": {ledgers, func(l *link) { l.send(publish, field(5, mapBomb(8, 150_000))) }},
	"publishes larger than an entry of the log": {ledgers, func(l *link) {
		l.slowly(publish, l.paddedPublish(8<<20))
	}},
	"publishes as large as may be": {ledgers, func(l *link) {
		request := l.paddedPublish(1000 << 10)
		l.flood(func() { l.send(publish, request) })
	}},
	"sandboxes that do not exist": {ledgers, func(l *link) {
		req := &nodev1.PublishRequest{Name: l.victim.Name, Incarnation: l.join(), Draining: true}
		for range 2000 {
			req.Changes = append(req.Changes, &nodev1.Change{Run: run, State: apiv1.State_running})
		}
		l.flood(func() {
			req.Number++
			for _, change := range req.Changes {
				change.Seq = req.Number<<16 | uint64(rand.N(1<<16))
			}
			l.send(publish, encode(req))
		})
	}},
	"text that is not UTF-8": {ledgers, func(l *link) {
		changes := []*nodev1.Change{{Seq: 1, Run: "\xff", State: apiv1.State_lost}}
		l.send(publish, encode(&nodev1.PublishRequest{Name: l.victim.Name, Incarnation: l.join(), Number: 1, Draining: true, Changes: changes}))
	}},
	"joins": {ledgers, func(l *link) {
		l.flood(func() {
			for range 50 {
				l.send(join, l.joinRequest())
			}
		})
	}},
	"sandboxes in falling order": {ledgers, func(l *link) {
		req := &nodev1.PublishRequest{Name: l.victim.Name, Incarnation: l.join(), Draining: true}
		seq := uint64(math.MaxUint64)
		for range 2000 {
			req.Changes = append(req.Changes, &nodev1.Change{Run: run, State: apiv1.State_running})
		}
		l.flood(func() {
			req.Number++
			for _, change := range req.Changes {
				change.Seq, seq = seq, seq-1
			}
			l.send(publish, encode(req))
		})
	}},
	"a long list of runs that are being killed": {ledgers, func(l *link) {
		req := &nodev1.PublishRequest{Name: l.victim.Name, Incarnation: l.join(), Number: 1, Draining: true, Cancels: math.MaxUint64}
		for range 250_000 {
			req.KillingRuns = append(req.KillingRuns, rand.Uint32())
		}
		l.send(publish, encode(req))
	}},
	"joins as ever other kinds of worker": {ledgers, func(l *link) {
		var joined nodev1.JoinResponse
		for ctxtime.Sleep(l.ctx, floodPause) {
			root := fmt.Sprintf("%015000d", rand.Uint64())
			worker := &nodev1.WorkerInfo{Name: l.victim.Name, Address: l.victim.Address, Boot: rand.Uint64(), Roots: []string{root}}
			_ = joined.UnmarshalVT(l.call(join, encode(&nodev1.JoinRequest{Worker: worker, Nonce: rand.Uint64(), Previous: joined.Incarnation})))
		}
	}},
	"joins with the witnesses' boots": {ledgers, func(l *link) {
		for _, seat := range l.panel().GetSeats() {
			var joined nodev1.JoinResponse
			worker := &nodev1.WorkerInfo{Name: l.victim.Name, Address: l.victim.Address, Boot: seat.Boot}
			if seat.Name == l.victim.Name || joined.UnmarshalVT(l.call(join, encode(&nodev1.JoinRequest{Worker: worker, Nonce: rand.Uint64()}))) != nil {
				continue
			}
			epoch := joined.Panel.GetEpoch()
			l.call(publish, encode(&nodev1.PublishRequest{Name: l.victim.Name, Incarnation: joined.Incarnation, Number: 1, Draining: true, HandedOverEpoch: epoch}))
		}
	}},
	"others' sandboxes, adopted into its own run": {ledgers, func(l *link) {
		const yetToBePublished = 10
		var seen nodev1.CopyChunk
		_ = seen.UnmarshalVT(l.call(nodev1.Ledger_Bindings_FullMethodName, encode(&nodev1.BindingsRequest{Published: true, Home: uint32(l.victim.Cell)})))
		req := &nodev1.AdoptRequest{}
		for _, b := range seen.Bindings {
			if b.Worker != l.victim.Name {
				b.Id.Seq, b.Run = b.Id.Seq+yetToBePublished, run
				req.Winners = append(req.Winners, b)
			}
		}
		l.slowly(nodev1.Ledger_Adopt_FullMethodName, encode(req))
	}},
	"one winner, asked for again and again": {ledgers, func(l *link) {
		req := l.ballot()
		for _, bytes := range []int{1 << 20, 400} {
			req.Candidates = []*nodev1.Binding{{Key: []byte("k"), Id: &nodev1.ID{Seq: 1}, Run: strings.Repeat("x", bytes)}}
			l.call(decide, encode(req))
		}
		req.Candidates = slices.Repeat([]*nodev1.Binding{{Key: []byte("k")}}, 8000)
		for range 100 { // and it reads none
			l.send(decide, encode(req))
		}
	}},
	"streams that are never read": {ledgers, func(l *link) {
		for range 200 {
			l.send(nodev1.Ledger_Bindings_FullMethodName, encode(&nodev1.BindingsRequest{Published: true, Home: uint32(l.victim.Cell)}))
		}
	}},

	"a result of empty files": {collectors, func(l *link) { l.slowly(ship, l.shipment(emptyFiles())) }},
	"results that are abandoned once they are queued": {collectors, func(l *link) {
		request := l.shipment(field(4, make([]byte, 1<<20)))
		for ctxtime.Sleep(l.ctx, largePause/4) {
			l.send(ship, request)
			_, _ = l.conn.Write(l.frame(cancel, nil))
		}
	}},
	"an exit that says its result is lost": {collectors, func(l *link) {
		var req nodev1.ShipRequest
		_ = req.UnmarshalVT(l.shipment(nil)) // it cannot fail
		req.Shipments[0].Exit.ResultLost = true
		l.slowly(ship, encode(&req))
	}},
	"turns that are never used": {collectors, func(l *link) {
		l.flood(func() { l.send(ship, encode(&nodev1.ShipRequest{Worker: l.victim.Name, WantsBytes: math.MaxUint32})) })
	}},

	"epochs that are yet to come": {workers, func(l *link) {
		panel := l.panel()
		l.send(nodev1.Witness_Copy_FullMethodName, encode(&nodev1.CopyRequest{Life: panel.GetLife(), Epoch: math.MaxUint32}))
		for _, seat := range panel.GetSeats() {
			l.send(claim, encode(&nodev1.ClaimRequest{Life: panel.Life, Epoch: math.MaxUint32, Term: panel.Term, Boot: seat.Boot}))
			forged := panel.CloneVT()
			forged.Epoch, forged.Seats = math.MaxUint32, []*nodev1.Seat{seat}
			claims := []*nodev1.Binding{{Key: []byte("k")}}
			l.send(nodev1.Witness_Relay_FullMethodName, encode(&nodev1.RelayRequest{Panel: forged, Boot: seat.Boot, Claims: claims}))
		}
	}},
}

func encode(m interface{ MarshalVT() ([]byte, error) }) []byte {
	data, _ := m.MarshalVT() // it cannot fail
	return data
}

func field(number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
}

// mapBomb has entries whose keys each run on to the end of the message.
func mapBomb(number protowire.Number, size int) (entries []byte) {
	const entryBytes, tailBytes = 6, 1 << 14
	for left := size / entryBytes; entryBytes*left > tailBytes; left-- {
		entries = append(entries, field(number, protowire.AppendVarint([]byte{1<<3 | 2}, uint64(entryBytes*left)))...)
	}
	return append(entries, field(99, make([]byte, tailBytes+entryBytes))...)
}

var emptyFiles = sync.OnceValue(func() []byte { return bytes.Repeat(field(6, nil), sandbox.MaxResultBytes-100) })

// shipment is of one compressed result, which has the right ID and run and then these fields.
func (l *link) shipment(fields []byte) []byte {
	id := sandbox.ID{Cell: uint32(l.victim.Cell), Incarnation: 1, Seq: 1}
	result := s2.Encode(nil, append(encode(&apiv1.Result{Id: id.String(), Run: run}), fields...))
	exit := &nodev1.Change{Seq: id.Seq, Run: run, State: apiv1.State_exited}
	shipments := []*nodev1.Shipment{{Incarnation: id.Incarnation, Exit: exit, Result: append([]byte{0}, result...)}}
	return encode(&nodev1.ShipRequest{Worker: l.victim.Name, Shipments: shipments})
}

// paddedPublish has a field that no ledger knows, which it would keep all the same.
func (l *link) paddedPublish(bytes int) []byte {
	return append(encode(&nodev1.PublishRequest{Name: l.victim.Name}), field(99, make([]byte, bytes))...)
}

func (l *link) slowly(method string, request []byte) {
	for ctxtime.Sleep(l.ctx, largePause) {
		l.call(method, request)
	}
}

func (l *link) joinRequest() []byte {
	worker := &nodev1.WorkerInfo{Name: l.victim.Name, Address: l.victim.Address, Boot: rand.Uint64()}
	return encode(&nodev1.JoinRequest{Worker: worker, Nonce: rand.Uint64()})
}

func (l *link) join() (incarnation uint32) {
	var joined nodev1.JoinResponse
	_ = joined.UnmarshalVT(l.call(join, l.joinRequest()))
	return joined.Incarnation
}

func (l *link) panel() *nodev1.Panel {
	var decided nodev1.DecideResponse
	if ledger := l.dial(l.ctx, l.ledger); ledger != nil {
		_ = decided.UnmarshalVT(ledger.call(decide, nil))
	}
	return decided.Panel
}

func (l *link) ballot() *nodev1.DecideRequest {
	panel := l.panel()
	return &nodev1.DecideRequest{Life: panel.GetLife(), Epoch: panel.GetEpoch(), Fast: panel.GetFast(), Term: panel.GetTerm()}
}
