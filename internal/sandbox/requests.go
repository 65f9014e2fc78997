package sandbox

import "cmp"

// A limit is the most that a sandbox can use. Its request is the part that is reserved for it, and by default is all of it.

// CPURequestMillis returns the CPU that is reserved for a sandbox.
func CPURequestMillis(spec *Spec) uint32 { return cmp.Or(spec.CpuRequestMillis, spec.CpuMillis) }

// DiskRequestMiB returns the disk that is reserved for a sandbox with an image.
func DiskRequestMiB(spec *Spec) uint32 { return cmp.Or(spec.DiskRequestMib, DiskMiB(spec)) }

// MaxProcesses is the highest max_processes.
const MaxProcesses = 1 << 15

func checkRequests(spec *Spec) error {
	switch {
	case CPURequestMillis(spec) < MinCPUMillis || CPURequestMillis(spec) > spec.CpuMillis:
		return BadRequest("cpu_request_millis must be from %d to cpu_millis, which is %d", MinCPUMillis, spec.CpuMillis)
	case spec.DiskRequestMib != 0 && spec.Image == "":
		return BadRequest("disk_request_mib needs an image")
	case spec.DiskRequestMib > DiskMiB(spec):
		return BadRequest("disk_request_mib must be at most disk_mib, which is %d", DiskMiB(spec))
	case spec.MaxProcesses > MaxProcesses:
		return BadRequest("max_processes must be at most %d", MaxProcesses)
	}
	return nil
}
