package build

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/moby/buildkit/frontend/dockerfile/instructions"
	"github.com/moby/buildkit/frontend/dockerfile/parser"
	"github.com/moby/buildkit/frontend/dockerfile/shell"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/edit"
	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	defaultPath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
	// maxConfigBytes bounds an image's command and environment, which go with every create.
	maxConfigBytes = 32 << 10
	// A plan takes about so much memory for each byte of its Dockerfile, each file that it copies, and each variable of a RUN.
	bytesPerByte, bytesPerFile, bytesPerVariable = 100, 400, 100
	// An instruction may become a step, which has a goroutine. Each mount and each source of an ADD counts as one.
	maxInstructions, bytesPerInstruction = 4096, 8 << 10
	// planUnits of effort take some seconds.
	planUnits = 16 << 20
)

var (
	errNotUTF8     = errors.New("a Dockerfile must be saved as UTF-8")
	errTooLong     = fmt.Errorf("a Dockerfile may have %d instructions", maxInstructions)
	standardSyntax = regexp.MustCompile(`(^|/)docker/dockerfile(-upstream)?([:@]|$)`)
)

// A planner turns a Dockerfile into steps. Like Docker, it looks only at the stages that the target needs.
type planner struct {
	*builder
	ctx       context.Context
	lex       *shell.Lex
	globals   map[string]string
	parsed    []instructions.Stage
	planned   map[int]*stage
	pulled    map[string]*nodev1.Image
	bytesLeft int
	counted   int
	effort    *edit.Effort
}

// A stage is an image as its instructions so far have left it.
type stage struct {
	index int
	files *step
	// env is the image's, and variables are that and the ARGs.
	env, variables, labels              map[string]string
	user, dir                           string
	entrypoint, command, shell, onBuild []string
	volumes                             []*nodev1.ImageEdit // make the directories that Docker would for a container
	hasOwnCommand                       bool
}

func (s *stage) config() *apiv1.ImageConfig {
	return &apiv1.ImageConfig{
		Command: slices.Concat(s.entrypoint, s.command), EntrypointWords: uint32(len(s.entrypoint)),
		Env: s.env, WorkingDir: s.dir, User: s.user, Shell: s.shell, OnBuild: s.onBuild, Labels: s.labels,
	}
}

func (s *stage) withShell(line instructions.ShellDependantCmdLine) []string {
	switch {
	case !line.PrependShell:
		return line.CmdLine
	case len(s.shell) == 0:
		return []string{"/bin/sh", "-c", strings.Join(line.CmdLine, " ")}
	}
	return append(slices.Clone(s.shell), strings.Join(line.CmdLine, " "))
}

// locate makes a path absolute.
func (s *stage) locate(name string) string {
	if path.IsAbs(name) {
		return path.Clean(name)
	}
	return path.Join(s.dir, name)
}

func (b *builder) plan(ctx context.Context) (*stage, error) {
	p := &planner{builder: b, ctx: ctx, globals: platformArgs(), planned: map[int]*stage{}, pulled: map[string]*nodev1.Image{}, bytesLeft: maxExpandedBytes}
	p.effort = edit.NewEffort(ctx, planUnits)
	if err := p.reserve(bytesPerByte * len(b.req.Dockerfile)); err != nil {
		return nil, err
	}
	args, err := p.parse(b.req.Dockerfile)
	if located, ok := errors.AsType[*parser.LocationError](err); ok && len(located.Locations) > 0 {
		return nil, blame(lineOf(located.Locations[0]), err)
	} else if err != nil {
		return nil, blame(0, err)
	}
	target := len(p.parsed) - 1
	if b.req.Target != "" {
		target = p.indexOf(b.req.Target, len(p.parsed))
	}
	if target < 0 {
		return nil, blame(0, fmt.Errorf("the Dockerfile has no stage %s", b.req.Target))
	}
	p.globals["TARGETSTAGE"] = cmp.Or(b.req.Target, p.parsed[target].Name, "default")
	for _, arg := range args {
		if err := p.declare(&arg, p.globals); err != nil {
			return nil, blame(lineOf(arg.Location()), err)
		}
	}
	return p.stage(target)
}

