// Package build makes an image from a Dockerfile, as a client of the cluster. It keeps nothing between calls.
//
// A call first plans. plan.go, copy.go and run.go turn the instructions into steps, and context.go notes what the caller has yet to say
// of its files. Then it takes the steps, those of different stages side by side (step.go). Each is cached in the store, under a hash
// of its tenant, its inputs and its instruction. A collector carries out a COPY, and a RUN is a keyed sandbox and a snapshot (sandbox.go).
// So calls that reach one step at once share it, and a call that is made again goes on from where the last was.
package build

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/edit"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	maxTextBytes, maxSecretBytes = 1 << 20, 500 << 10
	maxUploadTries               = 5
	// patience is how long a call waits out an outage or a full cluster. It outlasts the loss of a worker.
	patience                 = time.Minute
	firstPause, longestPause = 2 * time.Millisecond, time.Second
)

// A Cluster is what a build calls. Those methods that have no comment are the API's.
type Cluster interface {
	Create(context.Context, *apiv1.CreateRequest) (*apiv1.Sandbox, error)
	Wait(context.Context, *apiv1.WaitRequest) (*apiv1.Sandbox, error)
	Kill(context.Context, *apiv1.SandboxRequest) (*apiv1.Sandbox, error)
	SetTimeout(context.Context, *apiv1.SetTimeoutRequest) (*apiv1.Details, error)
	Inspect(context.Context, *apiv1.SandboxRequest) (*apiv1.Details, error)
	WriteFile(context.Context, *apiv1.WriteFileRequest) (*apiv1.Empty, error)
	CreateSnapshot(context.Context, *apiv1.CreateSnapshotRequest) (*apiv1.Snapshot, error)
	// RunCommand and FollowCommand are Exec and AttachExec.
	RunCommand(context.Context, *apiv1.ExecRequest, func(*apiv1.ExecEvent) error) error
	FollowCommand(context.Context, *apiv1.AttachExecRequest, func(*apiv1.ExecEvent) error) error
	// FindImage returns an image that is in the store, as it was at some time since began, or else how far that has got.
	FindImage(ctx context.Context, tenant, name string, auth *apiv1.RegistryAuth, began time.Time) (*nodev1.Image, *apiv1.Image, error)
	// Step asks the collector that a step's root picks.
	Step(context.Context, *nodev1.BuildStepRequest) (*nodev1.BuildStepResponse, error)
	// DefaultNetwork is what a build reaches if it names nothing.
	DefaultNetwork() []string
	// KeyForSecrets is the same at every scheduler. If the cluster has credentials, no worker knows it.
	KeyForSecrets() []byte
}

// A builder serves one call.
type builder struct {
	cluster  Cluster
	req      *apiv1.BuildRequest
	tenant   string
	began    time.Time // its first call did
	context  *buildContext
	progress *progress
}

// A failure is the Dockerfile's fault.
type failure struct{ *apiv1.BuildFailure }

func (f failure) Error() string { return f.Message }

// A need ends a call, until its caller has met it.
type need struct{ *apiv1.BuildNeed }

func (need) Error() string { return "the build needs more of its context" }

// A misfit is a bad request that no line has caused: the cluster cannot run such a build.
type misfit struct{ error }

func (m misfit) Unwrap() error { return m.error }

// blame makes an error a line's fault, unless it is the platform's.
func blame(line int, err error) error {
	_, isFailure := errors.AsType[failure](err)
	_, isNeed := errors.AsType[need](err)
	known, isKnown := errors.AsType[*apiv1.Error](err)
	unfit, isMisfit := errors.AsType[misfit](err)
	switch {
	case isMisfit:
		return unfit.error
	case isKnown && (known.Code == apiv1.Error_bad_request || known.Code == apiv1.Error_not_found):
		err = errors.New(known.Message)
	case err == nil || isFailure || isNeed || isKnown || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded):
		return err
	}
	return failure{&apiv1.BuildFailure{Line: uint32(line), Message: strings.ToValidUTF8(fmt.Sprintf("%.2000v", err), "?")}}
}

