package linux

import (
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/container"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/rootfs"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// writableRoot stands in for the number of a template.
const writableRoot = -1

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
func (s *startup) describeNamespaces(q *wire.Request, spec *sandbox.Spec, uid int64) error {
	p := s.process
	root := p.root.Root
	network, err := p.wayOut.takeNetwork(spec.AllowNetwork)
	if err != nil {
		return err
	}
	q.File(network)
	q.Number(uid)
	s.describeLimits(q, spec)
	if spec.WritableRoot && p.container == nil {
		q.Number(writableRoot)
		q.Text(p.slot.Cgroups.SlotName())
		writeKeptView(q, p, false)
		if err := container.WriteUpper(q, p.upper); err != nil {
			return err
		}
		rootfs.WriteRecipe(q, root.Writable)
		q.Texts(slices.Sorted(maps.Keys(root.Writable.Overlays())))
	} else {
		q.Number(int64(root.Number))
		q.Text(p.slot.Cgroups.SlotName())
		writeKeptView(q, p, p.container == nil && root.View != nil)
		writeBase(q, p, spec)
	}
	return container.Write(q, p.container)
}

func (s *startup) describeLimits(q *wire.Request, spec *sandbox.Spec) {
	q.Number(s.process.slot.ProcessRlimit(s.process.maxProcesses))
	q.Number(int64(spec.MemoryMib) << 20 / container.ScratchFraction)
	q.Number(int64(spec.CpuMillis))
	q.Number(int64(spec.MaxResultBytes))
}

// describeSandbox writes what run_sandbox reads.
func (s *startup) describeSandbox(q *wire.Request, spec *sandbox.Spec, library runtime.Library) error {
	p := s.process
	q.Text(p.container.UserFor(""))
	q.Number(int64(len(spec.OutputFiles)))
	for _, path := range spec.OutputFiles {
		q.Text(p.container.Locate(path))
	}
	q.Flag(!isQuickToStart(spec) || !p.backend.isOnHostKernel())
	q.Flag(spec.Idle)
	if err := writeStdin(q, spec.Stdin, p.container.HasOpenStdin()); err != nil {
		return err
	}
	p.imports = newColdImports(library)
	q.Lend(library.File)
	q.Flag(library.IsTemplate)
	command := &apiv1.ExecRequest{Command: spec.Command, TimeoutS: spec.TimeoutS, OutputIsVerdict: spec.OutputIsVerdict}
	toJoin := p.backend.cgroupsToJoin(p.slot)
	if toJoin.InitThreads() > 0 && len(spec.Command) <= maxThreadArguments {
		toJoin = nil
	}
	return p.describe(q, command, spec.Files, toJoin)
}

// writeStdin passes the input of a sandbox's own program as a file, so that no helper need feed it.
func writeStdin(q *wire.Request, content []byte, isOpen bool) (err error) {
	var file *os.File
	if len(content) > 0 {
		file, err = kernel.SealedFile("stdin", content)
	} else if isOpen {
		file, err = endlessInput()
	}
	q.File(file)
	return err
}

// describe writes what start_program reads, in helper/src/program.c.
func (p *process) describe(q *wire.Request, command *apiv1.ExecRequest, files []*apiv1.File, toJoin *cgroup.Group) error {
	timeout := sandbox.Seconds(command.TimeoutS)
	if timeout == 0 {
		timeout = sandbox.MaxTimeout
	}
	q.Number(timeout.Microseconds())
	q.Flag(command.OutputIsVerdict)
	q.Texts(command.Command)

	env := maps.Clone(p.container.DefaultEnv())
	maps.Copy(env, p.env)
	maps.Copy(env, command.Env)
	env["SWARMBOX_ID"] = p.id.String()
	q.Number(int64(1 + len(env)))
	q.Text("") // see set_environment
	for name, value := range env {
		q.Text(name + "=" + value)
	}

	if err := writeCgroups(q, toJoin); err != nil {
		return err
	}
	q.Flag(command.Terminal != nil)
	q.Text(p.container.UserFor(command.User))
	q.Number(int64(len(files)))
	for _, file := range files {
		p.fileToWrite(q, file)
	}
	q.Text(p.container.Directory(command.Cwd))
	return nil
}

// writeCgroups writes what spawn reads, in helper/src/confine.c. They are passed for each new process, so
// that no helper keeps a way into the host's files.
func writeCgroups(q *wire.Request, c *cgroup.Group) error {
	if c == nil {
		c = &cgroup.Group{}
	}
	q.Flag(c.Version == cgroup.V2)
	q.Number(int64(len(c.Dirs)))
	for _, dir := range c.Dirs {
		entrance, err := c.OpenEntrance(dir)
		if err != nil {
			return err
		}
		q.File(entrance)
	}
	return nil
}

func (p *process) fileToWrite(q *wire.Request, file *apiv1.File) {
	q.Text(p.container.Locate(file.GetPath()))
	q.Flag(file.GetExecutable())
	q.Content(file.GetContent())
}

// writeBase writes what take_base reads, after a flag that says whether to call it.
func writeBase(q *wire.Request, p *process, spec *sandbox.Spec) {
	c := p.container
	q.Flag(c != nil)
	if c == nil {
		return
	}
	c.Base = p.enclosure.slots.TakeBase(p.slot, pool.BasePurpose{Fence: p.enclosure.Fence, Root: p.root.Root, Processes: p.slot.ProcessRlimit(p.maxProcesses)})
	c.Base.Serve(spec.Run)
	q.Flag(p.root.Root != p.enclosure.roots[""])
	q.Number(c.Base.MadeNs)
	for _, namespace := range c.Base.Namespaces {
		q.File(kernel.Duplicate(namespace))
	}
}

// writeKeptView writes what take_view reads, after a flag that says whether to call it.
func writeKeptView(q *wire.Request, p *process, isWanted bool) {
	q.Flag(isWanted)
	if isWanted {
		writeView(q, p.enclosure.slots.FindView(p.slot, p.root.Root))
	}
}

func writeView(q *wire.Request, view pool.View) {
	q.File(view.Namespace)
	q.Number(view.MadeNs)
}
