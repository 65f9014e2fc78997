package rootfs

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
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
func hasDataOnlyLayers() bool { return kernel.IsAtLeast(6, 5) }

func viewOptions() string {
	if hasDataOnlyLayers() {
		return "xino=off,metacopy=on,lowerdir=.::" + emptyLayer
	}
	return "xino=off,lowerdir=.:" + emptyLayer
}

// beginView adds what every view needs. The first overlay shows what the template itself has, such as /etc and /dev.
func (r *Root) beginView(workerDir string) error {
	r.Template.add(stepTmpfs, staging, "mode=755")
	for _, dir := range []string{emptyLayer, viewRoot, namedOverlay} {
		r.Template.add(stepDirectory, dir, "")
	}
	r.Template.coverInit()
	r.View = view{{isOverlay: true, source: "/", target: viewRoot}}
	if hasDataOnlyLayers() {
		return nil
	}
	empty := filepath.Join(workerDir, "empty")
	r.Template.add(stepBind, emptyLayer, empty)
	return os.MkdirAll(empty, 0o755)
}

// MakeDefaultPrivate gives an overlay to each directory of the host, and copies its files.
func (r *Root) MakeDefaultPrivate(workerDir string) error {
	steps := slices.Clone(r.Template.steps)
	if err := r.beginView(workerDir); err != nil {
		return err
	}
	for i, s := range steps {
		if s.kind != stepBind {
			continue
		}
		if !kernel.IsDirectory(s.argument) {
			r.Template.steps[i].kind = stepCopy
			continue
		}
		at := s.at()
		r.View.overlay(at, at)
		if err := r.View.addMountsUnder(s.argument, at, at); err != nil {
			return err
		}
	}
	return nil
}

// MakeNamedPrivate gives the whole directory one overlay, and binds each entry from that. An overlay would cut FIFOs and
// sockets off from the host, so those are bound on top.
func (r *Root) MakeNamedPrivate(workerDir, dir string) error {
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		return err
	}
	steps := slices.Clone(r.Template.steps)
	if err := r.beginView(workerDir); err != nil {
		return err
	}
	r.Template.add(stepBind, namedSource, dir)
	r.View = append(r.View, viewStep{isOverlay: true, source: namedSource, target: namedOverlay})
	var channels view
	for i, s := range steps {
		if s.kind != stepBind {
			continue
		}
		at := s.at()
		r.Template.steps[i] = step{stepText, s.path, ""} // only a mount point is left
		if kernel.IsDirectory(s.argument) {
			r.Template.steps[i].kind = stepDirectory
		}
		found := channelsIn(dir, at)
		for _, name := range found {
			channels = append(channels, viewStep{source: namedSource + name, target: viewRoot + name})
		}
		if !slices.Contains(found, at) {
			r.View = append(r.View, viewStep{isWatched: true, source: namedOverlay + at, target: viewRoot + at})
		}
		if err := r.View.addMountsUnder(path.Join(dir, at), namedSource+at, at); err != nil {
			return err
		}
	}
	r.View = append(r.View, channels...)
	return nil
}

// WatchTemplate makes a lean sandbox's view, which mounts nothing. It only has the sandbox's copies of the template's mounts watched.
func (r *Root) WatchTemplate() error {
	r.View = view{{target: viewRoot}}
	for _, s := range r.Template.steps {
		if s.kind != stepBind {
			continue
		}
		r.View = append(r.View, viewStep{isWatched: kernel.IsDirectory(s.argument) || kernel.IsRegular(s.argument), target: viewRoot + s.at()})
		if err := r.View.addMountsUnder(s.argument, s.at(), s.at()); err != nil {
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
		case !kernel.IsDirectory(hostDir + below):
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

// WriteViews writes what prepare_views reads.
func WriteViews(q *wire.Request, roots []*Root, owner int64) {
	if roots[0].View == nil {
		q.Number(0)
		return
	}
	q.Number(int64(len(roots)))
	q.Number(owner)
	q.Text(viewOptions())
	for _, r := range roots {
		q.Flag(!r.lacksSys)
		q.Number(int64(len(r.View)))
		for _, s := range r.View {
			q.Flag(s.isOverlay)
			q.Flag(s.isWatched)
			q.Text(s.source)
			q.Text(s.target)
		}
	}
}

// coverInit adds what a sandbox sees at /proc/1 once its init has stayed. The real files have the totals of earlier sandboxes.
func (r *Recipe) coverInit() {
	const dir = "/proc/1/"
	r.add(stepDirectory, dir, "")
	r.add(stepDirectory, dir+"task", "")
	r.add(stepSymlink, dir+"task/1", "..")
	r.add(stepText, dir+"comm", HelperName+"\n")
	r.add(stepText, dir+"cmdline", HelperName)
	r.add(stepText, dir+"stat", "1 ("+HelperName+") S 0 0 0 0 -1 0 0 0 0 0 0 0 0 0 20 0 1"+strings.Repeat(" 0", 32)+"\n")
	r.add(stepText, dir+"statm", "0 0 0 0 0 0 0\n")
	r.add(stepText, dir+"status", "Name:\t"+HelperName+"\nState:\tS (sleeping)\nTgid:\t1\nPid:\t1\nPPid:\t0\nTracerPid:\t0\n"+
		"Uid:\t0\t0\t0\t0\nGid:\t0\t0\t0\t0\nThreads:\t1\nvoluntary_ctxt_switches:\t0\nnonvoluntary_ctxt_switches:\t0\n")
	for _, name := range []string{"cgroup", "limits", "mountinfo", "mounts", "net"} {
		r.add(stepSymlink, dir+name, "/proc/self/"+name)
	}
}

// HelperName is the name that helper/src/holder.c takes.
const HelperName = "swarmbox-helper"
