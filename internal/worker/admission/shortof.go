package admission

import (
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// The refusals for want of something that a worker's free room does not show.
const (
	DiskRefusal      = "its disk has too little free room for that disk_mib"
	DiskIsShort      = "its disk is nearly full"
	MemoryIsShort    = "its host is short of memory"
	FilesAreShort    = "its host is near fs.file-max"
	TCPMemoryIsShort = "its host is near net.ipv4.tcp_mem"

	diskFails           = "its disk is full or failing"
	spoolIsFull         = "its spool is full"
	scratchIsFull       = "its scratch space is full"
	cpuPromised         = "its host's CPU has been promised to other sandboxes"
	memoryPromised      = "its host's memory has been promised to other sandboxes"
	descriptorsPromised = "its ulimit -n is too low for another sandbox with an image or a network"
	processesPromised   = "its host's limit on processes is too low for another sandbox"
)

var supplyOf = map[string]apiv1.Supply{
	DiskRefusal: apiv1.Supply_disk, DiskIsShort: apiv1.Supply_disk, diskFails: apiv1.Supply_disk, scratchIsFull: apiv1.Supply_disk,
	MemoryIsShort: apiv1.Supply_memory, memoryPromised: apiv1.Supply_memory,
	FilesAreShort: apiv1.Supply_descriptors, descriptorsPromised: apiv1.Supply_descriptors,
	TCPMemoryIsShort: apiv1.Supply_tcp_memory, spoolIsFull: apiv1.Supply_spool, cpuPromised: apiv1.Supply_cpu, processesPromised: apiv1.Supply_processes,
}

// shortageShownFor is how long an operator has to see why a create was refused.
const shortageShownFor = 10 * time.Minute

// A lack is the last refusal for want of a supply, and what that create needed.
type lack struct {
	until       time.Time
	needs       Supplies
	resultBytes int64
}

// shortOf says what the worker lacks for any create, or still lacks for the last that it refused for want of something.
func (d *Desk) shortOf(c Conditions) apiv1.Supply {
	refusal := d.ClosedBecause(c)
	switch {
	case refusal != "" || c.Now.After(d.lacked.until):
	case c.SpoolBytes+d.resultBytes+d.lacked.resultBytes > d.cfg.SpoolBytes:
		refusal = spoolIsFull
	default:
		refusal = d.lacks(c, d.lacked.needs)
	}
	return supplyOf[refusal]
}
