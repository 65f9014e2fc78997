package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// So many files are hashed, or pieces sent, at once.
const buildReadsAtOnce = 8

// A BuildError is the fault of a Dockerfile or its context. A failure of the platform is an Error.
type BuildError struct{ *apiv1.BuildFailure }

func (e *BuildError) Error() string {
	if e.Line == 0 {
		return e.Message
	}
	return fmt.Sprintf("line %d of the Dockerfile: %s", e.Line, e.Message)
}

// findDockerfile takes a file named dockerfile for a Dockerfile that is missing, as Docker does.
func findDockerfile(name string) string {
	dir, base := filepath.Split(name)
	if _, err := os.Lstat(name); base == "Dockerfile" && errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Lstat(dir + "dockerfile"); err == nil {
			return dir + "dockerfile"
		}
	}
	return name
}

// Build makes an image from a directory, and returns its name. The empty dockerfile is the directory's Dockerfile.
// options may be nil, and needs none of the fields that describe files. The steps and their output are copied to progress.
func (c *Client) Build(ctx context.Context, dir, dockerfile string, options *apiv1.BuildRequest, progress io.Writer) (image string, _ error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return "", err
	}
	defer root.Close()
	b := &build{client: c, root: root, req: cmp.Or(options.CloneVT(), &apiv1.BuildRequest{}), progress: progress, began: time.Now()}
	b.req.Isolation = cmp.Or(b.req.Isolation, c.config.Isolation)
	b.req.AskForLogins = c.config.RegistryLogin != nil
	b.req.Shown, b.files = map[string]uint64{}, map[string]*apiv1.ContextFile{}
	dockerfile = findDockerfile(cmp.Or(dockerfile, filepath.Join(dir, "Dockerfile")))
	if b.req.Dockerfile, err = os.ReadFile(dockerfile); err != nil {
		return "", err
	}
	if b.req.Dockerignore, err = os.ReadFile(dockerfile + ".dockerignore"); errors.Is(err, fs.ErrNotExist) {
		b.req.Dockerignore, err = os.ReadFile(filepath.Join(dir, ".dockerignore"))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	for {
		last, err := b.call(ctx)
		switch {
		case err != nil:
			return "", err
		case last.GetFailure() != nil:
			return "", &BuildError{last.Failure}
		case last.GetImage() != "":
			return last.Image, nil
		}
		if err := b.meet(ctx, last.GetNeed()); err != nil {
			return "", err
		}
	}
}

type build struct {
	client   *Client
	root     *os.Root
	req      *apiv1.BuildRequest
	files    map[string]*apiv1.ContextFile // those of req, by path
	progress io.Writer
	began    time.Time
}

// call returns the last event. It returns none for a call that was working when its scheduler failed, which uses up no patience.
func (b *build) call(ctx context.Context) (last *apiv1.BuildEvent, _ error) {
	var writeErr error
	failure := b.client.persist(ctx, manner{wait: longPoll, inTurn: true}, func(ctx context.Context, s *scheduler, timeout time.Duration) (_ bool, err error) {
		attempt, cancel := context.WithCancel(ctx)
		defer cancel()
		quiet := time.AfterFunc(timeout+timeToSend(b.req.SizeVT()), cancel)
		defer quiet.Stop()
		b.req.WaitedS = time.Since(b.began).Seconds()
		events, err := s.bulk.Build(attempt, b.req)
		for heard := false; err == nil && writeErr == nil; heard = true {
			var event *apiv1.BuildEvent
			if event, err = events.Recv(); err != nil && heard && ctx.Err() == nil && (attempt.Err() != nil || connectionFailed(err)) {
				return false, nil
			}
			if quiet.Stop(); len(event.GetText()) > 0 {
				b.req.Shown[event.Log] = event.End
				_, writeErr = b.progress.Write(event.Text)
			}
			if quiet.Reset(timeout); event.GetImage() != "" || event.GetFailure() != nil || event.GetNeed() != nil {
				last = event
				break
			}
		}
		return false, err
	})
	if failure != nil {
		return nil, failure
	}
	return last, writeErr
}

