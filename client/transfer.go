package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// pieceBytes are whole pages, and just under the size for which a worker must find room.
	pieceBytes, piecesAtOnce = sandbox.MaxStagedPieceBytes - 4<<10, 8
	partBytes, partsAtOnce   = 4 << 20, 4
)

// Upload is WriteFile for content of any size, of which it holds a few megabytes at a time.
func (c *Client) Upload(ctx context.Context, id, path string, executable bool, content *io.SectionReader) error {
	return Service{ID: id, client: c}.Upload(ctx, path, executable, content)
}

// Upload is the client's, in this service.
func (s Service) Upload(ctx context.Context, path string, executable bool, content *io.SectionReader) error {
	file := &apiv1.File{Path: path, Executable: executable}
	if err := sandbox.CheckFile(file); err != nil {
		return &Error{Kind: ErrBadRequest, Message: apiv1.ErrorOf(err).Message}
	}
	if content.Size() <= pieceBytes {
		var err error
		if file.Content, err = pieceAt(content, 0); err != nil {
			return err
		}
		return s.write(ctx, file, nil)
	}
	staged := &apiv1.StagedFile{Name: rand.Text(), Size: uint64(content.Size())}
	sending, live := errgroup.WithContext(ctx)
	sending.SetLimit(piecesAtOnce)
	for offset := int64(0); offset < content.Size() && live.Err() == nil; offset += pieceBytes {
		sending.Go(func() error {
			piece, err := pieceAt(content, offset)
			if err == nil {
				req := &apiv1.StageFileRequest{Id: s.ID, File: staged, Offset: uint64(offset), Content: piece}
				_, err = call(live, s.client, bulk(apiv1.SwarmboxClient.StageFile), req, manner{wait: timeToSend(piecesAtOnce * pieceBytes), inTurn: true})
			}
			return err
		})
	}
	if err := sending.Wait(); err != nil {
		return err
	}
	return s.write(ctx, file, staged)
}

func pieceAt(content *io.SectionReader, offset int64) ([]byte, error) {
	piece := make([]byte, min(pieceBytes, content.Size()-offset))
	if read, err := content.ReadAt(piece, offset); read < len(piece) {
		return nil, fmt.Errorf("reading what was to be uploaded, at byte %d of %d: %w", offset+int64(read), content.Size(), err)
	}
	return piece, nil
}

// Download is ReadFile for a file of any size, of which it holds a few megabytes at a time. It leaves out what is appended meanwhile,
// and fails with ErrConflict if the file is replaced.
func (c *Client) Download(ctx context.Context, id, path string, to io.Writer) (executable bool, _ error) {
	return Service{ID: id, client: c}.Download(ctx, path, to)
}

// Download is the client's, in this service.
func (s Service) Download(ctx context.Context, path string, to io.Writer) (executable bool, _ error) {
	first, err := s.readPart(ctx, path, 0, pieceBytes)
	if err == nil {
		_, err = to.Write(first.Content)
	}
	if err != nil || len(first.Content) < pieceBytes {
		return first.GetExecutable(), err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		*apiv1.File
		wanted uint64
		err    error
	}
	var coming []chan answer
	for offset := uint64(len(first.Content)); offset < first.Size || len(coming) > 0; coming = coming[1:] {
		for ; offset < first.Size && len(coming) < partsAtOnce; offset += partBytes {
			next := make(chan answer, 1)
			go func(offset, wanted uint64) {
				part, err := s.readPart(ctx, path, offset, wanted)
				next <- answer{part, wanted, err}
			}(offset, min(partBytes, first.Size-offset))
			coming = append(coming, next)
		}
		part := <-coming[0]
		if part.err == nil && part.Identity != first.Identity {
			part.err = &Error{Kind: ErrConflict, Message: path + " was replaced while it was being read"}
		}
		if part.err == nil {
			_, part.err = to.Write(part.Content)
		}
		if part.err != nil || uint64(len(part.Content)) < part.wanted {
			return first.Executable, part.err
		}
	}
	return first.Executable, nil
}

func (s Service) readPart(ctx context.Context, path string, offset, bytes uint64) (*apiv1.File, error) {
	if err := s.client.settle(ctx, s.ID); err != nil {
		return nil, err
	}
	req := &apiv1.ReadFileRequest{Id: s.ID, Service: s.Name, User: s.User, Path: path, Offset: offset, MaxBytes: uint32(bytes)}
	return call(ctx, s.client, bulk(apiv1.SwarmboxClient.ReadFile), req, manner{wait: timeToSend(partsAtOnce * int(bytes))})
}
