package snapshots

import (
	"context"
	"fmt"
	"os"

	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

// These are the three ways to get at a sandbox's files.

// newSpool returns a file that has no name.
func (t *Table) newSpool() (*os.File, error) {
	spool, err := os.CreateTemp(t.Dir, "snapshot-")
	if err == nil {
		if err = os.Remove(spool.Name()); err != nil {
			spool.Close()
		}
	}
	return spool, err
}

func (t *Table) roomToRefuse(bytes int64, write func() error) error {
	return t.Images.Disk.Take(diskspace.Snapshots, bytes, write)
}

// copyLive is for a sandbox that goes on running.
func (t *Table) copyLive(s *snapshot, source *Source) (taken, error) {
	var v *Share
	var layer newLayer
	err := t.taking.do(t.ctx, func() error {
		spool, err := t.newSpool()
		if err != nil {
			return err
		}
		c := &changes{spool: spool, takeRoom: t.roomToRefuse}
		planned := t.planLayer(s, source, spool)
		if err = c.readLive(t.ctx, source.process.ReadFiles); err != nil {
			planned.giveUp()
		} else if v = t.share(s, source, c, planned); v != nil {
			return nil
		} else {
			layer, err = t.makeLayer(c, t.roomOrRefusal(c))
		}
		spool.Close()
		return err
	})
	switch {
	case err != nil:
		return taken{}, err
	case v != nil:
		return takenAs(v), nil
	}
	return t.makeImage(s, source, layer)
}

// readAndEnd does all that can fail while the sandbox is frozen, so that one of which there is no snapshot loses nothing.
func (t *Table) readAndEnd(s *snapshot, source *Source) (taken, error) {
	process, ok := source.process.(runtime.Forkable)
	if !ok {
		return taken{}, sandbox.BadRequest("the sandbox's worker keeps no files")
	}
	if source.atExit || !t.mayShare(s, source, size{layers: 1}) {
		_, _ = source.originOf(s).parentImage() // or it would be packed in the stop. Its error comes again.
	}
	files := taken{release: func() {}}
	err := t.taking.do(t.ctx, func() error {
		return process.Sharer().ReadFilesAndEnd(t.ctx, func(ctx context.Context, upper *os.File) error {
			files.release() // something has run since
			files = taken{release: func() {}}
			read, err := t.readInPlace(ctx, s, source, upper)
			if err == nil {
				files = read
			}
			return err
		})
	})
	if err != nil {
		files.release()
	}
	return files, err
}

// shareInPlace returns nil if it cannot.
func (t *Table) shareInPlace(ctx context.Context, s *snapshot, source *Source, upper *os.File) (*Share, error) {
	delta, err := t.newSpool()
	if err != nil {
		return nil, err
	}
	defer delta.Close()
	planned := t.planLayer(s, source, delta)
	if planned == nil {
		return nil, nil
	}
	c := &changes{skipsContent: true}
	if c.upper, err = os.Open(fmt.Sprint("/proc/self/fd/", upper.Fd())); err == nil {
		err = c.read(ctx, upper)
	}
	if err != nil {
		planned.giveUp()
	} else if v := t.share(s, source, c, planned); v != nil {
		return v, nil
	}
	c.upper.Close()
	return nil, err
}

func (t *Table) readInPlace(ctx context.Context, s *snapshot, source *Source, upper *os.File) (taken, error) {
	if !source.atExit { // which may free the files as it reads them
		if v, err := t.shareInPlace(ctx, s, source, upper); v != nil || err != nil {
			return takenAs(v), err
		}
	}
	c := &changes{upper: upper, keepsContent: true}
	if err := c.read(ctx, upper); err != nil {
		return taken{}, err
	}
	layer, err := t.makeLayer(c, t.roomToRefuse)
	if err != nil {
		return taken{}, err
	}
	return t.makeImage(s, source, layer)
}

// readLast is for a sandbox that has ended, and frees its files.
func (t *Table) readLast(s *snapshot, source *Source) (taken, error) {
	var layer newLayer
	err := source.process.ReadLastFiles(t.ctx, func(ctx context.Context, upper *os.File) error {
		if !t.Images.Disk.Has(diskspace.Snapshots, 0) { // those that have the turns may be waiting for room
			source.process.TrimLastFiles()
		}
		return t.taking.do(t.ctx, func() (err error) {
			c := &changes{upper: upper}
			if err = c.read(ctx, upper); err == nil {
				layer, err = t.makeLayer(c, t.roomInTheEnd(c, source.process.TrimLastFiles))
			}
			return err
		})
	})
	if err != nil {
		if layer.release != nil { // its scratch disk has turned out to be unsound
			layer.release()
		}
		return taken{}, err
	}
	return t.makeImage(s, source, layer)
}