// reserve draws on the scheduler's memory until the call ends.
func (p *planner) reserve(bytes int) error {
	if _, err := budget.Take(p.ctx, bytes); err != nil {
		return apiv1.ErrorOf(err)
	}
	return nil
}

// count allows one more instruction.
func (p *planner) count() error {
	if p.counted++; p.counted > maxInstructions {
		return errTooLong
	}
	return cmp.Or(p.effort.Spend(1), p.reserve(bytesPerInstruction))
}

func (p *planner) parse(text []byte) (args []instructions.ArgCommand, _ error) {
	text, err := decode(text)
	if err != nil {
		return nil, fmt.Errorf("the Dockerfile: %w", err)
	}
	if syntax, _, at, found := parser.DetectSyntax(text); found && !standardSyntax.MatchString(syntax) {
		return nil, parser.WithLocation(fmt.Errorf("the syntax %s is not served", syntax), at)
	}
	if err := checkNesting(string(text)); err != nil {
		return nil, err
	}
	file, err := parser.Parse(bytes.NewReader(text))
	if err != nil {
		return nil, err
	}
	if len(file.AST.Children) > maxInstructions {
		return nil, errTooLong
	}
	p.lex = shell.NewLex(file.EscapeToken)
	p.parsed, args, err = instructions.Parse(file.AST, nil)
	return args, err
}

func lineOf(location []parser.Range) int {
	if len(location) == 0 {
		return 0
	}
	return location[0].Start.Line
}

func instructionAt(line int, source any) instruction {
	return instruction{line, fmt.Sprintf("%.120s", strings.ToValidUTF8(strings.Join(strings.Fields(fmt.Sprint(source)), " "), "?"))}
}

// indexOf returns the last of the first so many stages that has a name, or -1.
func (p *planner) indexOf(stageName string, among int) int {
	for i, s := range slices.Backward(p.parsed[:among]) {
		if s.Name != "" && strings.EqualFold(s.Name, stageName) {
			return i
		}
	}
	return -1
}

func (p *planner) stage(index int) (*stage, error) {
	if s := p.planned[index]; s != nil {
		return s, nil
	}
	from := instructionAt(lineOf(p.parsed[index].Location), p.parsed[index].SourceCode)
	files, base, variables, err := p.base(index, from)
	if err != nil {
		return nil, blame(from.line, err)
	}
	s := &stage{
		index: index, files: files, env: map[string]string{"PATH": defaultPath}, user: base.GetUser(), dir: cmp.Or(base.GetWorkingDir(), "/"),
		entrypoint: sandbox.Entrypoint(base), command: base.GetCommand()[len(sandbox.Entrypoint(base)):], shell: base.GetShell(),
	}
	maps.Copy(s.env, base.GetEnv())
	s.variables, s.labels = map[string]string{}, map[string]string{}
	maps.Copy(s.variables, variables)
	maps.Copy(s.variables, s.env) // which outranks even an ARG that the parent declared later
	maps.Copy(s.labels, base.GetLabels())
	for _, trigger := range base.GetOnBuild() {
		if err := p.trigger(s, instructionAt(from.line, "ONBUILD "+trigger), trigger); err != nil {
			return nil, blame(from.line, fmt.Errorf("ONBUILD %s: %w", trigger, err))
		}
	}
	for _, command := range p.parsed[index].Commands {
		at := instructionAt(lineOf(command.Location()), command)
		if err := p.follow(s, at, command); err != nil {
			return nil, blame(at.line, err)
		}
	}
	if len(s.volumes) > 0 {
		s.files = p.editStep(instruction{line: from.line}, s.files, s.volumes, nil)
	}
	p.planned[index] = s
	return s, p.reserve(2 * bytesPerVariable * len(s.variables))
}

