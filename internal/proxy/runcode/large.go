package runcode

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Code whose input does not fit in a create, or whose output does not fit in a result, runs as a command in an idle sandbox.

const (
	// maxOutputBytes bounds stdout, stderr and fetched files together.
	maxOutputBytes = sandbox.MaxFileBytes
	// largeRunsAtOnce bounds the output that the proxy is collecting.
	largeRunsAtOnce = 16
	// copyTime is how long the sandbox may outlive its code's time.
	copyTime = 30 * time.Minute
	// defaultsBytes is room in a create for its key, and for what else is filled in.
	defaultsBytes = 4 << 10
	// librariesMiB allows for the shared libraries that a process's peak includes, and that no limit counts.
	librariesMiB = 32
)

// fitsInACreate is false too if the files would take much of a limit that was named for the code.
func fitsInACreate(spec *sandbox.Spec) bool {
	return spec.SizeVT() <= sandbox.MaxSpecBytes-defaultsBytes && len(spec.Files) <= sandbox.MaxFiles && len(spec.OutputFiles) <= sandbox.MaxFiles &&
		(spec.MemoryMib == 0 || memoryOfFilesMiB(spec.Files) == 0)
}

// runLarge does what a create of spec would. A call that fails on the way is left to the caller's next run.
func (h *handler) runLarge(ctx context.Context, spec *sandbox.Spec) (response, error) {
	if err := h.large.Acquire(ctx, 1); err != nil {
		return response{}, err
	}
	defer h.large.Release(1)
	// Files are in memory, and may fill only half of it. So they are added twice, and the code's own limit is checked afterwards.
	limitMiB := cmp.Or(spec.MemoryMib, sandbox.DefaultMemoryMiB)
	box, err := h.create(ctx, &sandbox.Spec{
		Run: spec.Run, Idle: true, FirstAttempt: true,
		MemoryMib: limitMiB + 2*memoryOfFilesMiB(spec.Files),
		TimeoutS:  min(spec.TimeoutS+copyTime.Seconds(), sandbox.MaxTimeout.Seconds()),
	})
	if err != nil {
		return response{}, err
	}
	defer h.killSoon(ctx, box.Id)
	for _, file := range spec.Files {
		if err := h.cluster.WriteFile(ctx, box.Id, file); err != nil {
			return response{}, err
		}
	}
	result := &apiv1.Result{Id: box.Id, StartedUs: time.Now().UnixMicro()}
	out := &output{result: result, roomBytes: maxOutputBytes}
	command := &apiv1.ExecRequest{Id: box.Id, Command: spec.Command, Stdin: spec.Stdin, TimeoutS: spec.TimeoutS, OutputIsVerdict: true}
	exit, err := h.cluster.Exec(ctx, command, stream{out, &result.Stdout}, stream{out, &result.Stderr})
	if err != nil {
		return response{}, err
	}
	result.EndedUs = time.Now().UnixMicro()
	result.ExitCode, result.Reason, result.Usage, result.Unscorable = exit.ExitCode, exit.Reason, exit.Usage, exit.Unscorable
	if exit.Reason == apiv1.Reason_completed && exit.Usage.GetPeakMemoryMib() > float64(limitMiB+librariesMiB) {
		result.ExitCode, result.Reason = 128+int32(syscall.SIGKILL), apiv1.Reason_out_of_memory
	}
	if err := h.fetch(ctx, spec.OutputFiles, out); err != nil {
		return response{}, err
	}
	return respond(result, box.Worker)
}

// memoryOfFilesMiB rounds down.
func memoryOfFilesMiB(files []*apiv1.File) uint32 {
	const pageBytes = 4 << 10
	totalBytes := 0
	for _, file := range files {
		totalBytes += len(file.Content) + pageBytes
	}
	return uint32(totalBytes >> 20)
}

// fetch leaves out the files that are missing, as a result does.
func (h *handler) fetch(ctx context.Context, paths []string, out *output) error {
	result := out.result
	for _, path := range paths {
		switch file, err := h.cluster.ReadFile(ctx, result.Id, path); {
		case err == nil:
			result.Files = append(result.Files, &apiv1.File{Path: path, Content: out.keep(file.Content)})
		case errors.Is(err, client.ErrBadRequest), errors.Is(err, client.ErrForbidden):
			result.UnreadFiles = append(result.UnreadFiles, &apiv1.UnreadFile{Path: path, Error: err.Error()})
		case !errors.Is(err, client.ErrNotFound):
			return err
		}
		if result.Truncated {
			break
		}
	}
	return nil
}

// An output fills a result until it has no more room.
type output struct {
	result    *apiv1.Result
	roomBytes int
}

func (o *output) keep(data []byte) []byte {
	kept := data[:min(len(data), o.roomBytes)]
	o.roomBytes -= len(kept)
	o.result.Truncated = o.result.Truncated || len(kept) < len(data)
	return kept
}

type stream struct {
	*output
	into *[]byte
}

func (s stream) Write(piece []byte) (int, error) {
	*s.into = append(*s.into, s.keep(piece)...)
	return len(piece), nil
}
