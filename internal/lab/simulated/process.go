package simulated

import (
	"context"
	"hash/maphash"
	"io"
	"math"
	"path"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

type process struct {
	enclosure *enclosure
	id        sandbox.ID
	spec      *sandbox.Spec
	done      func(*apiv1.Result)
	gone      func()
	started   time.Time
	script    script
	timer     *time.Timer

	// Guarded by the enclosure's mu.
	timeout  time.Duration
	ends     time.Time
	reason   apiv1.Reason
	files    map[string]*apiv1.File // by absolute path; made when first needed
	network  *apiv1.Network         // nil until it is set
	commands uint32                 // how many it has had
	pauses   pauses
	over     chan struct{} // closed at the end; made when first needed
}

func newProcess(e *enclosure, id sandbox.ID, spec *sandbox.Spec, done func(*apiv1.Result), gone func()) *process {
	p := &process{enclosure: e, id: id, spec: spec, done: done, gone: gone}
	for _, file := range spec.Files {
		p.store(file)
	}
	return p
}

func (p *process) plan(command []string, stdin []byte) (script, error) {
	if len(command) == 0 { // an idle sandbox
		return script{{takes: math.MaxInt64}}, nil
	}
	return parse(call{id: p.id, spec: p.spec, args: command, stdin: stdin, readFile: p.content})
}

func (p *process) begin(s script) {
	p.script, p.started = s, time.Now()
	p.planEnd(sandbox.Seconds(p.spec.TimeoutS))
	for twin := range s.twins {
		twin.Start(p.enclosure.stage, p.id.String())
	}
	p.timer = time.AfterFunc(p.ends.Sub(p.started), p.end)
}

func (p *process) Kill() {
	e := p.enclosure
	e.mu.Lock()
	defer e.mu.Unlock()
	wait := max(0, time.Until(e.lastDeath)) + e.killTime
	if death := time.Now().Add(wait); p.alive() && !e.fenced() && death.Before(p.ends) {
		e.lastDeath, p.ends, p.reason = death, death, apiv1.Reason_killed
		p.timer.Reset(wait)
	}
}

// alive needs the enclosure's mu.
func (p *process) alive() bool {
	_, ok := p.enclosure.live[p]
	return ok
}

// whenOver needs the enclosure's mu, and a sandbox that is alive.
func (p *process) whenOver() <-chan struct{} {
	if p.over == nil {
		p.over = make(chan struct{})
	}
	return p.over
}

// endedBeforeFence needs the enclosure's mu.
func (p *process) endedBeforeFence() bool {
	return p.ends.Before(p.enclosure.deadline) && !p.ends.After(time.Now())
}

// end runs on the timer, which may fire twice, or for an end that has since moved, if it was reset.
func (p *process) end() {
	e := p.enclosure
	e.mu.Lock()
	if !p.alive() || !e.fenced() && time.Now().Before(p.ends) {
		e.mu.Unlock()
		return
	}
	delete(e.live, p)
	if p.over != nil {
		close(p.over)
	}
	beforeFence := p.endedBeforeFence()
	e.mu.Unlock()

	defer e.undone.Done()
	if beforeFence {
		e.exits.InTurn(func() { p.report(p.result()) })
	} else {
		p.report(nil)
	}
	p.gone()
}

func (p *process) report(result *apiv1.Result) {
	for twin := range p.script.twins {
		twin.Stop()
	}
	p.done(result)
}

func (p *process) result() *apiv1.Result {
	out := p.script.run(p.ageAt(p.ends))
	budget := runtime.OutputLimit{LeftBytes: int(p.spec.MaxResultBytes)}
	result := &apiv1.Result{
		ExitCode: out.exitCode, Reason: p.reason,
		Stdout: budget.Take(out.stdout), Stderr: budget.Take(out.stderr),
		StartedUs: p.started.UnixMicro(), EndedUs: p.ends.UnixMicro(), Usage: usage(),
	}
	result.Usage.FrozenS = p.pauses.longest(p.started, p.ends).Seconds()
	for _, name := range p.spec.OutputFiles {
		if content, ok := p.content(name); ok {
			result.Files = append(result.Files, &apiv1.File{Path: name, Content: budget.Take(content)})
		}
	}
	result.Truncated = budget.Truncated
	return result
}

// usage is about what a real program takes that only sleeps and prints.
func usage() *apiv1.Usage { return &apiv1.Usage{CpuS: 0.001, PeakMemoryMib: 1} }

func (p *process) Lifetime() (startedUs, deadlineUs int64) {
	p.enclosure.mu.Lock()
	defer p.enclosure.mu.Unlock()
	return p.started.UnixMicro(), p.started.Add(p.timeout + p.pauses.total(time.Now())).UnixMicro()
}

func (p *process) SetTimeout(timeout time.Duration) error {
	return p.whileRunning(func() error {
		if p.reason == apiv1.Reason_killed || !time.Now().Before(p.ends) {
			return runtime.ErrEnded
		}
		p.planEnd(p.ageAt(time.Now()) + timeout)
		p.timer.Reset(time.Until(p.ends))
		return nil
	})
}

// planEnd is for a timeout that counts from the start.
func (p *process) planEnd(timeout time.Duration) {
	lifetime, reason := p.script.within(timeout.Seconds())
	p.timeout, p.ends, p.reason = timeout, p.started.Add(lifetime+p.pauses.total(time.Now())), reason
}

var identities = maphash.MakeSeed()

func (p *process) ReadFile(_ context.Context, req *apiv1.ReadFileRequest, emit func(*nodev1.FilePiece) error) error {
	var file *apiv1.File
	err := p.whileAlive(func() error {
		file = p.files[absolute(req.Path)]
		if file != nil {
			return nil
		} else if p.isDirectory(req.Path) {
			return sandbox.BadRequest("%s: is a directory", req.Path)
		}
		return sandbox.NotFound("%s: no such file or directory", req.Path)
	})
	if err != nil {
		return err
	}
	first, content := &nodev1.FilePiece{Size: uint64(len(file.Content)), Executable: file.Executable}, file.Content
	if req.MaxBytes > 0 {
		first.Identity = maphash.Comparable(identities, file) | 1
		content = content[min(req.Offset, first.Size):min(req.Offset+uint64(req.MaxBytes), first.Size)]
	}
	if err := emit(first); err != nil {
		return err
	}
	return emit(&nodev1.FilePiece{Content: content})
}

func (p *process) WriteFile(ctx context.Context, req *apiv1.WriteFileRequest) error {
	file := &apiv1.File{Path: req.File.Path, Executable: req.File.Executable, Content: contentOf(ctx, req.File.Content)}
	return p.whileRunning(func() error {
		if p.isDirectory(req.File.Path) {
			return sandbox.BadRequest("%s: is a directory", req.File.Path)
		}
		p.store(file)
		return nil
	})
}

func contentOf(ctx context.Context, field []byte) []byte {
	reader := runtime.ContentOf(ctx, field).Open()
	defer reader.Close()
	content, _ := io.ReadAll(reader) // the checker finds one that is cut short
	return content
}

func (p *process) Dial(context.Context, uint16) (tunnel.End, error) {
	return nil, sandbox.NotFound("nothing in a simulated sandbox accepts connections")
}

func (p *process) whileAlive(f func() error) error {
	p.enclosure.mu.Lock()
	defer p.enclosure.mu.Unlock()
	if p.enclosure.fenced() && !p.endedBeforeFence() {
		return sandbox.Lost("sandbox %s was lost", p.id)
	}
	if !p.alive() || p.enclosure.fenced() {
		return runtime.ErrEnded
	}
	return f()
}

func (p *process) store(file *apiv1.File) {
	if p.files == nil {
		p.files = map[string]*apiv1.File{}
	}
	p.files[absolute(file.Path)] = file
}

func (p *process) content(name string) ([]byte, bool) {
	p.enclosure.mu.Lock()
	defer p.enclosure.mu.Unlock()
	file, ok := p.files[absolute(name)]
	return file.GetContent(), ok
}

func (p *process) isDirectory(name string) bool {
	for stored := range p.files {
		if strings.HasPrefix(stored, absolute(name)+"/") {
			return true
		}
	}
	return absolute(name) == runtime.WorkDir
}

func absolute(name string) string {
	if path.IsAbs(name) {
		return path.Clean(name)
	}
	return path.Join(runtime.WorkDir, name)
}