// base carries out a FROM. An earlier stage also hands on its ARGs, among its variables.
func (p *planner) base(index int, from instruction) (_ *step, _ *apiv1.ImageConfig, variables map[string]string, _ error) {
	parsed, expand := p.parsed[index], p.expander(p.lex, p.globals)
	baseName, nameErr := expand(parsed.BaseName)
	wanted, platformErr := expand(parsed.Platform)
	wanted = strings.NewReplacer("x86_64", "amd64", "aarch64", "arm64", "/v8", "").Replace(strings.ToLower(wanted))
	switch earlier := p.indexOf(baseName, index); {
	case nameErr != nil || platformErr != nil:
		return nil, nil, nil, errors.Join(nameErr, platformErr)
	case wanted != "" && wanted != "linux" && wanted != platform && "linux/"+wanted != platform:
		return nil, nil, nil, fmt.Errorf("--platform=%s is not served, since this cluster runs %s", wanted, platform)
	case len(parsed.Reset) > 0:
		return nil, nil, nil, errors.New("FROM --reset is not served")
	case earlier >= 0:
		s, err := p.stage(earlier)
		if err != nil {
			return nil, nil, nil, err
		}
		return s.files, s.config(), s.variables, nil
	}
	p.announce(from, false)
	image, err := p.pull(baseName)
	if err != nil {
		return nil, nil, nil, err
	}
	return fixedStep(withManifest(image, images.BeginBuild)), image.Config, nil, nil
}

// source finds what --from names: an earlier stage, or else an image.
func (p *planner) source(s *stage, from string) (*step, error) {
	index, err := strconv.Atoi(from)
	if err != nil {
		if index = p.indexOf(from, len(p.parsed)); index < 0 {
			image, err := p.pull(from)
			if err != nil {
				return nil, err
			}
			return fixedStep(withManifest(image, images.BeginBuild)), nil
		}
	}
	if index < 0 || index >= s.index {
		return nil, fmt.Errorf("--from=%s must name an earlier stage, or an image", from)
	}
	earlier, err := p.stage(index)
	if err != nil {
		return nil, err
	}
	return earlier.files, nil
}

func withManifest(image *nodev1.Image, change func(*nodev1.ImageManifest)) *nodev1.Image {
	image = image.CloneVT()
	image.File = images.WithManifest(image.File, change)
	return image
}

func scratch() *nodev1.Image { return &nodev1.Image{File: images.FileOf(&nodev1.ImageManifest{})} }

func (p *planner) pull(imageName string) (image *nodev1.Image, err error) {
	if imageName == "scratch" {
		return scratch(), nil
	}
	if p.pulled[imageName] == nil {
		p.pulled[imageName], err = p.awaitImage(p.ctx, imageName, func(status *apiv1.Image) {
			if status.TotalBytes > 0 {
				tenth := fmt.Sprint(imageName, status.Step, 10*status.DoneBytes/status.TotalBytes)
				p.progress.sayOnce(tenth, "%s: %s, %d of %d MiB", imageName, status.Step, status.DoneBytes>>20, status.TotalBytes>>20)
			}
		})
	}
	return p.pulled[imageName], err
}

// awaitImage returns once an image is in the store.
func (b *builder) awaitImage(ctx context.Context, imageName string, note func(*apiv1.Image)) (*nodev1.Image, error) {
	auth, err := b.authFor(imageName)
	if err := cmp.Or(sandbox.CheckImage(imageName, auth), err); err != nil {
		return nil, err
	}
	return retry(ctx, func() (*nodev1.Image, error) {
		image, status, err := b.cluster.FindImage(ctx, b.tenant, imageName, auth, b.began)
		if image == nil && err == nil {
			note(status)
			err = sandbox.ImageOnItsWay(status, 0)
		}
		return image, err
	})
}

