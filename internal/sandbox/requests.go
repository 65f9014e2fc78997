package sandbox

import "cmp"

// A limit is the most that a sandbox can use. Its request is the part that is reserved for it, and by default is all of it.

// CPURequestMillis returns the CPU that is reserved for a sandbox.
func CPURequestMillis(spec *Spec) uint32 { return cmp.Or(spec.CpuRequestMillis, spec.CpuMillis) }

// MemoryRequestMiB returns the memory that is reserved for a sandbox.
func MemoryRequestMiB(spec *Spec) uint32 { return cmp.Or(spec.MemoryRequestMib, spec.MemoryMib) }

// DiskRequestMiB returns the disk that is reserved for a sandbox with an image.
func DiskRequestMiB(spec *Spec) uint32 { return cmp.Or(spec.DiskRequestMib, DiskMiB(spec)) }

// MaxProcesses is the highest max_processes.
const MaxProcesses = 1 << 15

func checkRequests(spec *Spec) error {
	switch {
	case CPURequestMillis(spec) < MinCPUMillis || CPURequestMillis(spec) > spec.CpuMillis:
		return BadRequest("cpu_request_millis must be from %d to cpu_millis, which is %d", MinCPUMillis, spec.CpuMillis)
	case MemoryRequestMiB(spec) < MinMemoryMiB || MemoryRequestMiB(spec) > spec.MemoryMib:
		return BadRequest("memory_request_mib must be from %d to memory_mib, which is %d", MinMemoryMiB, spec.MemoryMib)
	case spec.DiskRequestMib != 0 && spec.Image == "":
		return BadRequest("disk_request_mib needs an image")
	case spec.DiskRequestMib > DiskMiB(spec):
		return BadRequest("disk_request_mib must be at most disk_mib, which is %d", DiskMiB(spec))
	case spec.MaxProcesses > MaxProcesses:
		return BadRequest("max_processes must be at most %d", MaxProcesses)
	}
	return checkCPUTime(spec.CpuTimeS)
}

func checkCPUTime(seconds float64) error {
	if CheckTimeout(seconds) != nil {
		return BadRequest("cpu_time_s must be between 0 and %.0f", MaxTimeout.Seconds())
	}
	return nil
}
