package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/bench/faults/disk"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/seaweed"
)

// StoreName is what the result store is called among nodes.
const StoreName = "store"

// makeStore returns the location of a store that the rig can do faults to. It is a SeaweedFS server
// if weed names that program. Otherwise it is a directory, which is killed by shutting its
// filesystem down, and paused by freezing it.
func (r *Rig) makeStore(config cluster.Config, weed string) (location string, err error) {
	t := &target{name: StoreName, role: workload.Store}
	t.dir, err = filepath.Abs(filepath.Join(config.Dir, StoreName))
	if err != nil {
		return "", err
	}
	r.targets = append(r.targets, t)
	if slices.ContainsFunc(r.faults, func(f workload.Fault) bool { return f.Role == workload.Store && (weed == "" || needsDisk(f)) }) {
		t.disk, t.noDisk = disk.New(t.dir)
	}
	if weed == "" {
		return t.dir, nil
	}
	weed, err = filepath.Abs(weed)
	if err != nil {
		return "", err
	}
	r.server = &s3Server{server: seaweed.Server{Binary: weed, Dir: t.dir}}
	if r.network != nil {
		r.server.server.Host = r.network.Client().String()
	}
	t.process = r.server
	if err := r.server.Start(); err != nil {
		return "", err
	}
	return r.server.server.URL(), nil
}

// ownPrefix gives a run a new part of a user's store, since a cluster does not start where another has been.
func ownPrefix(location string) string {
	path, query, hasQuery := strings.Cut(location, "?")
	path = fmt.Sprintf("%s/bench-%08x", strings.TrimSuffix(path, "/"), rand.Uint32())
	if hasQuery {
		return path + "?" + query
	}
	return path
}

// emptyStore starts a server again on an empty directory. In a store that is a directory, it swaps each folder for an empty one.
func (r *Rig) emptyStore(t *target) (undo, error) {
	folders, _ := filepath.Glob(filepath.Join(t.dir, "cell-*"))
	standIn, err := os.MkdirTemp(t.dir, "empty-")
	if err != nil {
		return nil, err
	}
	if r.server != nil {
		restartOn := func(dir string) error {
			revive, _ := t.kill(nil) // only damage can fail
			r.server.server.Dir = dir
			return revive()
		}
		return func() error { return errors.Join(restartOn(t.dir), os.RemoveAll(standIn)) }, restartOn(standIn)
	}
	swap := func() (err error) {
		for _, folder := range folders {
			other := filepath.Join(standIn, filepath.Base(folder))
			err = errors.Join(err, os.MkdirAll(other, 0o700), unix.Renameat2(unix.AT_FDCWD, folder, unix.AT_FDCWD, other, unix.RENAME_EXCHANGE))
		}
		return err
	}
	return func() error { return errors.Join(swap(), os.RemoveAll(standIn)) }, swap()
}

// damageSegments flips the middle byte of the newest segments of a store that is a directory.
func (t *target) damageSegments(count int) (restore undo, err error) {
	paths, _ := filepath.Glob(filepath.Join(t.dir, "*", "*.segment"))
	if len(paths) < count {
		return nil, fmt.Errorf("its directory has only %d segments", len(paths))
	}
	slices.SortFunc(paths, func(a, b string) int { return cmp.Compare(filepath.Base(b), filepath.Base(a)) }) // names sort by age
	flip := func() (err error) {
		for _, path := range paths[:count] {
			err = errors.Join(err, flipMiddleByte(path))
		}
		return err
	}
	return flip, flip()
}

func flipMiddleByte(path string) error {
	content, err := os.ReadFile(path)
	if err != nil || len(content) == 0 {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	middle := len(content) / 2
	_, err = file.WriteAt([]byte{^content[middle]}, int64(middle))
	return errors.Join(err, file.Sync(), file.Close())
}

// StorePID is that of the store's server, or 0 if there is none.
func (r *Rig) StorePID() int {
	if r.server == nil {
		return 0
	}
	return int(r.server.pid.Load())
}

// s3Server makes SeaweedFS a process like any node's.
type s3Server struct {
	server seaweed.Server
	pid    atomic.Int64
}

func (s *s3Server) Start() error {
	if err := s.server.Start(context.Background()); err != nil {
		return err
	}
	s.pid.Store(int64(s.server.PID()))
	return nil
}

func (s *s3Server) Kill()         { s.pid.Store(0); s.server.Kill() }
func (s *s3Server) Running() bool { return s.pid.Load() != 0 }

// Signals fail only if it has exited.
func (s *s3Server) Pause()  { _ = s.server.Pause() }
func (s *s3Server) Resume() { _ = s.server.Resume() }
