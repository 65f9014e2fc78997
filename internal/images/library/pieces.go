package library

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/images/edit"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// The pieces of builds' contexts wait in the store, so that any collector can use them. To a sweep they are litter.
const piecePrefix = "piece-"

func pieceObject(tenant, name string) string {
	return fmt.Sprintf("%s%x", piecePrefix, sha256.Sum256(fmt.Appendf(nil, "%q %q", tenant, name)))
}

// StorePiece cannot check a piece. The step that reads it checks each file.
func (l *Library) StorePiece(ctx context.Context, req *nodev1.StorePieceRequest) error {
	if len(req.Data) == 0 || len(req.Data) > edit.MaxPieceBytes {
		return sandbox.BadRequest("a piece must have from 1 to %d bytes", edit.MaxPieceBytes)
	}
	object := pieceObject(req.Tenant, req.Name)
	unlock, err := l.shelf.writing.lock(ctx, object)
	if err != nil {
		return err
	}
	defer unlock()
	has, err := l.shelf.hasBytes(ctx, object, int64(len(req.Data)))
	if err == nil && !has {
		err = l.shelf.put(ctx, object, req.Data)
	}
	return unavailable(err)
}

func (s *shelf) hasBytes(ctx context.Context, object string, size int64) (bool, error) {
	_, err := s.get(ctx, object, size-1, make([]byte, 1))
	if err == errDamaged {
		return false, nil
	}
	return err == nil, err
}

func piecesOf(req *nodev1.BuildStepRequest) (pieces []*apiv1.BuildPiece) {
	for _, e := range req.Edits {
		pieces = append(pieces, edit.Pieces(e)...)
	}
	return pieces
}

func (s *shelf) missingPieces(ctx context.Context, req *nodev1.BuildStepRequest) ([]*apiv1.BuildPiece, error) {
	pieces := piecesOf(req)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(rangesAtOnce)
	for i, piece := range pieces {
		group.Go(func() error {
			has, err := s.hasBytes(ctx, pieceObject(req.Tenant, piece.Name), edit.SizeOf(piece))
			if has {
				pieces[i] = nil
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(pieces, func(piece *apiv1.BuildPiece) bool { return piece == nil }), err
}

func (s *shelf) removePieces(ctx context.Context, req *nodev1.BuildStepRequest) error {
	var objects []string
	for _, piece := range piecesOf(req) {
		objects = append(objects, pieceObject(req.Tenant, piece.Name))
	}
	return each(ctx, objects, s.remove)
}

// A pieceReader reads pieces end to end.
type pieceReader struct {
	ctx     context.Context
	shelf   *shelf
	tenant  string
	left    []*apiv1.BuildPiece
	buffer  []byte
	current bytes.Reader
}

func (r *pieceReader) Read(into []byte) (int, error) {
	if r.current.Len() == 0 {
		if len(r.left) == 0 {
			return 0, io.EOF
		}
		size := int(edit.SizeOf(r.left[0]))
		r.buffer = slices.Grow(r.buffer[:0], size)[:size]
		if _, err := r.shelf.get(r.ctx, pieceObject(r.tenant, r.left[0].Name), 0, r.buffer); err != nil {
			return 0, unavailable(err)
		}
		r.left = r.left[1:]
		r.current.Reset(r.buffer)
	}
	return r.current.Read(into)
}
