package warm

import (
	"errors"
	"os"
	"path"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxWatches = 4096
	// A file's time of change lags the clock by up to a tick.
	clockTick    = 10 * time.Millisecond
	changeEvents = unix.IN_MODIFY | unix.IN_ATTRIB | unix.IN_CREATE | unix.IN_DELETE | unix.IN_MOVE | unix.IN_DELETE_SELF | unix.IN_MOVE_SELF
)

// A sourceWatch says when the host has changed what a template imported from its root, as an upgrade of packages does.
type sourceWatch struct{ inotify int }

// watchSources fails if anything has changed since the imports began. rootDirs has the host's directory for each path of the root.
func watchSources(rootDirs map[string]string, m *manifest, since time.Time) (*sourceWatch, error) {
	onHost := set{}
	for _, names := range []set{m.paths, m.searched} {
		for name := range names {
			for at, dir := range rootDirs {
				rest, isBelow := strings.CutPrefix(path.Clean(name)+"/", strings.TrimSuffix(at, "/")+"/")
				for rest = "/" + rest; isBelow && !onHost[path.Join(dir, rest)]; rest = path.Dir(path.Clean(rest)) {
					onHost[path.Join(dir, rest)] = true
				}
			}
		}
	}
	inotify, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("inotify_init1", err)
	}
	w := &sourceWatch{inotify}
	if err := w.begin(onHost, since); err != nil {
		w.close()
		return nil, err
	}
	return w, nil
}

func (w *sourceWatch) begin(names set, since time.Time) error {
	for name := range names {
		watch, err := unix.InotifyAddWatch(w.inotify, name, changeEvents|unix.IN_ONLYDIR)
		if err != nil && err != unix.ENOENT && err != unix.ENOTDIR { // of which its parent tells
			return os.NewSyscallError("inotify_add_watch", err)
		} else if watch > maxWatches {
			return errors.New("its modules are in too many directories")
		}
	}
	for name := range names {
		var status unix.Stat_t
		if unix.Lstat(name, &status) != nil {
			continue
		}
		if changed := time.Unix(status.Ctim.Unix()); changed.After(since.Add(-clockTick)) && changed.Before(time.Now()) {
			return errors.New("its root has just changed")
		}
	}
	return nil
}

func (w *sourceWatch) hasChanged() bool {
	if w == nil {
		return false
	}
	queued, err := unix.IoctlGetInt(w.inotify, unix.TIOCINQ)
	return queued > 0 || err != nil
}

func (w *sourceWatch) close() {
	if w != nil {
		unix.Close(w.inotify)
	}
}
