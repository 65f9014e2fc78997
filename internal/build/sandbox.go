package build

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Every build that reaches a RUN makes the same keyed calls: a create, a command, and if that succeeds a snapshot. So they share one
// sandbox, any of them can finish the step, and the snapshot is the proof of success. A try that has none is spent, and the next has
// another key.

const (
	// A step's sandbox ends so long after the last build that follows it has gone.
	sandboxLease = time.Minute
	// A longer wait for room is mentioned.
	quietWait = 5 * time.Second
	// statusWait is about the most by which a status is behind its worker.
	statusWait = 5 * time.Second
	// snapshotKeep outlasts the step's own record being written.
	snapshotKeep = time.Hour
	// A call sees at most maxLosses of one step's sandboxes lost, and passes at most maxTries that others have spent.
	maxLosses, maxTries = 3, 1000
	maxOutputBytes      = 16 << 10
	stepKey             = "step"

	defaultCPUMillis, defaultMemoryMiB, defaultDiskMiB = 4000, 2048, 16 << 10
	cpuRequestMillis, diskRequestMiB                   = 1000, 1 << 10
)

var errSpent = errors.New("the try had ended, with no snapshot")

func newSandbox(req *apiv1.BuildRequest, image string, network []string) *apiv1.CreateRequest {
	spec := &apiv1.CreateRequest{
		Run: req.Run, Image: image, Idle: true, TimeoutS: sandboxLease.Seconds(), AllowNetwork: network,
		CpuMillis: req.CpuMillis, MemoryMib: cmp.Or(req.MemoryMib, defaultMemoryMiB), DiskMib: req.DiskMib, Isolation: req.Isolation,
	}
	if req.CpuMillis == 0 {
		spec.CpuMillis, spec.CpuRequestMillis = defaultCPUMillis, cpuRequestMillis
	}
	if req.DiskMib == 0 {
		spec.DiskMib, spec.DiskRequestMib = defaultDiskMiB, diskRequestMiB
	}
	return spec
}

// A try is one sandbox of a step.
type try struct {
	*builder
	*command
	id       string
	wasLive  bool // this call has seen it so
	wasLost  bool // before this call came
	isOthers bool // another build gave it other proxies, so its failure is not this one's
	offset   uint64
	output   []byte // the last of it
}

// runOnce returns a snapshot that is in the store.
func (b *builder) runOnce(ctx context.Context, parent *nodev1.Image, c *command, root string) (*nodev1.Image, error) {
	name, _, err := b.name(ctx, parent, &apiv1.ImageConfig{WorkingDir: c.exec.Cwd}, false)
	if err != nil {
		return nil, err
	}
	var network []string
	if c.hasNetwork && !b.req.NoNetwork {
		if network = b.req.AllowNetwork; len(network) == 0 {
			network = b.cluster.DefaultNetwork()
		}
	}
	spec := newSandbox(b.req, name, network)
	for number, losses := 1, 0; number <= maxTries; number++ {
		spec.Key = root
		spec.Key = fmt.Sprint("build/", keyOf(parent, spec), "/", number)
		t := &try{builder: b, command: c}
		image, err := t.run(ctx, spec)
		if err == nil && c.check != nil {
			err = t.verify(ctx, image)
		}
		if t.id == "" && codeOf(err) == apiv1.Error_bad_request && spec.DiskRequestMib > diskRequestMiB {
			spec.DiskRequestMib /= 2
			continue
		}
		if (t.wasLost || codeOf(err) == apiv1.Error_lost) && spec.DiskRequestMib > 0 && t.wasEvicted(ctx) {
			spec.DiskRequestMib = spec.DiskMib
		}
		if err == errSpent {
			continue
		}
		if losses++; codeOf(err) != apiv1.Error_lost || losses > maxLosses {
			return image, err
		}
		b.progress.sayOnce(spec.Key, "[line %d] runs again, since %s", c.line, apiv1.ErrorOf(err).Message)
	}
	return nil, sandbox.Refused("line %d has failed %d times lately", c.line, maxTries)
}

// wasEvicted waits for a status that is behind. Every build that passes this try asks, so that they share the next too.
func (t *try) wasEvicted(ctx context.Context) bool {
	ended, _ := t.cluster.Wait(ctx, &apiv1.WaitRequest{Id: t.id, WaitS: statusWait.Seconds()}) // or else the next eviction tells
	return ended.GetEviction() != nil
}

