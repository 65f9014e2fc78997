package edit

import (
	"context"
	"errors"
	"io"
)

// bytesPerUnit of a path or a header take about as long as one look at a file.
const bytesPerUnit = 32

// ErrTooMuchWork is for a Dockerfile or an archive that would keep a node busy for minutes.
var ErrTooMuchWork = errors.New("its patterns, paths or archives take too much work")

// An Effort bounds some work, and ends it with its context. It counts looks at files and not time, so a busy machine refuses nothing more.
type Effort struct {
	ctx  context.Context
	left int
}

// NewEffort allows so many units, each of which takes under a microsecond.
func NewEffort(ctx context.Context, units int) *Effort { return &Effort{ctx, units} }

// Spend fails for good once it has failed.
func (e *Effort) Spend(units int) error {
	if e.left -= units; e.left < 0 {
		return ErrTooMuchWork
	}
	return e.ctx.Err()
}

// A headerReader charges for what is read between an archive's files, since a layer's limit counts only their contents.
type headerReader struct {
	io.Reader
	effort *Effort
	inFile bool
}

func (r *headerReader) Read(into []byte) (int, error) {
	if !r.inFile {
		if err := r.effort.Spend(1); err != nil {
			return 0, err
		}
	}
	n, err := r.Reader.Read(into)
	if !r.inFile {
		r.effort.left -= n / bytesPerUnit
	}
	return n, err
}
