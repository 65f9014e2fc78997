package build

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/moby/buildkit/frontend/dockerfile/instructions"
	"github.com/moby/buildkit/frontend/dockerfile/parser"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A snapshot leaves out /dev, which is in memory.
const scriptsDir, secretsDir = "/dev/pipes/", "/dev/secrets/"

// A command is what a RUN does in its sandbox.
type command struct {
	instruction
	exec       *apiv1.ExecRequest
	scripts    []*apiv1.WriteFileRequest
	hasNetwork bool
	// check, if set, selects a file that must have its checksum before the step is cached.
	check       *nodev1.ImageEdit
	secretFiles []*apiv1.WriteFileRequest
	// secretEnv is not in its key. It has the proxies, and copies of some of those files.
	secretEnv map[string]string
}

func (b *builder) proxies() map[string]string {
	env := map[string]string{}
	for _, name := range proxyArgs {
		if value, found := b.req.BuildArgs[name]; found {
			env[name] = value
		}
	}
	return env
}

// run plans a RUN. Its mounts are files that a step before it adds, and a step after it takes away.
func (p *planner) run(s *stage, at instruction, run *instructions.RunCommand) error {
	switch {
	case instructions.GetSecurity(run) == instructions.SecurityInsecure:
		return errors.New("RUN --security=insecure is not served")
	case instructions.GetNetwork(run) == instructions.NetworkHost:
		return errors.New("RUN --network=host is not served")
	case len(instructions.GetDevices(run)) > 0:
		return errors.New("RUN --device is not served")
	}
	c := &command{instruction: at, hasNetwork: instructions.GetNetwork(run) != instructions.NetworkNone, secretEnv: p.proxies()}
	maps.DeleteFunc(c.secretEnv, func(name, _ string) bool { _, isSet := s.variables[name]; return isSet })
	c.exec = &apiv1.ExecRequest{Command: s.withShell(c.withHeredocs(run.ShellDependantCmdLine)), Env: maps.Clone(s.variables), Cwd: s.dir, User: s.user}
	var mounts, unmounts edits
	outerFirst := slices.SortedStableFunc(slices.Values(instructions.GetMounts(run)), func(a, b *instructions.Mount) int {
		return strings.Compare(s.targetOf(a), s.targetOf(b))
	})
	for _, mount := range outerFirst {
		if err := cmp.Or(p.mount(&mounts, s, c, mount), p.count()); err != nil {
			return err
		}
	}
	for _, mount := range mounts.list {
		unmounts.add(&nodev1.ImageEdit{Destination: mount.Destination, Restore: true}, s.files)
	}
	quietly := func(e edits) {
		if len(e.list) > 0 {
			s.files = p.editStep(instruction{line: at.line}, s.files, e.list, e.sources)
		}
	}
	quietly(mounts)
	s.files = p.runStep(s.files, c)
	quietly(unmounts)
	return cmp.Or(sandbox.CheckExec(c.exec), sandbox.CheckCommand(nil, c.secretEnv), p.reserve(bytesPerVariable*len(s.variables)))
}

func (c *command) withHeredocs(line instructions.ShellDependantCmdLine) instructions.ShellDependantCmdLine {
	if len(line.Files) == 0 {
		return line
	}
	text := strings.Join(line.CmdLine, " ")
	if first := line.Files[0]; parser.MustParseHeredoc(text) == nil { // a command reads them, so the shell does the work
		for _, file := range line.Files {
			text += "\n" + file.Data + file.Name
		}
	} else {
		if text = first.Data; first.Chomp {
			text = parser.ChompHeredocContent(text)
		}
		if strings.HasPrefix(text, "#!") {
			script := &apiv1.File{Path: scriptsDir + path.Base(first.Name), Content: []byte(text), Executable: true}
			c.scripts, text = []*apiv1.WriteFileRequest{{File: script}}, script.Path
		}
	}
	return instructions.ShellDependantCmdLine{CmdLine: []string{text}, PrependShell: true}
}

func secretOf(m *instructions.Mount) string { return cmp.Or(m.Source, m.CacheID, path.Base(m.Target)) }

func (s *stage) targetOf(m *instructions.Mount) string {
	if m.Type == instructions.MountTypeSecret && m.Target == "" {
		return s.locate("/run/secrets/" + path.Base(secretOf(m)))
	}
	return s.locate(m.Target)
}