// verify finds a try spent if an earlier build had made it, and its files fail the command's check.
func (t *try) verify(ctx context.Context, image *nodev1.Image) error {
	_, err := t.edit(ctx, instruction{}, scratch(), []*nodev1.ImageEdit{{From: image.File, Destination: "/", Selection: t.check.Selection, Sha256: t.check.Sha256}})
	if codeOf(err) == apiv1.Error_bad_request && !t.wasLive {
		return errSpent
	}
	return err
}

func codeOf(err error) apiv1.Error_Code { return apiv1.ErrorOf(err).GetCode() }

// isGone reports whether an error says that a sandbox has ended, or that its snapshot is no more.
func isGone(err error) bool {
	return slices.Contains([]apiv1.Error_Code{apiv1.Error_conflict, apiv1.Error_lost, apiv1.Error_expired, apiv1.Error_not_found}, codeOf(err))
}

func (t *try) run(ctx context.Context, spec *apiv1.CreateRequest) (*nodev1.Image, error) {
	began := time.Now()
	created, err := retry(ctx, func() (*apiv1.Sandbox, error) {
		created, err := t.cluster.Create(ctx, spec.CloneVT())
		if why := apiv1.ErrorOf(err); why.GetCode() == apiv1.Error_refused && why.Image == nil && time.Since(began) > quietWait {
			if spec.DiskRequestMib > diskRequestMiB { // it can do with less, as if no worker were that large
				return nil, sandbox.BadRequest("%s", why.Message)
			}
			t.progress.sayOnce(spec.Key+"/room", "[line %d] waits, since %s", t.line, why.Message)
		}
		return created, err
	})
	if codeOf(err) == apiv1.Error_expired {
		return nil, errSpent
	} else if err != nil {
		return nil, misfit{err} // no line has a say in the create
	}
	t.id, t.wasLost = created.Id, created.State == apiv1.State_lost
	id, err := sandbox.ParseID(t.id)
	t.wasLive = created.State == apiv1.State_accepted || created.State == apiv1.State_running
	if err == nil && created.State < apiv1.State_exited {
		err = t.work(ctx)
	}
	if _, failed := errors.AsType[failure](err); failed && t.isOthers {
		return nil, errSpent
	}
	if err != nil && !isGone(err) {
		return nil, err
	}
	image, snapshotErr := t.awaitImage(ctx, sandbox.SnapshotName(id, stepKey), func(*apiv1.Image) {})
	switch {
	case !isGone(snapshotErr):
		return image, snapshotErr
	case !t.wasLive:
		return nil, errSpent
	}
	return nil, sandbox.Lost("%s", apiv1.ErrorOf(cmp.Or(err, snapshotErr)).Message)
}

// work leaves the sandbox alive if the outcome is unknown, since another call may be following it.
func (t *try) work(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	renew := func() (*apiv1.Details, error) {
		return t.cluster.SetTimeout(ctx, &apiv1.SetTimeoutRequest{Id: t.id, TimeoutS: sandboxLease.Seconds()})
	}
	if _, err := retry(ctx, renew); err != nil { // a status can be behind, and a worker remembers the commands of a sandbox that has just ended
		return err
	}
	t.wasLive = true
	go func() {
		for ctxtime.Sleep(ctx, sandboxLease/6) {
			_, _ = renew() // or else the next does
		}
	}()
	if err := t.writeFiles(ctx); err != nil {
		return err
	}
	exit, err := retry(ctx, func() (*apiv1.ExecEvent_Exit, error) { return t.follow(ctx) })
	if len(t.output) > 0 && t.output[len(t.output)-1] != '\n' && (exit != nil || isGone(err)) {
		t.progress.sayOnce(t.id+"/end", "")
	}
	switch {
	case err != nil:
		return err
	case exit.Reason == apiv1.Reason_completed && exit.ExitCode == 0:
		_, err = retry(ctx, func() (*apiv1.Snapshot, error) {
			return t.cluster.CreateSnapshot(ctx, &apiv1.CreateSnapshotRequest{Id: t.id, Key: stepKey, KeepS: snapshotKeep.Seconds()})
		})
		if apiv1.ErrorOf(err).GetMessage() == sandbox.CannotFreeze().Message {
			err = misfit{err}
		}
	default:
		err = t.explain(ctx, exit)
	}
	if known, ok := errors.AsType[*apiv1.Error](err); !ok || !known.Retryable {
		_, _ = t.cluster.Kill(context.WithoutCancel(ctx), &apiv1.SandboxRequest{Id: t.id}) // or else its lease ends
	}
	return err
}