// authFor sends a password to no registry but its own.
func (b *builder) authFor(imageName string) (*apiv1.RegistryAuth, error) {
	own := sandbox.RegistryOf(imageName)
	for host, auth := range b.req.RegistryAuth {
		if registry, err := name.NewRegistry(host, name.StrictValidation); err == nil && registry.Name() == own {
			return auth, nil
		}
	}
	if _, isAnswered := b.req.RegistryAuth[own]; b.req.AskForLogins && own != "" && !isAnswered {
		return nil, need{&apiv1.BuildNeed{Login: own}}
	}
	return nil, nil
}

// trigger carries out an ONBUILD of a stage's base.
func (p *planner) trigger(s *stage, at instruction, text string) error {
	if err := checkNesting(text); err != nil {
		return err
	}
	file, err := parser.Parse(strings.NewReader(text))
	if err := cmp.Or(err, p.reserve(bytesPerByte*len(text))); err != nil {
		return err
	}
	command, err := instructions.ParseCommand(file.AST.Children[0])
	if err != nil {
		return err
	}
	return p.follow(s, at, command)
}

func (p *planner) follow(s *stage, at instruction, command instructions.Command) error {
	if err := p.count(); err != nil {
		return err
	}
	if !utf8.ValidString(fmt.Sprint(command)) {
		return errNotUTF8
	}
	if arg, ok := command.(*instructions.ArgCommand); ok {
		return p.declare(arg, s.variables)
	}
	if err := p.expand(command, s.variables); err != nil {
		return err
	}
	switch c := command.(type) {
	case *instructions.RunCommand:
		return p.run(s, at, c)
	case *instructions.CopyCommand:
		return p.copy(s, at, c)
	case *instructions.AddCommand:
		return p.add(s, at, c)
	case *instructions.WorkdirCommand:
		s.dir = s.locate(c.Path)
		s.files = p.editStep(at, s.files, []*nodev1.ImageEdit{{Destination: s.dir + "/", Chown: s.user}}, nil)
	case *instructions.EnvCommand:
		for _, pair := range c.Env {
			if s.env[pair.Key], s.variables[pair.Key] = pair.Value, pair.Value; c.Unset {
				delete(s.env, pair.Key)
				delete(s.variables, pair.Key)
			}
		}
	case *instructions.UserCommand:
		s.user = c.User
	case *instructions.ShellCommand:
		s.shell = c.Shell
	case *instructions.CmdCommand:
		s.command, s.hasOwnCommand = s.withShell(c.ShellDependantCmdLine), true
	case *instructions.EntrypointCommand:
		if s.entrypoint = s.withShell(c.ShellDependantCmdLine); slices.Equal(s.entrypoint, []string{""}) {
			s.entrypoint = nil
		}
		if !s.hasOwnCommand {
			s.command = nil
		}
	case *instructions.OnbuildCommand:
		s.onBuild = append(s.onBuild, c.Expression)
	case *instructions.VolumeCommand:
		for i := 0; i < len(c.Volumes) && !c.Unset; i++ {
			s.volumes = append(s.volumes, &nodev1.ImageEdit{Destination: path.Join("/", c.Volumes[i]) + "/"})
		}
	case *instructions.LabelCommand:
		for _, pair := range c.Labels {
			if s.labels[pair.Key] = pair.Value; c.Unset || !strings.HasPrefix(pair.Key, "swarmbox.") {
				delete(s.labels, pair.Key)
			}
		}
	case *instructions.MaintainerCommand, *instructions.ExposeCommand,
		*instructions.HealthCheckCommand, *instructions.StopSignalCommand: // which mean nothing to a sandbox
	default:
		return fmt.Errorf("%s is not served", command.Name())
	}
	config := s.config()
	if config.SizeVT() > maxConfigBytes {
		return fmt.Errorf("the image's command and environment are over %d bytes", maxConfigBytes)
	}
	return cmp.Or(sandbox.CheckCommand(slices.Concat(config.Command, s.shell, s.onBuild, []string{s.dir}), s.env), sandbox.CheckUser(s.user))
}
