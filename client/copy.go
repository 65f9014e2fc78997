package client

import (
	"archive/tar"
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Copies follow cp -r. If the target is a directory, the source goes into it under its own name, and otherwise the target
// is the copy's name. A source that ends in /. stands for its contents. Trees go through the sandbox's own sh and tar.

// Each script's $0 is a path. The second's $1 is the name that the tree is to have inside a directory.
const (
	absoluteScript = `case $0 in /*) d=$0;; *) d=./$0;; esac; `
	packScript     = absoluteScript + `cd -P "$d" && exec tar -c .`
	unpackScript   = absoluteScript + `[ ! -d "$d" ] || d=$d/$1; mkdir -p "$d" && cd -P "$d" && TAR_OPTIONS=--keep-directory-symlink exec tar -xo`
)

// tarSawAChange is no failure, since a live sandbox's logs grow while they are copied.
var tarSawAChange = regexp.MustCompile(`changed as we read it|removed before we read it|File shrank`)

// CopyIn copies a local file or tree into a live sandbox.
func (s Service) CopyIn(ctx context.Context, source, target string) error {
	file, err := os.Open(source)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	switch {
	case err != nil:
		return err
	case info.IsDir():
		return s.sendTree(ctx, source, target)
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is not a regular file or a directory", source)
	}
	send := func(to string) error {
		if info.Size() > pieceBytes { // or it would all be sent twice
			if _, err := s.readPart(ctx, to, 0, 1); isDirectoryError(err) {
				return err
			}
			return s.Upload(ctx, to, info.Mode()&0o100 != 0, io.NewSectionReader(file, 0, info.Size()))
		}
		content, err := io.ReadAll(io.NewSectionReader(file, 0, sandbox.MaxFileBytes)) // one of /proc has more than its size
		if err != nil {
			return err
		}
		return s.WriteFile(ctx, &apiv1.File{Path: to, Executable: info.Mode()&0o100 != 0, Content: content})
	}
	if last := path.Base(target); !strings.HasSuffix(target, "/") && last != "." && last != ".." {
		if err := send(target); !isDirectoryError(err) {
			return err
		}
	}
	return send(strings.TrimSuffix(target, "/") + "/" + info.Name())
}

func isDirectoryError(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Kind == ErrBadRequest && strings.HasSuffix(e.Message, "is a directory")
}

func (s Service) script(script string, args ...string) *apiv1.ExecRequest {
	return &apiv1.ExecRequest{
		Id: s.ID, Service: s.Name, User: s.User, Command: append([]string{"sh", "-c", script}, args...),
		ShownAs: []string{"(copy)", args[0]}, Env: map[string]string{"LC_ALL": "C"},
	}
}

func (s Service) sendTree(ctx context.Context, source, target string) error {
	req := s.script(unpackScript, target, nameInside(filepath.Base(source)))
	req.OpenStdin = true
	command, err := s.client.StartExec(ctx, req)
	if err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	go func() {
		input := bufio.NewWriterSize(stdinOf{ctx, command}, sandbox.MaxStdinWriteBytes)
		err := cmp.Or(pack(source, input), input.Flush())
		if err == nil {
			err = command.CloseStdin(ctx)
		}
		if err != nil && !errors.Is(err, ErrConflict) { // or else tar has ended, and its exit says how
			fail(err)
		}
	}()
	var said lastWords
	exit, err := command.Follow(ctx, io.Discard, &said)
	if err != nil {
		cancelling, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.client.config.AttemptTimeout)
		defer cancel()
		_ = command.Cancel(cancelling) // if this fails, it is sent again
		return cmp.Or(context.Cause(ctx), err)
	}
	return said.failure(exit)
}

func nameInside(base string) string {
	if base == ".." || base == "/" {
		return "."
	}
	return base
}

type stdinOf struct {
	ctx     context.Context
	command *Command
}

func (w stdinOf) Write(p []byte) (int, error) { return len(p), w.command.WriteStdin(w.ctx, p) }

