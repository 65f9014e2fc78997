package build

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"path"
	"regexp"
	"strings"
	"time"

	"github.com/moby/buildkit/frontend/dockerfile/instructions"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images/edit"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

var (
	webSource = regexp.MustCompile(`^https?://`)
	gitSource = regexp.MustCompile(`^(git@|git://|ssh://|https?://[^?#]*\.git([?#]|$))`)
)

// download runs in a sandbox, so that it reaches only what a RUN may. Its arguments are a URL and a path.
const download = `mkdir -p "${2%/*}"
if command -v curl >/dev/null; then curl -gfsSL -o "$2" "$1"
elif command -v wget >/dev/null; then wget -q -O "$2" "$1"
elif command -v python3 >/dev/null; then python3 -c 'import sys, urllib.request as r; r.urlretrieve(*sys.argv[1:])' "$1" "$2"
else echo "ADD of a URL needs curl, wget or python3 in the image" >&2; exit 127
fi
chmod 600 "$2"`

// edits are those of one step, each with the step that it copies from, or nil.
type edits struct {
	list    []*nodev1.ImageEdit
	sources []*step
}

func (e *edits) add(one *nodev1.ImageEdit, source *step) {
	e.list, e.sources = append(e.list, one), append(e.sources, source)
}

// destination ends with a slash if it must be a directory.
func (s *stage) destination(name string) string {
	if strings.HasSuffix(name, "/") || path.Base(name) == "." {
		return strings.TrimSuffix(s.locate(name), "/") + "/"
	}
	return s.locate(name)
}

func (p *planner) copy(s *stage, at instruction, c *instructions.CopyCommand) error {
	var all edits
	how := &nodev1.ImageEdit{Destination: s.destination(c.DestPath), Chown: c.Chown, Chmod: c.Chmod}
	selection := &nodev1.FileSelection{Patterns: c.SourcePaths, Excludes: c.ExcludePatterns, Parents: c.Parents}
	if err := p.addFiles(&all, s, how.CloneVT(), c.From, selection); err != nil {
		return err
	}
	all.addHeredocs(how, c.SourceContents)
	s.files = p.editStep(at, s.files, all.list, all.sources)
	return nil
}

func (p *planner) add(s *stage, at instruction, c *instructions.AddCommand) (err error) {
	var all edits
	how := &nodev1.ImageEdit{Destination: s.destination(c.DestPath), Chown: c.Chown, Chmod: c.Chmod}
	for _, source := range c.SourcePaths {
		one, isURL := how.CloneVT(), webSource.MatchString(source)
		one.Unpack = *cmp.Or(c.Unpack, new(!isURL))
		switch {
		case gitSource.MatchString(source):
			err = errors.New("ADD of a Git repository is not served: use RUN git clone")
		case isURL:
			err = p.addURL(&all, s, at, one, source, c.Checksum)
		case c.Checksum != "":
			err = errors.New("--checksum needs a URL")
		default:
			err = p.addFiles(&all, s, one, "", &nodev1.FileSelection{Patterns: []string{source}, Excludes: c.ExcludePatterns})
		}
		if err := cmp.Or(err, p.count()); err != nil {
			return err
		}
	}
	all.addHeredocs(how, c.SourceContents)
	s.files = p.editStep(at, s.files, all.list, all.sources)
	return nil
}

// addFiles copies from the context, unless from names a stage or an image.
func (p *planner) addFiles(all *edits, s *stage, one *nodev1.ImageEdit, from string, selection *nodev1.FileSelection) (err error) {
	if from != "" {
		source, err := p.source(s, from)
		one.Selection = selection
		all.add(one, source)
		return err
	}
	one.Files, err = edit.Select(p.context, selection, 4*len(p.context.files)+len(p.req.Dockerfile), p.effort)
	if err := p.effort.Spend(0); err != nil {
		return err
	}
	if err != nil && len(p.context.unlisted) == 0 { // or else the file may yet be found
		return fmt.Errorf("%w in the context, or .dockerignore hides it", err)
	}
	bytesLeft := int64(sandbox.MaxDiskMiB << 20)
	for _, file := range one.Files {
		if !edit.Is(file.Source, unix.S_IFREG) {
			file.Source.Size = 0 // which differs between filesystems
		} else if len(file.Source.Sha256) == 0 {
			p.context.unhashed[string(file.Source.Path)] = true
		}
		if bytesLeft -= file.Source.Size; bytesLeft < 0 {
			return fmt.Errorf("it copies over %d MiB", sandbox.MaxDiskMiB)
		}
	}
	if len(one.Files) == 0 && !one.Replace && !selection.Parents {
		one.Destination = "/" // a pattern with no match makes no directory
	}
	all.add(one, nil)
	return p.reserve(bytesPerFile * len(one.Files))
}

func (p *planner) addURL(all *edits, s *stage, at instruction, one *nodev1.ImageEdit, source, checksum string) error {
	address, err := url.Parse(source)
	if err != nil {
		return err
	}
	if one.Sha256, _ = hex.DecodeString(strings.TrimPrefix(checksum, "sha256:")); checksum != "" && len(one.Sha256) != sha256.Size {
		return errors.New("--checksum must be sha256: and 64 hexadecimal digits")
	}
	const dir = "/.download/"
	_, file := path.Split(path.Join("/", address.Path))
	c := &command{instruction: at, hasNetwork: true, secretEnv: p.proxies(), exec: &apiv1.ExecRequest{
		Command: []string{"/bin/sh", "-ec", download, "download", source, dir + cmp.Or(file, "__unnamed__")},
		Env:     map[string]string{"PATH": cmp.Or(s.env["PATH"], defaultPath)}, Cwd: "/",
	}}
	one.Selection = &nodev1.FileSelection{Patterns: []string{dir + "*"}}
	if checksum != "" {
		c.check = one
		c.exec.Command = append(c.exec.Command, checksum) // for its key
	}
	all.add(one, p.runStep(s.files, c))
	return sandbox.CheckCommand(c.exec.Command, nil)
}

func (e *edits) addHeredocs(how *nodev1.ImageEdit, heredocs []instructions.SourceContent) {
	for _, heredoc := range heredocs {
		how.Files = append(how.Files, &nodev1.CopiedFile{
			Source: newFile(heredoc.Path, unix.S_IFREG|0o644, len(heredoc.Data)), To: []byte(path.Base(heredoc.Path)), Named: true, Content: []byte(heredoc.Data),
		})
	}
	if len(heredocs) > 0 {
		e.add(how, nil)
	}
}

func newFile(name string, mode uint64, size int) *apiv1.ContextFile {
	return &apiv1.ContextFile{Path: []byte(name), Mode: uint32(mode), Size: int64(size), ModifiedNs: time.Now().UnixNano()}
}