// writeFiles gives each file a call ID, so that no other build writes it again under the running command.
func (t *try) writeFiles(ctx context.Context) error {
	for i, file := range slices.Concat(t.scripts, t.secretFiles) {
		req := file.CloneVT()
		req.Id, req.Call = t.id, &apiv1.CallID{Session: fmt.Sprint("file-", i), Number: 1}
		if _, err := retry(ctx, func() (*apiv1.Empty, error) { return t.cluster.WriteFile(ctx, req) }); err != nil {
			return err
		}
	}
	return nil
}

// follow starts the command unless another build has, and shows its output from where the last call broke off.
func (t *try) follow(ctx context.Context) (exit *apiv1.ExecEvent_Exit, _ error) {
	receive := func(event *apiv1.ExecEvent) error {
		if event.Attached != nil {
			t.offset = event.Attached.Offset
		}
		text := slices.Concat(event.Stdout, event.Stderr)
		t.offset, t.output, exit = t.offset+uint64(len(text)), append(t.output, text...), event.Exit.CloneVT()
		t.output = t.output[max(len(t.output)-maxOutputBytes, 0):]
		t.progress.write(t.id, text, t.offset)
		return nil
	}
	req := t.exec.CloneVT()
	req.Id, req.Key, req.Offset = t.id, stepKey, t.offset
	maps.Copy(req.Env, t.secretEnv)
	err := t.cluster.RunCommand(ctx, req, receive)
	if codeOf(err) == apiv1.Error_conflict {
		t.isOthers = true
		err = t.cluster.FollowCommand(ctx, &apiv1.AttachExecRequest{Id: t.id, Key: stepKey, Offset: t.offset}, receive)
	}
	for codeOf(err) == apiv1.Error_expired { // that output has been dropped
		before := t.offset
		if err = t.cluster.FollowCommand(ctx, &apiv1.AttachExecRequest{Id: t.id, Key: stepKey, FromEnd: true}, receive); t.offset == before {
			break
		}
	}
	if err == nil && exit == nil {
		err = sandbox.Unavailable("the command's output broke off")
	}
	return exit, err
}

// explain returns a failure, or else lost if the platform may have caused it.
func (t *try) explain(ctx context.Context, exit *apiv1.ExecEvent_Exit) error {
	if sandbox.CheckScorable(exit) != nil {
		return sandbox.Lost("the platform held up its command, which then failed")
	}
	message := fmt.Sprintf("the command exited with code %d", exit.ExitCode)
	switch {
	case exit.Reason == apiv1.Reason_out_of_memory || exit.MemoryKills > 0:
		message = fmt.Sprintf("the command needed more than the build's %d MiB of memory", cmp.Or(t.req.MemoryMib, defaultMemoryMiB))
	case exit.Reason == apiv1.Reason_failed_to_start:
		message = "the command could not be started"
	case exit.Reason != apiv1.Reason_completed:
		if ended, _ := t.cluster.Wait(ctx, &apiv1.WaitRequest{Id: t.id}); ended.GetReason() != apiv1.Reason_killed {
			return sandbox.Lost("its sandbox ended under its command")
		}
		return apiv1.Errorf(apiv1.Error_forbidden, "the sandbox of line %d was killed", t.line)
	}
	details, _ := t.cluster.Inspect(ctx, &apiv1.SandboxRequest{Id: t.id}) // it only adds a hint
	if refused := details.GetNetwork().GetRefusedDestinations(); len(refused) > 0 {
		message += ", and was not allowed to reach " + strings.Join(refused, ", ")
	} else if exit.Reason == apiv1.Reason_completed && t.hasNetwork && !t.req.NoNetwork && len(t.cluster.DefaultNetwork()) == 0 {
		message += " (it had no network, since the build has no --allow-network, and the cluster's --permit-network has nothing public)"
	}
	return failure{&apiv1.BuildFailure{Line: uint32(t.line), Message: message, Exit: exit, Output: t.output}}
}
