// Package runtime is what a worker needs in order to run sandboxes. Package linux does it with
// namespaces, package simulated with timers, and package runtimetest holds both to this contract.
package runtime

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/images/server"
	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// ErrFenced means that an enclosure's deadline has passed, or that it was closed.
var ErrFenced = errors.New("the enclosure is fenced")

// ErrEnded is the conflict that a Process answers with once its sandbox has ended.
var ErrEnded = sandbox.Conflict("the sandbox has ended")

// ErrProgramsFault matches the errors of starts that the request has made impossible, by its user, files,
// directory or command.
var ErrProgramsFault = errors.New("the program cannot be started")

// ErrStalled is the error of a start that was not over by its deadline.
var ErrStalled = errors.New("its host did not start it in time")

// ErrStillDying matches the error of opening a runtime while processes of its worker's earlier run are alive.
var ErrStillDying = errors.New("processes of this worker's last run have yet to die")

// A Runtime belongs to one worker. By the time it is open, whatever an earlier run of that worker
// left behind is dead.
type Runtime interface {
	// Name is "linux" or "simulated".
	Name() string
	// Roots names the root filesystems that a spec may ask for, besides the default.
	Roots() []string
	// Isolations names those that a spec may have, besides the default.
	Isolations() []string
	// CheckImages returns why it cannot run images, or nil.
	CheckImages() error
	// MountImage lets specs be started whose pinned image is the source's, until it is unmounted.
	// Once its Failure reports that a read has failed, its sandboxes are lost.
	MountImage(*server.Source) (*server.Mount, error)
	// Host counts the starts of all the workers that share this kernel.
	Host() admission.Host
	// ExitWait is the longest wait in its ExitQueue, which every result goes through.
	ExitWait() time.Duration
	// Supplies is what the host has for all of this worker's sandboxes, as lately measured. It does not wait.
	// Needs is the most that one of them can draw.
	Supplies() admission.Supplies
	Needs(*sandbox.Spec) admission.Supplies
	// SpareMemoryBytes is how much more memory the worker could take at this moment, with no harm to a sandbox.
	SpareMemoryBytes() int64
	// BorrowFrom is called before the first start. It says where to get what a sandbox's helpers take beyond its Needs.
	BorrowFrom(Lender)
	// DiskMiB is the most that its disk could ever hold for sandboxes, or 0 if that has no bound.
	DiskMiB() int64
	// ShareDisk has it take its room from an account that others use too.
	ShareDisk(*diskspace.Account)
	// ReserveDisk takes the room that a spec with an image requests, for a later Start of that very spec. release does not
	// wait, and is called once the sandbox is gone or will never start.
	ReserveDisk(*sandbox.Spec) (release func(), err error)
	// Ready is false while a worker that is new, or has come back, could start nothing on time. It needs an
	// enclosure to become true, and then stays so.
	Ready() bool
	// Enclose makes an empty enclosure. A worker has at most one open at a time.
	Enclose(deadline time.Time) (Enclosure, error)
	Close() error
}

// An Enclosure holds the sandboxes of one incarnation. They are all killed at its deadline, which is
// on the monotonic clock, even if the worker has been stopped; and at once if the worker dies.
type Enclosure interface {
	// Extend moves the deadline. It returns ErrFenced if that came too late. It never waits
	// behind starts or exits.
	Extend(deadline time.Time) error
	// Responds reports whether its host is taking up starts within patience, and waits no longer than that to find out.
	Responds(ctx context.Context, patience time.Duration) bool
	// Start returns once the program is running. Any error that does not match ErrProgramsFault is the
	// platform's. It is called from many goroutines at once, and limits starts in flight by itself. If ctx
	// ends before its turn comes, it starts nothing and returns ctx's error. If ctx ends later, but before
	// the program has begun, it never does: Start returns that error, or the sandbox ends as killed.
	//
	// If ctx's deadline passes first, even after a cancellation, the sandbox is lost. done is called with nil as soon as
	// none of its code can run, which may be long before Start returns ErrStalled. gone is not called.
	//
	// If Start succeeds, done and then gone are each called exactly once, from another goroutine, and
	// must not block. done is called when no more of the sandbox's code can run: when its processes have
	// died, or sooner if that is costly or takes very long. Its result has the
	// exit code, reason, output and the times of start and end, and is nil if the sandbox is lost: the fence
	// killed it, or a failure of the host may have changed what it did. gone is called when the kernel has cleared every process away, which a sandbox can make
	// take minutes. Only then is its slot free.
	//
	// The runtime enforces the spec's timeout, cpu_time_s and max_result_bytes.
	Start(ctx context.Context, id sandbox.ID, spec *sandbox.Spec, done func(*apiv1.Result), gone func()) (Process, error)
	// Connected reports whether any sandbox, live or ended, has a connection open. Close would break it.
	Connected() bool
	// Close kills what is left as the fence would, and returns once every gone has been called.
	Close() error
}

