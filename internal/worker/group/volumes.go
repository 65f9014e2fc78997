package group

import (
	"archive/tar"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Volumes are filled before any service runs, so nothing can change them meanwhile. An os.Root keeps their links from leading out.

// fillVolumes fails with runtime.ErrProgramsFault if the request is to blame.
func (p *Plan) fillVolumes(ctx context.Context, site runtime.Site) error {
	if p.layout.Volumes == nil {
		return nil
	}
	all, err := site.OpenVolumes()
	if err != nil {
		return err
	}
	defer all.Close()
	for _, v := range p.create.Group.Volumes {
		if err := p.fillVolume(ctx, site, all, v); err != nil {
			return blame(fmt.Errorf("fill volume %s: %w", v.Name, err))
		}
	}
	return nil
}

// requestsErrnos are those that an archive or an image can bring about on a sound host.
var requestsErrnos = []syscall.Errno{
	syscall.ENOSPC, syscall.EEXIST, syscall.ENOENT, syscall.ENOTDIR, syscall.EISDIR, syscall.ELOOP, syscall.ENAMETOOLONG, syscall.EINVAL,
}

func blame(err error) error {
	if errno, isKernels := errors.AsType[syscall.Errno](err); isKernels && !slices.Contains(requestsErrnos, errno) {
		return err
	}
	return fmt.Errorf("%w: %w", runtime.ErrProgramsFault, err)
}

func (p *Plan) fillVolume(ctx context.Context, site runtime.Site, all *os.Root, v *apiv1.Volume) error {
	if err := cmp.Or(all.Mkdir(v.Name, 0o700), all.Chmod(v.Name, 0o755)); err != nil {
		return err
	}
	volume, err := all.OpenRoot(v.Name)
	if err != nil {
		return err
	}
	defer volume.Close()
	if len(v.Archive) > 0 {
		return unpack(ctx, volume, v.Archive)
	}
	for _, i := range sandbox.StartOrder(p.create.Group) {
		for _, m := range p.layout.Members[i].Mounts {
			if m.Volume != v.Name {
				continue
			}
			if isFilled, err := copyFromImage(ctx, volume, site, p.Specs[i], m.Path); err != nil || isFilled {
				return err
			}
		}
	}
	return nil
}

func unpack(ctx context.Context, volume *os.Root, archive []byte) error {
	for entries := tar.NewReader(bytes.NewReader(archive)); ctx.Err() == nil; {
		entry, err := entries.Next()
		if err == io.EOF {
			return nil
		}
		if err == nil {
			err = volume.MkdirAll(path.Dir(path.Clean(entry.Name)), 0o755)
		}
		if err == nil {
			err = add(volume, entry, entries)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// copyFromImage gives a volume the owner, mode and content of a directory, if the image has that. It leaves out devices and the like.
func copyFromImage(ctx context.Context, volume *os.Root, site runtime.Site, spec *sandbox.Spec, dir string) (isFilled bool, _ error) {
	source, err := site.OpenInImage(spec, dir)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer source.Close()
	err = fs.WalkDir(source.FS(), ".", func(name string, found fs.DirEntry, err error) error {
		if err != nil || found.Type()&^(fs.ModeDir|fs.ModeSymlink) != 0 {
			return err
		}
		isFilled = name != "."
		return cmp.Or(ctx.Err(), copyEntry(volume, source, name))
	})
	return isFilled, err
}

func copyEntry(volume, source *os.Root, name string) error {
	info, err := source.Lstat(name)
	if err != nil {
		return err
	}
	stat := info.Sys().(*syscall.Stat_t)
	entry := &tar.Header{Name: name, Typeflag: tar.TypeDir, Mode: int64(stat.Mode & 0o7777), Uid: int(stat.Uid), Gid: int(stat.Gid), ModTime: info.ModTime()}
	var content *os.File
	switch {
	case info.Mode().IsRegular():
		entry.Typeflag = tar.TypeReg
		content, err = source.Open(name)
		defer content.Close()
	case !info.IsDir():
		entry.Typeflag = tar.TypeSymlink
		entry.Linkname, err = source.Readlink(name)
	}
	if err != nil {
		return err
	}
	return add(volume, entry, content)
}

func add(volume *os.Root, entry *tar.Header, content io.Reader) (err error) {
	name := path.Clean(entry.Name)
	switch entry.Typeflag {
	case tar.TypeDir:
		err = volume.MkdirAll(name, 0o700)
	case tar.TypeSymlink:
		err = volume.Symlink(entry.Linkname, name)
	default:
		err = addFile(volume, name, content)
	}
	if err == nil {
		err = volume.Lchown(name, ownID(entry.Uid), ownID(entry.Gid))
	}
	if err != nil || entry.Typeflag == tar.TypeSymlink {
		return err
	}
	return cmp.Or(volume.Chmod(name, entry.FileInfo().Mode()&^fs.ModeType), volume.Chtimes(name, entry.ModTime, entry.ModTime))
}

func ownID(id int) int { return int(sandbox.OwnID(uint32(min(uint64(id), sandbox.MaxNamedID)))) }

func addFile(volume *os.Root, name string, content io.Reader) error {
	file, err := volume.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return cmp.Or(err, file.Close())
}
