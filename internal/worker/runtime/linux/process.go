package linux

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A process is the worker's end of one sandbox.
type process struct {
	enclosure      *enclosure
	id             sandbox.ID
	tenant         *string // nil for a spare init in a slot that has had no sandbox
	env            map[string]string
	outputFiles    []string
	idle           bool
	wayOut         wayOut
	memoryBytes    int64
	maxProcesses   int64
	usageBefore    usageBefore
	stalls         stallMeter
	timeout        *timeout // its own, once it has started
	earlierBuffers int64    // bytes that the connections of its slot's earlier sandboxes held at its start
	slot           *slot
	container      *container // nil unless it has an image
	upper          *container // nil unless its writable root has a disk
	init           channel
	pass           pass
	initKey        initKey
	initUsesLeft   int
	probe          probe
	visitor        keptVisitor
	brokerThreads  brokerThreads
	startedUs      int64
	visits         atomic.Int32
	visitsEver     atomic.Int32
	writes         atomic.Int32 // of files, that are in progress or were cut short in place
	dialled        atomic.Int32
	needsWorker    atomic.Bool // it has been dialled, or has called for a broker, so a pause of the worker can hold it up
	hostFaults     hostFaults
	root           rootWatch
	suspension     suspension

	memoryRequestBytes int64
	cpuBudget          *cpuBudget
	eviction           atomic.Pointer[apiv1.Eviction]
	isGone             atomic.Bool // and so is the memory of its processes

	timing     sync.Mutex // guards deadlineUs, and is held while the init is asked to move it
	deadlineUs int64

	// live ends when no more code can run, or it is known that there will be no result. Its cause is what calls then get.
	live context.Context
	end  context.CancelCauseFunc
}

func (p *process) Kill() { p.init.hangUp() }