// pack leaves out the directory itself, so that the target keeps its own mode, and sockets, as tar does.
// The writer's own AddFS would refuse pipes, and names that are not UTF-8.
func pack(source string, to io.Writer) error {
	archive := tar.NewWriter(to)
	source, err := filepath.EvalSymlinks(source)
	if err != nil {
		return err
	}
	err = filepath.Walk(source, func(local string, info fs.FileInfo, err error) error {
		if err != nil || local == source || info.Mode()&fs.ModeSocket != 0 {
			return err
		}
		name, _ := filepath.Rel(source, local)
		if err := packEntry(archive, local, name, info); err != nil {
			return fmt.Errorf("copying %q: %w", local, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return archive.Close()
}

func packEntry(archive *tar.Writer, local, name string, info fs.FileInfo) error {
	link, _ := os.Readlink(local) // most are no links
	header, err := tar.FileInfoHeader(info, link)
	if err != nil {
		return err
	}
	header.Name, header.Format = name, tar.FormatGNU
	if err := archive.WriteHeader(header); err != nil || !info.Mode().IsRegular() {
		return err
	}
	file, err := os.Open(local)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.CopyN(archive, file, header.Size)
	return err
}

// lastWords keeps the end of a copy's stderr.
type lastWords []byte

func (w *lastWords) Write(p []byte) (int, error) {
	const keptBytes = 4096
	*w = append(*w, p...)
	*w = (*w)[max(0, len(*w)-keptBytes):]
	return len(p), nil
}

func (w lastWords) failure(exit *apiv1.ExecEvent_Exit) error {
	if exit.ExitCode == 0 {
		return nil
	}
	return fmt.Errorf("the copy failed in the sandbox (%s, code %d): %q", exit.Reason, exit.ExitCode, strings.TrimSpace(string(w)))
}

// CopyOut copies a file or a tree from a live sandbox. Whatever the sandbox sends, nothing is written outside the copy.
// It returns the names that it has left out: devices, pipes, and links that lead out of the copy.
func (s Service) CopyOut(ctx context.Context, source, target string) (leftOut []string, _ error) {
	if info, err := os.Stat(target); err == nil && info.IsDir() {
		target = filepath.Join(target, nameInside(path.Base(source)))
	} else if strings.HasSuffix(target, "/") {
		return nil, fmt.Errorf("there is no directory %s", target)
	}
	if nameInside(path.Base(source)) != "." {
		if err := s.receiveFile(ctx, source, target); !isDirectoryError(err) {
			return nil, err
		}
	}
	return s.receiveTree(ctx, source, target)
}

// receiveFile replaces the target whole or not at all.
func (s Service) receiveFile(ctx context.Context, source, target string) error {
	file, err := renameio.NewPendingFile(target, renameio.WithTempDir(filepath.Dir(target)), renameio.WithPermissions(0o666))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	executable, err := s.Download(ctx, source, file)
	if err != nil {
		return err
	}
	if info, err := file.Stat(); executable && err == nil {
		if err := file.Chmod(info.Mode() | info.Mode()&0o444>>2); err != nil {
			return err
		}
	}
	return file.CloseAtomicallyReplace()
}

func (s Service) receiveTree(ctx context.Context, source, target string) (leftOut []string, err error) {
	archive, output := io.Pipe()
	defer archive.Close()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		var said lastWords
		exit, err := s.client.Exec(ctx, s.script(packScript, source), output, &said)
		if err == nil && !(exit.ExitCode == 1 && tarSawAChange.Match(said)) {
			err = said.failure(exit)
		}
		output.CloseWithError(err)
	}()
	if leftOut, err = unpack(archive, target); err == nil {
		_, err = io.Copy(io.Discard, archive) // which has tar's own failure
	}
	archive.Close()
	<-ended
	return leftOut, err
}

// unpack makes links last, so that it never writes through one that the sandbox has sent.
func unpack(from io.Reader, target string) (leftOut []string, _ error) {
	archive := tar.NewReader(bufio.NewReaderSize(from, 1<<20))
	member, err := archive.Next()
	if err == nil { // or else there may be no such tree
		err = os.MkdirAll(target, 0o777)
	}
	if err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(target)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	var links []*tar.Header
	for ; err == nil; member, err = archive.Next() {
		switch name := path.Clean(member.Name); member.Typeflag {
		case tar.TypeDir:
			err = root.MkdirAll(name, 0o777)
		case tar.TypeReg:
			err = unpackFile(root, member, archive)
		case tar.TypeLink:
			if info, _ := root.Lstat(member.Linkname); info == nil || !info.Mode().IsRegular() {
				leftOut = append(leftOut, name)
				continue
			}
			_ = root.Remove(name) // the link says if it is still there
			err = root.Link(member.Linkname, name)
		case tar.TypeSymlink:
			links = append(links, member)
		default:
			leftOut = append(leftOut, name)
		}
		if err != nil {
			return nil, err
		}
	}
	if err != io.EOF {
		return nil, err
	}
	outward, err := makeLinks(root, links)
	return append(leftOut, outward...), err
}

func unpackFile(root *os.Root, member *tar.Header, content io.Reader) error {
	_ = root.Remove(member.Name) // the open says if it is still there
	file, err := root.OpenFile(member.Name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fs.FileMode(member.Mode)&0o777|0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close(), root.Chtimes(member.Name, member.ModTime, member.ModTime))
}

// makeLinks returns those that lead out of the root. That can depend on all the others, so it removes them afterwards.
func makeLinks(root *os.Root, links []*tar.Header) (outward []string, err error) {
	var made []string
	for _, link := range links {
		_ = root.Remove(link.Name) // as above
		if err = root.Symlink(link.Linkname, link.Name); err != nil {
			break
		}
		made = append(made, path.Clean(link.Name))
	}
	for _, name := range made {
		to, _ := root.Readlink(name)
		_, unreachable := root.Stat(name)
		dangles := errors.Is(unreachable, fs.ErrNotExist) && !strings.Contains(to, "..")
		if unreachable != nil && !dangles {
			outward = append(outward, name)
		}
	}
	for _, name := range outward {
		err = cmp.Or(err, root.Remove(name))
	}
	return outward, err
}
