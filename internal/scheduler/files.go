package scheduler

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func (s *Scheduler) ReadFile(ctx context.Context, req *apiv1.ReadFileRequest) (*apiv1.File, error) {
	if err := sandbox.CheckRead(req); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, fileTimeout)
	defer cancel()
	file := &apiv1.File{Path: req.Path}
	return file, relay(ctx, s, nodev1.WorkerClient.ReadFile, req, func(piece *nodev1.FilePiece) error {
		expected := piece.Size
		if piece.Identity != 0 {
			file.Size, file.Identity = piece.Size, piece.Identity
			expected = min(piece.Size-min(req.Offset, piece.Size), uint64(req.MaxBytes))
		} else if piece.Size > 0 && req.Offset > 0 {
			return sandbox.BadRequest("the sandbox's worker is of a release that reads only whole files")
		}
		needed, room := max(expected, uint64(len(file.Content)+len(piece.Content))), cap(file.Content)
		if needed > sandbox.MaxFileBytes {
			return sandbox.BadRequest("%s: file too large", req.Path)
		}
		if int(needed) > room { // after the first piece, only if the file grows
			larger := max(int(needed), min(2*room, sandbox.MaxFileBytes))
			if _, err := budget.Take(ctx, fileCopies*(larger-room)); err != nil {
				return err
			}
			file.Content = append(make([]byte, 0, larger), file.Content...)
		}
		file.Content, file.Executable = append(file.Content, piece.Content...), file.Executable || piece.Executable
		return nil
	})
}

func (s *Scheduler) WriteFile(ctx context.Context, req *apiv1.WriteFileRequest) (*apiv1.Empty, error) {
	if err := sandbox.CheckWrite(req); err != nil {
		return nil, err
	}
	return ask(ctx, s, fileTimeout*time.Duration(sandbox.WriteTimes(req.Staged.GetSize())), sendFile, req)
}

// StageFile implements the API. The worker checks the piece.
func (s *Scheduler) StageFile(ctx context.Context, req *apiv1.StageFileRequest) (*apiv1.Empty, error) {
	return ask(ctx, s, fileTimeout, nodev1.WorkerClient.StageFile, req)
}
