package linux

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/container"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostlimits"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/rootfs"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/tracing"
)

// openTraces refuses a host whose failures could not be seen, and so would be blamed on programs.
func (r *linuxRuntime) openTraces(config Config) error {
	const devicesPerSandbox = 2
	sandboxes := tracing.Sandboxes{FirstUID: hostdir.FirstUID, FirstRangeUID: hostdir.FirstContainerID, UIDsPerRange: hostdir.IDsPerRange, HelperName: rootfs.HelperName}
	var tracerErr, logErr error
	if r.rootless {
		tracerErr = errors.New("it is not root")
	} else {
		r.tracer, tracerErr = tracing.Open(sandboxes, devicesPerSandbox*pool.SlotsFor(config.Slots), r.hostDir)
	}
	if tracerErr == nil {
		r.wakeups, tracerErr = r.tracer.ListenForWakeups(r.dock.Number, pool.SlotsFor(config.Slots))
	}
	if tracerErr != nil {
		tracerErr = fmt.Errorf("it cannot trace the kernel: %w", tracerErr)
	}
	r.oomLog, logErr = hostlimits.OpenOOMLog()
	r.rootDirs = rootfs.FindDirs(config.Roots)
	r.rootDevices = r.openRootDevices()
	r.undo = append(r.undo, r.tracer.Close, r.wakeups.Close, r.oomLog.Close)
	switch blind := errors.Join(tracerErr, logErr, checkPidsAreVisible(), r.rootDirs.CheckTraceable()); {
	case blind == nil:
	case config.AllowUntraced:
		r.logger.Warn("a failure of this host may be blamed on a program, and a sandbox may take the host's memory", "because", blind)
	default:
		return fmt.Errorf("this worker could not tell its host's failures from a program's, a risk that --allow-untraced accepts: %w", blind)
	}
	return nil
}

// checkPidsAreVisible fails if a pids limit could refuse a program a process unseen.
func checkPidsAreVisible() error {
	const hostsNamespace = 0xeffffffb // PROC_CGROUP_INIT_INO
	var namespace unix.Stat_t
	if unix.Stat("/proc/self/ns/cgroup", &namespace) == nil && namespace.Ino != hostsNamespace {
		return errors.New("it is not in the host's cgroup namespace, so it cannot see every pids limit")
	}
	own, err := os.ReadFile("/proc/self/cgroup")
	if err == nil {
		_, err = cgroup.DirOf(string(own), "pids")
	}
	if err != nil {
		return fmt.Errorf("it cannot see its pids limit: %w", err)
	}
	return nil
}

// findNamespace lets the tracer tell this enclosure's sandboxes from other workers'.
func (e *enclosure) findNamespace(spawner int) {
	var stat unix.Stat_t
	if err := unix.Stat(fmt.Sprint("/proc/", spawner, "/ns/pid"), &stat); err != nil && e.tracer != nil {
		e.logger.Warn("a kill by a program of this host may be blamed on a sandbox", "because", err)
	}
	e.namespace = uint32(stat.Ino)
}

// traces are what the tracer watches for one sandbox.
type traces struct {
	account     *tracing.Account
	disk, image *tracing.Watch // nil unless it has an image
	volumes     *tracing.Watch // nil unless its group has any
	rootDir     string         // empty if it has only an image
	// last is the account's last reading. A command's exit can be read after its sandbox has ended.
	last tracing.HostFaults
}

func (t *traces) begin(e *enclosure, key tracing.Key, memoryBytes int64, c *container.Container, root string) (err error) {
	if c == nil || c.Image == nil || root != "" {
		t.rootDir = e.rootDirs[root]
	}
	t.account, err = e.tracer.OpenAccount(key, memoryBytes)
	if err != nil || c == nil {
		return err
	}
	t.disk, err = e.tracer.Watch(tracing.Key{Number: unix.Minor(c.Disk.Number)})
	if err != nil || c.Image == nil {
		return err
	}
	t.image, err = e.tracer.Watch(tracing.Key{Number: unix.Minor(c.Image.Number)})
	if err == nil && c.Member.MountsVolumes() {
		t.volumes, err = e.tracer.Watch(tracing.Key{Number: unix.Minor(c.Member.Disk.Number)})
	}
	return err
}

func (t *traces) check() error {
	switch faults := t.account.HostFaults(); {
	case faults.Signalled:
		return errors.New("a program of its host signalled one of its processes")
	case faults.BadDisk:
		return errors.New("a disk that it has read from has failed a read")
	case t.rootDir != "" && rootfs.HasShutDown(t.rootDir):
		return errors.New("the filesystem of its root has shut down")
	case t.disk.Failed() || t.image.Failed() || t.volumes.Failed():
		return errors.New("its host's disk failed a read or a write")
	}
	return nil
}

func (t *traces) hostFaults() tracing.HostFaults {
	if t.account != nil {
		t.last = t.account.HostFaults()
	}
	return t.last
}

// end may be called more than once.
func (t *traces) end() {
	t.account.End()
	t.disk.End()
	t.image.End()
	t.volumes.End()
	*t = traces{last: t.last}
}