// A Process is a started sandbox. Its methods return errors of package sandbox: a conflict once it
// has ended, lost once it is lost, and not found, forbidden or bad request for a path that cannot be used.
type Process interface {
	// Kill ends the sandbox with the reason killed, unless it has ended. It does not wait.
	Kill()
	// Lifetime returns when it started and when its time is up, in microseconds since 1970.
	Lifetime() (startedUs, deadlineUs int64)
	// SetTimeout moves the deadline to so long from now.
	SetTimeout(timeout time.Duration) error
	// Pause returns once none of its processes can run, and stops its timeouts. If it fails, the sandbox runs on. Until Resume,
	// Exec, WriteFile, SetTimeout and Dial return sandbox.ErrPaused. Each outcome that spans a pause has that time in frozen_s.
	// The caller makes these two calls in turn.
	Pause(context.Context) error
	// Resume first waits for what the pause has put in swap.
	Resume()
	// Network is what it may reach. SetNetwork replaces that, and resets the connections that are no longer allowed.
	Network() *apiv1.Network
	SetNetwork(context.Context, *apiv1.SetNetworkRequest) error
	// ReadLogs returns the next bytes of the output that its result will have, after waiting up to wait_s for some. It works during a pause.
	ReadLogs(context.Context, *apiv1.ReadLogsRequest) (*apiv1.Logs, error)
	// Stats reads what it uses now, but for cpu_used_millis. Only a group heeds the service.
	Stats(ctx context.Context, service string) (*apiv1.Stats, error)
	// Exec starts a command inside the sandbox, which is cancelled if ctx ends. An error means that nothing
	// was started. Otherwise the caller must call Follow. The request's key and offset are not looked at.
	Exec(ctx context.Context, req *apiv1.ExecRequest) (Command, error)
	// ReadFile and WriteFile see what the sandbox sees, with its permissions and limits. Neither holds
	// a copy of the file.
	ReadFile(ctx context.Context, req *apiv1.ReadFileRequest, emit func(*nodev1.FilePiece) error) error
	WriteFile(ctx context.Context, req *apiv1.WriteFileRequest) error
	// ReadFiles is for a sandbox that has an image. It calls read while the sandbox is frozen, and again if anything ran meanwhile.
	// That time counts in frozen_s, and against no timeout.
	ReadFiles(ctx context.Context, read FilesReader) error
	// ReadLastFiles must be called once after gone, if the spec asked for a snapshot at exit.
	ReadLastFiles(ctx context.Context, read FilesReader) error
	// TrimLastFiles is for the reader of those. It gives the worker's disk the room that they no longer take.
	TrimLastFiles()
	// Dial connects to a port on the sandbox's loopback. The connection outlives ctx. It outlives the sandbox's own end
	// for as long as its last bytes are being read, and breaks at once if the sandbox is lost.
	Dial(ctx context.Context, port uint16) (tunnel.End, error)
}

// A FilesReader reads the upper directory of a sandbox's overlay, which has all that it has changed in its image.
type FilesReader func(ctx context.Context, upper *os.File) error

// Evictable is a Process of a runtime that evicts.
type Evictable interface {
	// Eviction is nil unless the sandbox was lost in that way.
	Eviction() *apiv1.Eviction
}

// Metered is a Process of a runtime that measures how the platform delays it.
type Metered interface {
	// SoFar returns the usage and memory_kills of its Details, and fails if it is lost.
	SoFar(context.Context) (_ *apiv1.Usage, memoryKills uint32, _ error)
}

// A Command is one that Exec has started.
type Command interface {
	// Pid is its process ID inside the sandbox, or 0.
	Pid() uint32
	// Elapsed is how much of a timeout it has used so far, which leaves out the platform's delays. It is 0 if a timeout
	// now would not be scored.
	Elapsed() time.Duration
	// Follow passes its output to emit, one call at a time, with the exit last. An event has one stream's
	// output or the exit. While emit waits, so does a command that prints. If emit fails, it is killed.
	// A refusal means that the command never ran.
	Follow(emit func(*apiv1.ExecEvent) error) error
	// WriteStdin is for a command whose stdin was left open, one call at a time. If last is set,
	// the input ends once all of the data has been written.
	WriteStdin(ctx context.Context, data []byte, last bool) (written int, err error)
	// Signal, Cancel and Resize do nothing to a command that has ended. Signal 9 kills every descendant, and Cancel
	// kills by the request's kill_scope, as the timeout does.
	Signal(signal int)
	Cancel()
	Resize(*apiv1.Terminal)
}

// What every sandbox sees, whichever runtime it has.
const (
	WorkDir = "/work"
	// KilledExitCode is the exit code of a program that was killed, timed out or ran out of memory.
	KilledExitCode = 128 + 9
)

// FailedToStart is the result of a program that never ran. It has the code that a shell would give.
func FailedToStart(why error) *apiv1.Result {
	return &apiv1.Result{Reason: apiv1.Reason_failed_to_start, ExitCode: 127, Stderr: []byte(why.Error() + "\n"), EndedUs: time.Now().UnixMicro(), Usage: &apiv1.Usage{}}
}

// A Lender has the room for what a worker holds outside its sandboxes' limits, as admission.Desk does. It is safe for concurrent use.
type Lender interface {
	Borrow(admission.Supplies) bool
	Repay(admission.Supplies)
}
