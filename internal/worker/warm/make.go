package warm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/warm/guest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	makeWithin        = 30 * time.Second
	maxComplaintBytes = 16 << 10
	// A template may take one part in jobShare of its job's memory_mib. A cold job's imports may take one in coldShare, or it
	// goes without them. That is more, so no job that could be warm does.
	jobShare, coldShare = 4, 3

	saverPath, manifestPath, imagePath = "/dev/shm/saver.so", "/dev/shm/manifest", "/dev/shm/image"
)

// A template is a Python process that has been saved after its imports.
type template struct {
	file      *os.File // in memory, and sealed
	memoryMiB int64
	manifest  *manifest
	sources   *sourceWatch // nil in an image, which cannot change
	madeAt    time.Time
	cpu       time.Duration // that it took to make

	// Guarded by Templates.mu.
	uses int // jobs so far
	refs int // live jobs, and one until it is dropped
}

func (t *template) close() {
	t.file.Close()
	t.sources.close()
}

// make runs two sandboxes, one after the other: the first saves a template, and the second tries it.
func (ts *Templates) make(ctx context.Context, in runtime.Enclosure, r recipe) (_ *template, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, makeWithin, fmt.Errorf("it took over %v", makeWithin))
	defer cancel()
	saver, err := guest.Saver.Executable(ts.cfg.Dir)
	if err != nil {
		return nil, err
	}
	t := &template{madeAt: time.Now()}
	defer func() {
		if err != nil {
			t.close()
		}
	}()
	if t.file, err = newFile(ts.cfg.Dir, r); err != nil {
		return nil, err
	}
	idle := r.sandbox.CloneVT()
	idle.Idle = true
	if _, err := run(ctx, in, idle, func(p runtime.Process) error { return t.save(ctx, p, r, saver) }); err != nil {
		return nil, err
	}
	fileMiB, err := seal(t.file, ts.cfg.Dir)
	if err != nil {
		return nil, err
	}
	t.memoryMiB += fileMiB
	if r.sandbox.Image == "" {
		if t.sources, err = watchSources(ts.runtime.RootDirs(r.sandbox.Root), t.manifest, t.madeAt); err != nil {
			return nil, err
		}
	}
	return t, t.try(ctx, in, r)
}

// run returns when a sandbox has gone. If there is a visit, the sandbox is killed after it.
func run(ctx context.Context, in runtime.Enclosure, spec *sandbox.Spec, visit func(runtime.Process) error) (*apiv1.Result, error) {
	done, gone := make(chan *apiv1.Result, 1), make(chan struct{})
	process, err := in.Start(ctx, sandbox.ID{}, spec, func(result *apiv1.Result) { done <- result }, func() { close(gone) })
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, process.Kill)()
	if visit != nil {
		err = visit(process)
		process.Kill()
	}
	<-gone
	switch result := <-done; {
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case result == nil:
		return nil, errors.New("its sandbox was lost")
	default:
		return result, err
	}
}

func (t *template) save(ctx context.Context, p runtime.Process, r recipe, saver []byte) (err error) {
	if err := p.WriteFile(ctx, &apiv1.WriteFileRequest{File: &apiv1.File{Path: saverPath, Content: saver}}); err != nil {
		return err
	}
	if t.cpu, err = importModules(ctx, p, r); err != nil {
		return err
	}
	var manifest strings.Builder
	if err := copyFile(ctx, &manifest, p, manifestPath, maxManifestBytes); err != nil {
		return err
	}
	if t.manifest, err = parseManifest(manifest.String()); err != nil {
		return err
	}
	t.memoryMiB = int64(manifest.Len()) * manifestGrowth >> 20
	return copyFile(ctx, t.file, p, imagePath, uint64(min(r.sandbox.MemoryMib/jobShare, sandbox.MemoryRequestMiB(r.sandbox)))<<20)
}

// importModules runs the saver. It fails if anything is printed, since a warm job would not print that.
func importModules(ctx context.Context, p runtime.Process, r recipe) (cpu time.Duration, err error) {
	command, err := p.Exec(ctx, &apiv1.ExecRequest{
		Command: slices.Concat(r.interpreter, []string{"-c", guest.Script, manifestPath, imagePath, strings.Join(r.modules, " ")}),
		Env:     map[string]string{"LD_PRELOAD": saverPath},
	})
	if err != nil {
		return 0, err
	}
	var printed []byte
	var code int32
	err = command.Follow(func(event *apiv1.ExecEvent) error {
		printed = slices.Concat(printed[max(0, len(printed)-maxComplaintBytes):], event.Stdout, event.Stderr)
		code, cpu = event.GetExit().GetExitCode(), sandbox.Seconds(event.GetExit().GetUsage().GetCpuS())
		return nil
	})
	switch {
	case err != nil:
		return 0, err
	case code != 0 && len(printed) > 0:
		return 0, errors.New(lastLine(printed))
	case code != 0:
		return 0, fmt.Errorf("its imports ended with the code %d", code)
	case len(printed) > 0:
		return 0, fmt.Errorf("a module prints %q", lastLine(printed))
	}
	return cpu, nil
}

func lastLine(printed []byte) string {
	printed = bytes.TrimSpace(printed)
	return fmt.Sprintf("%.200s", printed[bytes.LastIndexByte(printed, '\n')+1:])
}

func copyFile(ctx context.Context, to io.Writer, p runtime.Process, path string, maxBytes uint64) error {
	var size uint64
	return p.ReadFile(ctx, &apiv1.ReadFileRequest{Path: path}, func(piece *nodev1.FilePiece) error {
		if size += uint64(len(piece.Content)); max(size, piece.Size) > maxBytes {
			return fmt.Errorf("it would take over %d MiB: the job needs more memory_mib", maxBytes>>20)
		}
		_, err := to.Write(piece.Content)
		return err
	})
}

// try shows that this kernel, C library and Python can restore the template, before any job depends on that.
func (t *template) try(ctx context.Context, in runtime.Enclosure, r recipe) error {
	spec := r.sandbox.CloneVT()
	spec.Command = slices.Concat(r.interpreter, []string{"-c", fmt.Sprintf("with open('/proc/self/maps') as maps: print(%q in maps.read())", fileName)})
	result, err := run(runtime.WithLibrary(ctx, runtime.Library{File: t.file, IsTemplate: true}), in, spec, nil)
	if err == nil && (result.ExitCode != 0 || string(result.Stdout) != "True\n" || len(result.Stderr) > 0) {
		err = fmt.Errorf("it cannot be restored (%d, %q)", result.ExitCode, lastLine(result.Stderr))
	}
	return err
}