func (p *planner) mount(all *edits, s *stage, c *command, m *instructions.Mount) error {
	one := &nodev1.ImageEdit{Destination: s.targetOf(m), Replace: true}
	switch {
	case m.Type == instructions.MountTypeSecret:
		return p.mountSecret(all, s, c, m)
	case m.Type == instructions.MountTypeSSH:
		return errors.New("RUN --mount=type=ssh is not served")
	case m.Target == "" || one.Destination == "/":
		return errors.New("a mount needs a target other than /")
	case m.Type == instructions.MountTypeBind || m.From != "":
		return p.addFiles(all, s, one, m.From, &nodev1.FileSelection{Patterns: []string{cmp.Or(m.Source, "/")}})
	}
	mode := *cmp.Or(m.Mode, new(uint64(0o755))) & 0o7777
	if m.Type == instructions.MountTypeTmpfs {
		mode = 0o1777
	}
	one.Chown = fmt.Sprint(*cmp.Or(m.UID, new(uint64)), ":", *cmp.Or(m.GID, new(uint64)))
	one.Files = []*nodev1.CopiedFile{{Source: newFile(m.Target, unix.S_IFDIR|mode, 0)}}
	all.add(one, nil)
	return nil
}

// mountSecret puts only a link in a layer.
func (p *planner) mountSecret(all *edits, s *stage, c *command, m *instructions.Mount) error {
	id := secretOf(m)
	secret, given := p.req.Secrets[id]
	switch {
	case !given && m.Required:
		return fmt.Errorf("the secret %s was not given", id)
	case !given:
		return nil
	case max(*cmp.Or(m.UID, new(uint64)), *cmp.Or(m.GID, new(uint64))) > sandbox.MaxNamedID:
		return fmt.Errorf("there is no user or group above %d", sandbox.MaxNamedID)
	}
	file := &apiv1.File{Path: fmt.Sprintf("%s%d-%x", secretsDir, len(c.secretFiles), sha256.Sum256([]byte(id+"="+*cmp.Or(m.Env, new(""))))), Content: secret}
	c.secretFiles = append(c.secretFiles, &apiv1.WriteFileRequest{File: file, Permissions: permissionsOf(m, s.user)})
	if m.Env != nil {
		if c.secretEnv[cmp.Or(*m.Env, id)] = string(secret); m.Target == "" {
			return nil
		}
	}
	link := newFile(id, unix.S_IFLNK|0o777, 0)
	link.Target = []byte(file.Path)
	all.add(&nodev1.ImageEdit{
		Destination: s.targetOf(m), Replace: true, Files: []*nodev1.CopiedFile{{Source: link}},
	}, nil)
	return nil
}

// permissionsOf follows BuildKit, but lets a step that is not root's read a secret whose mount names no mode or owner.
func permissionsOf(m *instructions.Mount, user string) *apiv1.Permissions {
	mode := uint64(0o400)
	if name, _, _ := strings.Cut(user, ":"); !slices.Contains([]string{"", "0", "root"}, name) && cmp.Or(m.UID, m.GID) == nil {
		mode = 0o444
	}
	return &apiv1.Permissions{Mode: uint32(*cmp.Or(m.Mode, &mode)), Uid: uint32(*cmp.Or(m.UID, new(uint64))), Gid: uint32(*cmp.Or(m.GID, new(uint64)))}
}

func (b *builder) runStep(parent *step, c *command) *step {
	return &step{instruction: c.instruction, inputs: []*step{parent}, make: func(ctx context.Context, inputs []*nodev1.Image) (*nodev1.Image, error) {
		key := c.key(b, inputs[0])
		root := sandbox.BuiltRoot(b.tenant, key+b.req.NoCacheKey)
		image, err := b.ask(ctx, &nodev1.BuildStepRequest{Root: root})
		if b.announce(c.instruction, image != nil); image == nil && err == nil {
			if image, err = b.runOnce(ctx, inputs[0], c, root); err == nil {
				image, err = b.ask(ctx, &nodev1.BuildStepRequest{Root: root, Parent: image})
			}
		}
		if err == nil && b.req.NoCacheKey != "" {
			_, err = b.ask(ctx, &nodev1.BuildStepRequest{Root: sandbox.BuiltRoot(b.tenant, key), Parent: image, Replace: true})
		}
		return image, err
	}}
}

// key has only a keyed hash of each secret, so that nobody who sees it can try guesses.
func (c *command) key(b *builder, parent *nodev1.Image) string {
	around := &apiv1.CreateRequest{}
	for _, script := range c.scripts {
		around.Files = append(around.Files, script.File)
	}
	for _, secret := range c.secretFiles {
		hash := hmac.New(sha256.New, b.cluster.KeyForSecrets())
		hash.Write(secret.File.Content)
		p := secret.Permissions
		around.OutputFiles = append(around.OutputFiles, fmt.Sprintf("%s %x %o %d:%d", secret.File.Path, hash.Sum(nil), p.Mode, p.Uid, p.Gid))
	}
	return keyOf(parent, c.exec, around, &apiv1.BuildRequest{AllowNetwork: b.req.AllowNetwork, NoNetwork: b.req.NoNetwork || !c.hasNetwork})
}
