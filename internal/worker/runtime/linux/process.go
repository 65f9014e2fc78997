package linux

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/conns"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/container"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/meter"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/rootfs"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/tracing"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A process is the worker's end of one sandbox.
type process struct {
	// Each of these parts has one job, and points back to the process: see bindParts.
	startup    startup
	visitors   visitors
	teardown   teardown
	hostFaults hostFaults
	suspension suspension
	files      fileCalls
	wayOut     wayOut
	brokers    brokers
	probe      probe
	inspector

	enclosure      *enclosure
	backend        sandboxBackend
	id             sandbox.ID
	tenant         *string // nil for a spare init in a slot that has had no sandbox
	env            map[string]string
	outputFiles    []string
	idle           bool
	cpuMillis      uint32
	memoryBytes    int64
	maxProcesses   int64
	usageBefore    pool.UsageBefore
	traceKey       tracing.Key
	guardedCPU     atomic.Int64 // see isSettledAt
	stalls         meter.Meter
	timeout        *meter.Timeout // its own, once it has started
	earlierBuffers int64          // bytes that the connections of its slot's earlier sandboxes held at its start
	slot           *pool.Slot
	container      *container.Container // nil unless it has an image
	upper          *container.Container // nil unless its writable root has a disk
	init           wire.Channel
	pass           startPass
	initKey        pool.InitKey
	initUsesLeft   int
	startedUs      int64
	visits         atomic.Int32
	visitsEver     atomic.Int32
	inbound        conns.InboundPlaces
	needsWorker    atomic.Bool // it has been dialled, or has called for a broker, so a pause of the worker can hold it up
	holdsClock     sync.Once   // see watchForPauses
	root           rootfs.Watch
	imports        *coldImports // nil unless it has an importer

	memoryRequestBytes int64
	cpuBudget          *cpuBudget
	eviction           atomic.Pointer[apiv1.Eviction]

	timing     sync.Mutex // guards deadlineUs, and is held while the init is asked to move it
	deadlineUs int64

	// live ends when no more code can run, or it is known that there will be no result. Its cause is what calls then get.
	live context.Context
	life life
}

// bindParts is called on each new process.
func (p *process) bindParts() {
	p.startup.process, p.visitors.process, p.teardown.process = p, p, p
	p.hostFaults.process, p.suspension.process, p.files.process = p, p, p
	p.wayOut.process, p.brokers.process, p.probe.process, p.inspector.process = p, p, p, p
}

func (p *process) Kill() { p.init.HangUp() }
