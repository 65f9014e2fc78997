package linux

import (
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// These write the requests that start a sandbox or a command.

// scratchFraction of a sandbox's memory may be files. They count as memory too, and this way a
// program that fills its disk is told so, instead of being killed.
const scratchFraction = 2

// writableRoot stands in for the number of a template.
const writableRoot = -1

var defaultEnv = map[string]string{
	"PATH": "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin",
	"HOME": runtime.WorkDir,
	"LANG": "C.UTF-8",
}

// isQuickToStart reports whether a program may borrow its init's memory until its exec, which saves a fork. The init cannot answer
// meanwhile, and no request may make its own start late, and so get itself lost. The init is also charged for those files' pages.
func isQuickToStart(spec *sandbox.Spec) bool {
	const maxLookUps, maxNames, maxBytes = 32, 8, 64 << 10
	names, bytes := 0, 0
	for _, file := range spec.Files {
		names, bytes = names+1+strings.Count(file.GetPath(), "/"), bytes+len(file.GetContent())
	}
	needsDisk := spec.WritableRoot && names > 0
	return strings.Count(spec.Env["PATH"], ":") < maxLookUps && names <= maxNames && bytes <= maxBytes && !needsDisk
}

// describeNamespaces writes what a new init reads first.
func (p *process) describeNamespaces(q *request, spec *sandbox.Spec, uid int64) error {
	root := p.root.root
	network, err := p.takeNetwork(spec.AllowNetwork)
	if err != nil {
		return err
	}
	q.file(network)
	q.number(uid)
	p.describeLimits(q, spec)
	if spec.WritableRoot && p.container == nil {
		q.number(writableRoot)
		q.text(p.slot.cgroups.slotName())
		q.keptView(p, false)
		if err := q.upper(p.upper); err != nil {
			return err
		}
		q.recipe(root.writable)
		q.texts(slices.Sorted(maps.Keys(root.writable.overlays())))
	} else {
		q.number(int64(root.number))
		q.text(p.slot.cgroups.slotName())
		q.keptView(p, p.container == nil && root.view != nil)
		q.base(p, spec)
	}
	return q.container(p.container)
}

func (p *process) describeLimits(q *request, spec *sandbox.Spec) {
	q.number(p.slot.processRlimit(p.maxProcesses))
	q.number(int64(spec.MemoryMib) << 20 / scratchFraction)
	q.number(int64(spec.CpuMillis))
	q.number(int64(spec.MaxResultBytes))
}

// describeSandbox writes what run_sandbox reads.
func (p *process) describeSandbox(q *request, spec *sandbox.Spec, savedPython *os.File) error {
	q.text(p.container.userFor(""))
	q.number(int64(len(spec.OutputFiles)))
	for _, path := range spec.OutputFiles {
		q.text(p.container.locate(path))
	}
	q.flag(!isQuickToStart(spec))
	q.flag(spec.Idle)
	if err := q.stdin(spec.Stdin); err != nil {
		return err
	}
	q.lend(savedPython)
	command := &apiv1.ExecRequest{Command: spec.Command, TimeoutS: spec.TimeoutS}
	toJoin := p.slot.cgroups
	if toJoin.initThreads() > 0 && len(spec.Command) <= maxThreadArguments {
		toJoin = nil
	}
	return p.describe(q, command, spec.Files, toJoin)
}

// stdin passes the input of a sandbox's own program as a file, so that no helper need feed it.
func (q *request) stdin(content []byte) (err error) {
	var file *os.File
	if len(content) > 0 {
		file, err = sealedFile("stdin", content)
	}
	q.file(file)
	return err
}

// describe writes what start_program reads, in helper/src/program.c.
func (p *process) describe(q *request, command *apiv1.ExecRequest, files []*apiv1.File, toJoin *cgroups) error {
	timeout := sandbox.Seconds(command.TimeoutS)
	if timeout == 0 {
		timeout = sandbox.MaxTimeout
	}
	q.number(timeout.Microseconds())
	q.texts(command.Command)

	env := maps.Clone(p.container.defaultEnv())
	maps.Copy(env, p.env)
	maps.Copy(env, command.Env)
	env["SWARMBOX_ID"] = p.id.String()
	q.number(int64(1 + len(env)))
	q.text("") // see set_environment
	for name, value := range env {
		q.text(name + "=" + value)
	}

	if err := q.cgroups(toJoin); err != nil {
		return err
	}
	q.flag(command.Terminal != nil)
	q.text(p.container.userFor(command.User))
	q.number(int64(len(files)))
	for _, file := range files {
		p.fileToWrite(q, file)
	}
	q.text(p.container.directory(command.Cwd))
	return nil
}

// cgroups writes what spawn reads, in helper/src/confine.c. They are passed for each new process, so
// that no helper keeps a way into the host's files.
func (q *request) cgroups(c *cgroups) error {
	if c == nil {
		c = &cgroups{}
	}
	q.flag(c.v2)
	q.number(int64(len(c.dirs)))
	for _, dir := range c.dirs {
		entrance, err := c.openEntrance(dir)
		if err != nil {
			return err
		}
		q.file(entrance)
	}
	return nil
}

func (p *process) fileToWrite(q *request, file *apiv1.File) {
	q.text(p.container.locate(file.GetPath()))
	q.flag(file.GetExecutable())
	q.content(file.GetContent())
}