// Run serves a call of Build.
func Run(ctx context.Context, cluster Cluster, req *apiv1.BuildRequest, send func(*apiv1.BuildEvent) error) error {
	req.Run = cmp.Or(req.Run, sandbox.BuildRun)
	files, err := newContext(req)
	if err := cmp.Or(check(req), err); err != nil {
		return err
	}
	b := &builder{
		cluster: cluster, req: req, tenant: sandbox.TenantOf(req.Run), began: time.Now().Add(-sandbox.Seconds(req.WaitedS)),
		context: files, progress: newProgress(req.Shown, send),
	}
	name, err := b.build(ctx)
	b.progress.stop()
	if f, ok := errors.AsType[failure](err); ok {
		b.count("failed")
		return send(&apiv1.BuildEvent{Failure: f.BuildFailure})
	}
	if n, ok := errors.AsType[need](err); ok {
		return send(&apiv1.BuildEvent{Need: n.BuildNeed})
	}
	if err != nil {
		b.count("interrupted")
		return err
	}
	b.count("built")
	return send(&apiv1.BuildEvent{Image: name})
}

func check(req *apiv1.BuildRequest) error {
	for id, secret := range req.Secrets {
		if len(secret) > maxSecretBytes {
			return sandbox.BadRequest("the secret %.64q has over %d bytes", id, maxSecretBytes)
		}
	}
	switch {
	case max(len(req.Dockerfile), len(req.Dockerignore)) > maxTextBytes:
		return sandbox.BadRequest("a Dockerfile and its .dockerignore may have %d bytes each", maxTextBytes)
	case req.Tag != "" && !sandbox.IsTagged(sandbox.TaggedName(req.Tag)):
		return sandbox.BadRequest("tag must be 1 to 128 letters, digits or any of _ . -, and not look like a built image's hash")
	case req.NoNetwork && len(req.AllowNetwork) > 0:
		return sandbox.BadRequest("no_network and allow_network exclude each other")
	case sandbox.CheckTimeout(req.WaitedS) != nil:
		return sandbox.BadRequest("waited_s must be between 0 and %.0f", sandbox.MaxTimeout.Seconds())
	}
	return cmp.Or(sandbox.CheckKey(req.NoCacheKey), sandbox.Normalize(newSandbox(req, "any", nil)))
}

func (b *builder) build(ctx context.Context) (name string, _ error) {
	target, err := b.plan(ctx)
	if wanted := b.context.wanted(); wanted != nil && err == nil {
		err = need{wanted}
	}
	if err != nil {
		return "", err
	}
	image, err := b.take(ctx, target.files)
	if n, ok := errors.AsType[need](err); ok {
		err = b.askFor(n.Upload)
	}
	if err != nil {
		return "", err
	}
	name, image, err = b.name(ctx, withManifest(image, images.EndBuild), target.config(), true)
	if err == nil && b.req.Tag != "" {
		err = b.tag(ctx, image)
	}
	return name, blame(0, err)
}

// askFor counts its tries in the logs that the caller has been shown, so that a store which keeps no piece ends the build.
func (b *builder) askFor(pieces []*apiv1.BuildPiece) error {
	var bytes int64
	for _, piece := range pieces {
		bytes += edit.SizeOf(piece)
	}
	for try := range maxUploadTries {
		if b.progress.sayOnce(fmt.Sprint(pieces[0].Name, "/", try), "sending %d KiB of the context", (bytes+1023)>>10) {
			return need{&apiv1.BuildNeed{Upload: pieces}}
		}
	}
	return sandbox.Unavailable("the context has been sent %d times, and is not in the store: do the cells share one?", maxUploadTries)
}

// retry repeats a call that is safe to repeat. Its errors are the API's.
func retry[T any](ctx context.Context, call func() (T, error)) (T, error) {
	var first, failingSince time.Time
	for {
		began := time.Now()
		answer, err := call()
		if err == nil {
			return answer, nil
		}
		why := apiv1.ErrorOf(err)
		if first.IsZero() || why.Image != nil || time.Since(began) > patience/2 { // an image's wait ends by itself, and a long call has worked
			first, failingSince = cmp.Or(first, time.Now()), time.Now()
		}
		if !why.Retryable || time.Since(failingSince) > patience || !pause(ctx, first) {
			return answer, why
		}
		if why.Image == nil {
			ctxtime.Sleep(ctx, sandbox.Seconds(why.RetryAfterS))
		}
	}
}

// pause waits the longer, the longer something has been awaited.
func pause(ctx context.Context, since time.Time) bool {
	wait := min(max(time.Since(since)/16, firstPause), longestPause)
	return ctxtime.Sleep(ctx, wait+rand.N(wait))
}
