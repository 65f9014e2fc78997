package sandbox

import "cmp"

// A limit is the most that a sandbox can use. Its request is the part that is reserved for it, and by default is all of it.

// CPURequestMillis returns the CPU that is reserved for a sandbox.
func CPURequestMillis(spec *Spec) uint32 { return cmp.Or(spec.CpuRequestMillis, spec.CpuMillis) }

// RaiseMillis returns how much more CPU is reserved for a sandbox while it has its full request.
func RaiseMillis(spec *Spec) int64 {
	return max(int64(spec.FullCpuRequestMillis)-int64(CPURequestMillis(spec)), 0)
}

// FullShape is the most room that a sandbox can hold, and what it counts for against its tenant.
func FullShape(spec *Spec) Resources {
	return Shape(spec).Plus(Resources{CPUMillis: RaiseMillis(spec)})
}

// IdleCPUMillis is the request of a packed sandbox between its commands.
const IdleCPUMillis = 20

// Pack has a create reserve its CPU only while it runs commands, and 1/n of the memory and disk that it would have. 0 changes nothing.
func Pack(spec *Spec, n uint32) {
	if n == 0 {
		return
	}
	spec.FullCpuRequestMillis = cmp.Or(CPURequestMillis(spec), DefaultCPUMillis)
	spec.CpuRequestMillis = min(spec.FullCpuRequestMillis, IdleCPUMillis)
	spec.MemoryRequestMib = max(cmp.Or(MemoryRequestMiB(spec), DefaultMemoryMiB)/n, MinMemoryMiB)
	if spec.Image != "" {
		spec.DiskRequestMib = max(DiskRequestMiB(spec)/n, 1)
	}
}

// MemoryRequestMiB returns the memory that is reserved for a sandbox.
func MemoryRequestMiB(spec *Spec) uint32 { return cmp.Or(spec.MemoryRequestMib, spec.MemoryMib) }

// DiskRequestMiB returns the disk that is reserved for a sandbox with an image.
func DiskRequestMiB(spec *Spec) uint32 { return cmp.Or(spec.DiskRequestMib, DiskMiB(spec)) }

// TooManySiblings is a worker's refusal of a fork that would pass its offer's most_siblings.
const TooManySiblings = "it has enough forks of that snapshot"

// MaxProcesses is the highest max_processes.
const MaxProcesses = 1 << 15

func checkRequests(spec *Spec) error {
	switch {
	case CPURequestMillis(spec) < MinCPUMillis || CPURequestMillis(spec) > spec.CpuMillis:
		return BadRequest("cpu_request_millis must be from %d to cpu_millis, which is %d", MinCPUMillis, spec.CpuMillis)
	case spec.FullCpuRequestMillis != 0 && (spec.FullCpuRequestMillis < CPURequestMillis(spec) || spec.FullCpuRequestMillis > spec.CpuMillis):
		return BadRequest("full_cpu_request_millis must be from cpu_request_millis, which is %d, to cpu_millis, which is %d", CPURequestMillis(spec), spec.CpuMillis)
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
