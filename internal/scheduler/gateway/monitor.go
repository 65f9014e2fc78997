package gateway

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/swarmbox/swarmbox/internal/process/metrics"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// measuredAPI counts creates, whichever protocol brought them.
type measuredAPI struct{ apiv1.SwarmboxServer }

func (m measuredAPI) Create(ctx context.Context, request *apiv1.CreateRequest) (*apiv1.Sandbox, error) {
	began := time.Now()
	created, err := m.SwarmboxServer.Create(ctx, request)
	metrics.ObserveCreate(time.Since(began), apiv1.ErrorOf(err))
	return created, err
}

func (m measuredAPI) CreateBatch(ctx context.Context, request *apiv1.CreateBatchRequest) (*apiv1.Answers, error) {
	began := time.Now()
	answers, err := m.SwarmboxServer.CreateBatch(ctx, request)
	took := time.Since(began)
	if err != nil {
		metrics.ObserveCreate(took, apiv1.ErrorOf(err))
	}
	for _, answer := range answers.GetAnswers() {
		metrics.ObserveCreate(took, answer.Error)
	}
	return answers, err
}

func (m measuredAPI) CreateStream(request *apiv1.CreateBatchRequest, stream apiv1.Swarmbox_CreateStreamServer) error {
	began := time.Now()
	err := m.SwarmboxServer.CreateStream(request, measuredStream{stream, began})
	if err != nil {
		metrics.ObserveCreate(time.Since(began), apiv1.ErrorOf(err))
	}
	return err
}

type measuredStream struct {
	apiv1.Swarmbox_CreateStreamServer
	began time.Time
}

func (s measuredStream) Send(some *apiv1.SomeAnswers) error {
	took := time.Since(s.began)
	for _, answer := range some.Answers {
		metrics.ObserveCreate(took, answer.Error)
	}
	return s.Swarmbox_CreateStreamServer.Send(some)
}

// ready returns nil if this scheduler has anywhere to place a sandbox. A full
// fleet is ready: its refusals are the right answer.
func ready(api apiv1.SwarmboxServer) error {
	fleet, _ := api.GetFleet(context.Background(), &apiv1.GetFleetRequest{CellsOnly: true})
	if !slices.ContainsFunc(fleet.GetCells(), func(c *apiv1.Fleet_Cell) bool { return c.Reachable && c.Workers > 0 }) {
		return errors.New("no cell with workers is reachable")
	}
	return nil
}

type cellMetric struct {
	desc  *prometheus.Desc
	kind  prometheus.ValueType
	value func(*apiv1.Fleet_Cell) float64
}

