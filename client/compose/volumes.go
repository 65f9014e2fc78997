package compose

import (
	"archive/tar"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A bind becomes a volume that begins as a copy. Binds of one directory, or of what is in it, share that volume. Copies belong
// to root and have one date, so that the same task is the same create on any machine.

var copiedAt = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// soleFile is the name of a file that has a volume to itself.
const soleFile = "file"

// volumes collects a project's.
type volumes struct {
	all       []*apiv1.Volume
	bound     []string          // every bind's source
	names     map[string]string // by a bound path, or by a named volume's key
	leftBytes int64
}

func newVolumes(parsed *types.Project) *volumes {
	v := &volumes{names: map[string]string{}, leftBytes: sandbox.MaxSpecBytes}
	for _, service := range parsed.Services {
		for _, mount := range service.Volumes {
			if mount.Type == types.VolumeTypeBind {
				v.bound = append(v.bound, resolved(mount.Source))
			}
		}
	}
	return v
}

func resolved(source string) string {
	source = filepath.Clean(source)
	if real, err := filepath.EvalSymlinks(source); err == nil || filepath.Dir(source) == source {
		return cmp.Or(real, source)
	}
	return filepath.Join(resolved(filepath.Dir(source)), filepath.Base(source)) // it may not exist
}

func isMissing(source string) bool {
	_, err := os.Lstat(source)
	return errors.Is(err, fs.ErrNotExist)
}

func (v *volumes) mountsOf(from types.ServiceConfig) (mounts []*apiv1.Mount, _ error) {
	for _, asked := range from.Volumes {
		mount := &apiv1.Mount{Path: path.Clean(asked.Target), ReadOnly: asked.ReadOnly}
		switch {
		case asked.Type == types.VolumeTypeBind:
			if err := v.bind(mount, resolved(asked.Source)); err != nil {
				return nil, fmt.Errorf("the bind of %s: %w", asked.Source, err)
			}
		case asked.Type == types.VolumeTypeTmpfs:
			mount.Volume = v.add("", emptyDirectory(0o1777))
		default:
			mount.Volume = v.add(asked.Source, nil)
		}
		mounts = append(mounts, mount)
	}
	for _, asked := range from.Tmpfs {
		target, options, _ := strings.Cut(asked, ":")
		readOnly := slices.Contains(strings.Split(options, ","), "ro")
		mounts = append(mounts, &apiv1.Mount{Volume: v.add("", emptyDirectory(0o1777)), Path: path.Clean(target), ReadOnly: readOnly})
	}
	return mounts, nil
}

// add returns the name of the volume that has a key, and makes it if need be. The empty key always makes a new one.
func (v *volumes) add(key string, archive []byte) string {
	if key == "" || v.names[key] == "" {
		v.names[key] = fmt.Sprint("volume", len(v.all)+1)
		v.all = append(v.all, &apiv1.Volume{Name: v.names[key], Archive: archive})
	}
	return v.names[key]
}

func (v *volumes) bind(mount *apiv1.Mount, source string) error {
	info, err := os.Stat(source)
	if err != nil && !isMissing(source) {
		return err
	}
	top := source
	for _, other := range v.bound {
		if inside, _ := filepath.Rel(other, top); filepath.IsLocal(inside) {
			top = other
		}
	}
	if top != source {
		mount.Subpath, _ = filepath.Rel(top, source)
	} else if info != nil && !info.IsDir() {
		mount.Subpath = soleFile
	}
	var archive []byte
	if err = nil; v.names[top] == "" {
		archive, err = v.pack(top)
	}
	mount.Volume = v.add(top, archive)
	return err
}

func emptyDirectory(mode int64) []byte {
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	packDirectory(w, ".", mode)
	return archive.Bytes()
}

func packDirectory(w *tar.Writer, name string, mode int64) {
	_, _ = w.WriteHeader(&tar.Header{Name: name, Typeflag: tar.TypeDir, Mode: mode, ModTime: copiedAt}), w.Flush() // into memory
}

// missingIn returns the directories that Docker would make for binds in top, each after its parent.
func (v *volumes) missingIn(top string) (names []string) {
	for _, source := range v.bound {
		for ; isMissing(source); source = filepath.Dir(source) {
			if name, _ := filepath.Rel(top, source); filepath.IsLocal(name) {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (v *volumes) pack(top string) ([]byte, error) {
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	err := filepath.Walk(top, func(file string, info fs.FileInfo, err error) error {
		if file == top && isMissing(top) {
			return nil
		} else if err != nil {
			return err
		}
		name, _ := filepath.Rel(top, file)
		if name == "." && !info.IsDir() {
			name = soleFile
		}
		if int64(archive.Len())+info.Size() > v.leftBytes {
			return fmt.Errorf("binds are copied, and may have %d MiB together; put more than that in an image", sandbox.MaxSpecBytes>>20)
		}
		return packFile(w, file, name, info)
	})
	for _, name := range v.missingIn(top) {
		packDirectory(w, name, 0o755)
	}
	err = cmp.Or(err, w.Flush())
	v.leftBytes -= int64(archive.Len())
	return archive.Bytes(), err
}

func packFile(w *tar.Writer, file, name string, info fs.FileInfo) error {
	if info.Mode().Type()&^(fs.ModeDir|fs.ModeSymlink) != 0 {
		return fmt.Errorf("%s is a socket, a device or a pipe, which is not served", file)
	}
	target, _ := os.Readlink(file) // it may be no link
	found, err := tar.FileInfoHeader(info, target)
	if err != nil {
		return err
	}
	err = w.WriteHeader(&tar.Header{Name: name, Typeflag: found.Typeflag, Mode: found.Mode, Size: found.Size, Linkname: target, ModTime: copiedAt})
	if err != nil || found.Size == 0 {
		return err
	}
	content, err := os.Open(file)
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = io.CopyN(w, content, found.Size)
	return err
}
