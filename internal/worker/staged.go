package worker

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A large file's pieces are gathered outside its sandbox, so a slow client holds up no snapshot or pause, and one that gives up tears no file.

const (
	stagedFileLasts = 2 * time.Minute
	// A sandbox may have maxStagedFiles, and each of those may lack maxStagedGaps ranges before its last piece.
	maxStagedFiles, maxStagedGaps = 256, 1024
)

// stagedFiles are one sandbox's. They may take twice its largest, so that one which was given up leaves room for another try.
type stagedFiles struct {
	largestMiB uint32

	mu       sync.Mutex
	isClosed bool
	byName   map[string]*stagedFile
}

type stagedFile struct {
	size   int64
	open   func() (*upload, error) // takes its room, once
	expiry *time.Timer
	ranges []byteRange // that have come, in order and apart; guarded by the mu of stagedFiles
}

type byteRange struct{ from, to int64 }

func largestFileMiB(spec *sandbox.Spec) uint32 {
	switch {
	case spec.Group != nil:
		return sandbox.MaxDiskMiB
	case spec.Image != "":
		return max(sandbox.DiskMiB(spec), spec.MemoryMib)
	}
	return spec.MemoryMib
}

func (w *worker) StageFile(ctx context.Context, req *apiv1.StageFileRequest) (*apiv1.Empty, error) {
	if err := sandbox.CheckStage(req); err != nil {
		return nil, err
	}
	b, err := w.started(ctx, req.Id)
	if err != nil {
		return nil, err
	}
	file, err := b.staged.find(req.File, w.newUpload)
	if err != nil {
		return nil, err
	}
	content, err := file.open()
	if err == nil {
		_, err = content.file.WriteAt(req.Content, int64(req.Offset))
	}
	if err != nil {
		if content == nil {
			b.staged.drop(req.File.Name, file)
		}
		return nil, sandbox.Unavailable("the worker cannot keep %d bytes, in memory or on its disk: %v", req.File.Size, err)
	}
	return &apiv1.Empty{}, b.staged.note(file, byteRange{int64(req.Offset), int64(req.Offset) + int64(len(req.Content))})
}

// find adds the file if it is new.
func (s *stagedFiles) find(named *apiv1.StagedFile, newUpload func(size int64) (*upload, error)) (*stagedFile, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	name, size, largest := named.Name, int64(named.Size), int64(s.largestMiB)<<20
	file, total := s.byName[name], size
	for _, other := range s.byName {
		total += other.size
	}
	switch {
	case s.isClosed:
		return nil, sandbox.Unavailable("the sandbox is ending") // a retry hears how
	case file != nil && file.size != size:
		return nil, sandbox.Conflict("the file that is staged under that name has another size")
	case file != nil:
		file.expiry.Reset(stagedFileLasts)
		return file, nil
	case named.Size > uint64(largest):
		return nil, sandbox.BadRequest("no space left on device: the sandbox can hold no file of over %d MiB", s.largestMiB)
	case len(s.byName) == maxStagedFiles || total > 2*largest:
		return nil, sandbox.Refused("the sandbox has too many staged files")
	case s.byName == nil:
		s.byName = map[string]*stagedFile{}
	}
	file = &stagedFile{size: size, open: sync.OnceValues(func() (*upload, error) { return newUpload(size) })}
	s.byName[name], file.expiry = file, time.AfterFunc(stagedFileLasts, func() { s.drop(name, file) })
	return file, nil
}

func (s *stagedFiles) note(file *stagedFile, piece byteRange) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	first, _ := slices.BinarySearchFunc(file.ranges, piece.from, func(r byteRange, from int64) int { return cmp.Compare(r.to, from) })
	end := first
	for ; end < len(file.ranges) && file.ranges[end].from <= piece.to; end++ {
		piece = byteRange{min(piece.from, file.ranges[end].from), max(piece.to, file.ranges[end].to)}
	}
	if first == end && len(file.ranges) == maxStagedGaps {
		return sandbox.BadRequest("a staged file's pieces may leave %d gaps", maxStagedGaps)
	}
	file.ranges = slices.Replace(file.ranges, first, end, piece)
	return nil
}

// use passes on a file that is whole, and then drops it unless the write is worth a retry.
func (s *stagedFiles) use(named *apiv1.StagedFile, write func(runtime.Content) error) error {
	s.mu.Lock()
	file := s.byName[named.Name]
	if file == nil || file.size != int64(named.Size) || !slices.Equal(file.ranges, []byteRange{{0, file.size}}) {
		defer s.mu.Unlock()
		if s.isClosed {
			return sandbox.Unavailable("the sandbox is ending")
		}
		return sandbox.Conflict("the worker lacks pieces of the staged file, or has used it or given it up")
	}
	content, _ := file.open() // which has succeeded, since it has pieces
	content.users.Add(1)
	defer content.release()
	s.mu.Unlock()
	err := write(content)
	if !apiv1.ErrorOf(err).GetRetryable() {
		s.drop(named.Name, file)
	}
	return err
}

func (s *stagedFiles) drop(name string, file *stagedFile) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byName[name] == file {
		s.dropLocked(name)
	}
}

// dropLocked does not wait for the disk.
func (s *stagedFiles) dropLocked(name string) {
	file := s.byName[name]
	delete(s.byName, name)
	file.expiry.Stop()
	go func() {
		if content, err := file.open(); err == nil {
			content.release()
		}
	}()
}

func (s *stagedFiles) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isClosed = true
	for name := range s.byName {
		s.dropLocked(name)
	}
}