func perCell[N int | int64 | uint32 | uint64 | float64](name, help string, kind prometheus.ValueType, value func(*apiv1.Fleet_Cell) N) cellMetric {
	desc := prometheus.NewDesc("swarmbox_cell_"+name, help, []string{"cell"}, nil)
	return cellMetric{desc, kind, func(c *apiv1.Fleet_Cell) float64 { return float64(value(c)) }}
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

type cell = *apiv1.Fleet_Cell

const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue

var (
	cellReachable = perCell("reachable", "1 if this scheduler hears from the cell's ledger.", gauge, func(c cell) int { return oneIf(c.Reachable) })
	cellMetrics   = []cellMetric{
		perCell("fast_path", "1 if creates do not need the ledger.", gauge, func(c cell) int { return oneIf(c.FastPath) }),
		perCell("workers", "Workers.", gauge, func(c cell) uint32 { return c.Workers }),
		perCell("draining_workers", "Workers that are draining, whose slots are not on offer.", gauge, func(c cell) uint32 { return c.Draining }),
		perCell("deciding_keys", "0 if it has no witnesses, or its ledger knows that they can decide no keys.", gauge, func(c cell) int {
			return oneIf(c.KeyTrouble == "" && len(c.Witnesses) > 0)
		}),
		perCell("key_share", "The fraction of all keys that it is home to.", gauge, func(c cell) float64 { return c.KeyShare }),
		perCell("zone_risk", "1 if the loss of one zone would stop it.", gauge, func(c cell) int { return oneIf(c.ZoneRisk != "") }),
		perCell("least_lease_seconds", "The least that a worker has lately had left of its lease at a renewal.", gauge, func(c cell) float64 { return c.LeastLeaseS }),
		perCell("result_backlog_age_seconds", "How long the oldest result of a live worker has waited to be stored.", gauge, func(c cell) float64 { return c.BacklogAgeS }),
		perCell("witnesses", "Witnesses.", gauge, func(c cell) int { return len(c.Witnesses) }),
		perCell("collectors", "Collectors.", gauge, func(c cell) int { return len(c.Collectors) }),
		perCell("epoch", "The epoch, which rises when the witnesses change.", gauge, func(c cell) uint32 { return c.Epoch }),
		perCell("slots", "Slots in all.", gauge, func(c cell) int64 { return c.Capacity.GetSlots() }),
		perCell("free_slots", "Slots on offer.", gauge, func(c cell) int64 { return c.Free.GetSlots() }),
		perCell("cpu_millis", "CPU in all.", gauge, func(c cell) int64 { return c.Capacity.GetCpuMillis() }),
		perCell("free_cpu_millis", "CPU on offer.", gauge, func(c cell) int64 { return c.Free.GetCpuMillis() }),
		perCell("memory_bytes", "Memory in all.", gauge, func(c cell) int64 { return c.Capacity.GetMemoryMib() << 20 }),
		perCell("free_memory_bytes", "Memory on offer.", gauge, func(c cell) int64 { return c.Free.GetMemoryMib() << 20 }),
		perCell("running", "Live sandboxes.", gauge, func(c cell) uint64 { return c.Counts.GetRunning() }),
		perCell("result_backlog", "Results recorded on workers and not yet stored.", gauge, func(c cell) uint64 { return c.Backlog }),
		perCell("started_total", "Sandboxes started.", counter, func(c cell) uint64 {
			return c.Counts.GetRunning() + c.Counts.GetExited() + c.Counts.GetLost()
		}),
		perCell("exited_total", "Sandboxes exited.", counter, func(c cell) uint64 { return c.Counts.GetExited() }),
		perCell("lost_total", "Sandboxes lost.", counter, func(c cell) uint64 { return c.Counts.GetLost() }),
		perCell("stored_total", "Results stored.", counter, func(c cell) uint64 { return c.Counts.GetStored() }),
	}
)

// fleetCollector reads the scheduler's cached view when it is scraped.
type fleetCollector struct{ api apiv1.SwarmboxServer }

func (fleetCollector) Describe(chan<- *prometheus.Desc) {}

func (f fleetCollector) Collect(out chan<- prometheus.Metric) {
	fleet, _ := f.api.GetFleet(context.Background(), &apiv1.GetFleetRequest{CellsOnly: true})
	for _, c := range fleet.GetCells() {
		emit := func(m cellMetric) {
			out <- prometheus.MustNewConstMetric(m.desc, m.kind, m.value(c), strconv.Itoa(int(c.Cell)))
		}
		emit(cellReachable)
		// Zeros from a cell that has not been heard would look like a reset of its counters.
		if c.Reachable {
			for _, m := range cellMetrics {
				emit(m)
			}
		}
	}
	list, _ := f.api.ListTenants(context.Background(), &apiv1.Empty{})
	for _, t := range list.GetTenants() {
		collectTenant(out, t)
	}
}

func collectTenant(out chan<- prometheus.Metric, t *apiv1.Tenant) {
	emit := func(name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("swarmbox_tenant_"+name, help, []string{"tenant"}, labels), gauge, value, t.Name)
	}
	byResource := func(name, help string, r *apiv1.Resources) {
		for resource, amount := range map[string]int64{"sandboxes": r.GetSlots(), "cpu_millis": r.GetCpuMillis(), "memory_mib": r.GetMemoryMib()} {
			emit(name, help, float64(amount), prometheus.Labels{"resource": resource})
		}
	}
	byResource("held", "What its sandboxes hold.", t.Held)
	byResource("cap", "The most that they may hold, or 0 for no cap.", t.Cap)
	byResource("reserve", "What other tenants cannot take.", t.Reserve)
	emit("share", "Its weight on a full fleet.", float64(t.Share), nil)
	emit("creates_per_second", "What it asks of all schedulers, whether or not it is refused.", t.CreatesPerS, nil)
	emit("exits_per_second", "How fast its sandboxes end.", t.ExitsPerS, nil)
}
