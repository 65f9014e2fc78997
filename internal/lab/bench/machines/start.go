package machines

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/rpc"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	joinWithin = 5 * time.Minute
	// startLead is for every machine to hear of the start, and for the load to connect.
	startLead = 8 * time.Second
)

// A start says when the load begins, and which ledger nodes then lead their cells.
type start struct {
	At      time.Time
	Leaders []string
}

// agreeOnStart returns once every worker has joined, and the lead has said when the load begins.
func (m *machine) agreeOnStart(ctx context.Context) (err error) {
	if m.Number == m.lead() {
		leaders, err := m.awaitFleet(ctx)
		if err != nil {
			return err
		}
		scheduler := m.address(m.where(func(n place) bool { return n.role == cluster.Scheduler })[0])
		if err := m.registry.BeforeLoad(ctx, m.registryHost(), client.Config{URLs: []string{scheduler}}); err != nil {
			return err
		}
		m.board.post(started, start{time.Now().Add(startLead).Truncate(time.Second), leaders})
	}
	m.start, err = await[start](ctx, m.Hosts[m.lead()], started)
	if err == nil {
		m.say("the load begins at %d, in seconds since 1970", m.start.At.Unix())
	}
	return err
}

func (m *machine) awaitFleet(ctx context.Context) (leaders []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, joinWithin)
	defer cancel()
	seldom := rate.Sometimes{Interval: 5 * time.Second}
	waiting := func(why error) { seldom.Do(func() { m.say("founding the cluster: %v", why) }) }
	if _, _, err := cluster.Init(ctx, m.ledgers, "", waiting); err != nil {
		return nil, fmt.Errorf("founding the cluster: %w", err)
	}
	conn := rpc.Network{}.DialPublic(m.address(m.where(func(n place) bool { return n.role == cluster.Scheduler })[0]))
	defer conn.Close()
	want, ready := m.Workload.Fleet.WorkerCount(), 0
	// A ledger rightly puts a host of its own before the operator's preference, so a machine is owed one seat in a cell.
	type seat struct{ cell, machine int }
	seatOf := map[string]seat{}
	for _, n := range m.where(place.witness) {
		seatOf[m.name(n)] = seat{n.cell, n.machine}
	}
	for range ctxtime.Ticks(ctx, 2*time.Second) {
		fleet, _ := apiv1.NewSwarmboxClient(conn).GetFleet(ctx, &apiv1.GetFleetRequest{}) // it may not be up yet
		taken := map[seat]bool{}
		for _, w := range fleet.GetWorkers() {
			if s, preferred := seatOf[w.Name]; preferred && w.Witness {
				taken[s] = true
			}
		}
		ready = len(slices.DeleteFunc(fleet.GetWorkers(), func(w *apiv1.Fleet_Worker) bool {
			s, preferred := seatOf[w.Name]
			return w.Free.GetSlots() == 0 || preferred && !taken[s]
		}))
		leaders = nil
		for _, c := range fleet.GetCells() {
			leaders = append(leaders, c.Leader)
		}
		behind := slices.DeleteFunc(fleet.GetCells(), func(c *apiv1.Fleet_Cell) bool { return c.FastPath && len(c.Collectors) > 0 })
		m.say("%d of %d workers are ready, and %d cells are not", ready, want, len(behind))
		if ready == want && len(behind) == 0 {
			return leaders, nil
		}
	}
	return nil, fmt.Errorf("the cluster is not ready, with %d of %d workers: %w", ready, want, ctx.Err())
}

// watchForFailure ends the run with the first failure that another machine reports. The lead watches
// all, and all watch the lead.
func (m *machine) watchForFailure(ctx context.Context, fail func(error)) {
	for i, host := range m.Hosts {
		if i == m.Number || i != m.lead() && m.Number != m.lead() {
			continue
		}
		go func() {
			for tries := 1; ctx.Err() == nil; tries++ {
				var why string
				err := fetch(ctx, boardURL(host, failed), &why)
				if err == nil {
					fail(errors.New(why))
				} else if ctxtime.Sleep(ctx, time.Second) && tries == 5 {
					m.say("%s does not answer: %v", host, err)
				}
			}
		}()
	}
}

// reportFailure stays for long enough that those who are watching hear of it.
func (m *machine) reportFailure(err error) {
	m.board.post(failed, fmt.Sprintf("%s: %v", m.host(), err))
	time.Sleep(3 * time.Second)
}
