package linux

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// A view is a sandbox's own copy of a read-only root: overlays with no upper layer, so that it shares no inode, and so no
// lock, with its neighbours. Its init makes it from the template, by helper/src/private.c. See journal/private-roots.md.
type view []viewStep

type viewStep struct {
	isOverlay      bool // or else a bind
	isWatched      bool // see changes.go
	source, target string
}

// A view is put together in a tmpfs of its template, which it then covers.
const (
	staging = "/dev/pts"
	// An overlay with no upper layer needs a second lower one.
	emptyLayer = staging + "/empty"
	viewRoot   = staging + "/root"
	// A named root's directory is bound at the first, and overlaid at the second.
	namedSource, namedOverlay = staging + "/source", staging + "/overlay"
)

// hasDataOnlyLayers reports whether an overlay can have a layer that it never looks into. It then shows the host's own
// inode numbers. Before Linux 6.5 it does that only if the empty layer is on the root's filesystem.
func hasDataOnlyLayers() bool { return kernelIsAtLeast(6, 5) }

func kernelIsAtLeast(wantMajor, wantMinor int) bool {
	var name unix.Utsname
	_ = unix.Uname(&name) // it cannot fail
	var major, minor int
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return major > wantMajor || major == wantMajor && minor >= wantMinor
}

func viewOptions() string {
	if hasDataOnlyLayers() {
		return "xino=off,metacopy=on,lowerdir=.::" + emptyLayer
	}
	return "xino=off,lowerdir=.:" + emptyLayer
}

// beginView adds what every view needs. The first overlay shows what the template itself has, such as /etc and /dev.
func (r *root) beginView(workerDir string) error {
	r.template.add(stepTmpfs, staging, "mode=755")
	for _, dir := range []string{emptyLayer, viewRoot, namedOverlay} {
		r.template.add(stepDirectory, dir, "")
	}
	r.template.coverInit()
	r.view = view{{isOverlay: true, source: "/", target: viewRoot}}
	if hasDataOnlyLayers() {
		return nil
	}
	empty := filepath.Join(workerDir, "empty")
	r.template.add(stepBind, emptyLayer, empty)
	return os.MkdirAll(empty, 0o755)
}

// makeDefaultPrivate gives an overlay to each directory of the host, and copies its files.
func (r *root) makeDefaultPrivate(workerDir string) error {
	steps := slices.Clone(r.template.steps)
	if err := r.beginView(workerDir); err != nil {
		return err
	}
	for i, s := range steps {
		if s.kind != stepBind {
			continue
		}
		if !isDirectory(s.argument) {
			r.template.steps[i].kind = stepCopy
			continue
		}
		at := s.at()
		r.view.overlay(at, at)
		if err := r.view.addMountsUnder(s.argument, at, at); err != nil {
			return err
		}
	}
	return nil
}

// makeNamedPrivate gives the whole directory one overlay, and binds each entry from that. An overlay would cut FIFOs and
// sockets off from the host, so those are bound on top.
func (r *root) makeNamedPrivate(workerDir, dir string) error {
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return err
	}
	steps := slices.Clone(r.template.steps)
	if err := r.beginView(workerDir); err != nil {
		return err
	}
	r.template.add(stepBind, namedSource, dir)
	r.view = append(r.view, viewStep{isOverlay: true, source: namedSource, target: namedOverlay})
	var channels view
	for i, s := range steps {
		if s.kind != stepBind {
			continue
		}
		at := s.at()
		r.template.steps[i] = step{stepText, s.path, ""} // only a mount point is left
		if isDirectory(s.argument) {
			r.template.steps[i].kind = stepDirectory
		}
		found := channelsIn(dir, at)
		for _, name := range found {
			channels = append(channels, viewStep{source: namedSource + name, target: viewRoot + name})
		}
		if !slices.Contains(found, at) {
			r.view = append(r.view, viewStep{isWatched: true, source: namedOverlay + at, target: viewRoot + at})
		}
		if err := r.view.addMountsUnder(path.Join(dir, at), namedSource+at, at); err != nil {
			return err
		}
	}
	r.view = append(r.view, channels...)
	return nil
}

// watchTemplate makes a lean sandbox's view, which mounts nothing. It only has the sandbox's copies of the template's mounts watched.
func (r *root) watchTemplate() error {
	r.view = view{{target: viewRoot}}
	for _, s := range r.template.steps {
		if s.kind != stepBind {
			continue
		}
		r.view = append(r.view, viewStep{isWatched: isDirectory(s.argument) || isRegular(s.argument), target: viewRoot + s.at()})
		if err := r.view.addMountsUnder(s.argument, s.at(), s.at()); err != nil {
			return err
		}
	}
	return nil
}

func (v *view) overlay(source, at string) {
	*v = append(*v, viewStep{isOverlay: true, isWatched: true, source: source, target: viewRoot + at})
}

// addMountsUnder is needed since an overlay shows only one filesystem. A file that is a mount of its own stays shared.
func (v *view) addMountsUnder(hostDir, source, at string) error {
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(hostDir))
	if err != nil {
		return err
	}
	var points []string
	for _, m := range mounts {
		points = append(points, strings.TrimPrefix(m.Mountpoint, hostDir))
	}
	slices.Sort(points)
	for _, below := range slices.Compact(points) {
		switch {
		case !isDirectory(hostDir + below):
			*v = append(*v, viewStep{source: source + below, target: viewRoot + at + below})
		case below != "" || source != at: // or else it has its overlay already
			v.overlay(source+below, at+below)
		}
	}
	return nil
}

// channelsIn returns the FIFOs and sockets at or below a path of a directory.
func channelsIn(dir, at string) (found []string) {
	_ = filepath.WalkDir(path.Join(dir, at), func(name string, entry fs.DirEntry, err error) error { // what we cannot list, no sandbox can
		if err == nil && entry.Type()&(fs.ModeNamedPipe|fs.ModeSocket) != 0 {
			found = append(found, path.Join("/", strings.TrimPrefix(name, dir)))
		}
		return nil
	})
	return found
}

func isDirectory(name string) bool {
	info, err := os.Stat(name)
	return err == nil && info.IsDir()
}

func isRegular(name string) bool {
	info, err := os.Stat(name)
	return err == nil && info.Mode().IsRegular()
}

// views writes what prepare_views reads.
func (q *request) views(roots []*root, owner int64) {
	if roots[0].view == nil {
		q.number(0)
		return
	}
	q.number(int64(len(roots)))
	q.number(owner)
	q.text(viewOptions())
	for _, r := range roots {
		q.flag(!r.lacksSys)
		q.number(int64(len(r.view)))
		for _, s := range r.view {
			q.flag(s.isOverlay)
			q.flag(s.isWatched)
			q.text(s.source)
			q.text(s.target)
		}
	}
}