func (b *build) meet(ctx context.Context, need *apiv1.BuildNeed) error {
	if registry := need.GetLogin(); registry != "" && b.req.AskForLogins {
		if b.req.RegistryAuth == nil {
			b.req.RegistryAuth = map[string]*apiv1.RegistryAuth{}
		}
		b.req.RegistryAuth[registry] = cmp.Or(b.client.config.RegistryLogin(registry), &apiv1.RegistryAuth{})
	}
	for _, dir := range need.GetList() {
		if err := b.list(string(dir), need); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(buildReadsAtOnce)
	for _, name := range need.GetHash() {
		if file := b.files[string(name)]; file != nil && ctx.Err() == nil {
			group.Go(func() error { return b.hash(file) })
		}
	}
	for _, piece := range need.GetUpload() {
		if ctx.Err() == nil {
			group.Go(func() error { return b.upload(ctx, piece) })
		}
	}
	return group.Wait()
}

func (b *build) list(dir string, need *apiv1.BuildNeed) error {
	opened, err := b.root.Open("." + dir)
	if err != nil {
		return err
	}
	defer opened.Close()
	entries, err := opened.Readdir(0)
	if err != nil {
		return err
	}
	files := make([]*apiv1.ContextFile, len(entries))
	for i, info := range entries {
		name := path.Join(dir, info.Name())
		files[i] = &apiv1.ContextFile{Path: []byte(name), Mode: linuxMode(info.Mode()), Size: info.Size(), ModifiedNs: info.ModTime().UnixNano()}
		if info.Mode().Type() == fs.ModeSymlink {
			target, err := b.root.Readlink("." + name)
			if err != nil {
				return err
			}
			files[i].Target = []byte(target)
		}
	}
	b.req.Listed, b.req.Files = append(b.req.Listed, []byte(dir)), append(b.req.Files, files...)
	for i, info := range entries {
		name := string(files[i].Path)
		b.files[name] = files[i]
		skips := slices.ContainsFunc(need.LookAheadSkips, func(skipped []byte) bool { return string(skipped) == info.Name() })
		if info.IsDir() && len(b.files) < int(need.LookAheadFiles) && !skips {
			_ = b.list(name, need) // if it is needed, it is asked for
		}
	}
	return nil
}

var (
	linuxTypes = map[fs.FileMode]uint32{0: syscall.S_IFREG, fs.ModeDir: syscall.S_IFDIR, fs.ModeSymlink: syscall.S_IFLNK, fs.ModeNamedPipe: syscall.S_IFIFO}
	linuxBits  = map[fs.FileMode]uint32{fs.ModeSetuid: syscall.S_ISUID, fs.ModeSetgid: syscall.S_ISGID, fs.ModeSticky: syscall.S_ISVTX}
)

func linuxMode(mode fs.FileMode) uint32 {
	return linuxTypes[mode.Type()] | linuxBits[mode&fs.ModeSetuid] | linuxBits[mode&fs.ModeSetgid] | linuxBits[mode&fs.ModeSticky] | uint32(mode.Perm())
}

func (b *build) hash(file *apiv1.ContextFile) error {
	opened, err := b.root.Open("." + string(file.Path))
	if err != nil {
		return err
	}
	defer opened.Close()
	hash := sha256.New()
	size, err := io.Copy(hash, io.LimitReader(opened, file.Size+1)) // which also keeps a small file's buffer small
	if file.Sha256 = hash.Sum(nil); err == nil && size != file.Size {
		return fmt.Errorf("%s has changed during the build", opened.Name())
	}
	return err
}

// upload pads a file that has shrunk. The build then says that it has changed.
func (b *build) upload(ctx context.Context, piece *apiv1.BuildPiece) error {
	req := &apiv1.UploadBuildPieceRequest{Run: b.req.Run, Name: piece.Name}
	for _, part := range piece.Parts {
		opened, err := b.root.Open("." + string(part.Path))
		if err != nil {
			return err
		}
		req.Data = append(req.Data, make([]byte, part.Size)...)
		_, err = opened.ReadAt(req.Data[len(req.Data)-int(part.Size):], part.Offset)
		if opened.Close(); err != nil && err != io.EOF {
			return err
		}
	}
	_, err := call(ctx, b.client, bulk(apiv1.SwarmboxClient.UploadBuildPiece), req, manner{wait: buildReadsAtOnce * timeToSend(len(req.Data))})
	return err
}
