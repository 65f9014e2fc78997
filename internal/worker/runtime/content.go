package runtime

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
)

// ErrUnreadable matches the error of a Content's reader. It is the host's failure, and not the end of the data.
var ErrUnreadable = errors.New("the worker cannot read back a request's content")

// Content is a command's stdin or a file's content.
type Content interface {
	Size() int64
	SHA256() [sha256.Size]byte
	// Open is called while the request's call lasts. The reader stays usable until it is closed.
	Open() io.ReadCloser
}

type contentKey struct{}

// WithContent is for a request whose stdin or file has come apart from it. Exec and WriteFile then ignore that field.
func WithContent(ctx context.Context, content Content) context.Context {
	return context.WithValue(ctx, contentKey{}, content)
}

// ContentOf takes a request's context, and its own field.
func ContentOf(ctx context.Context, field []byte) Content {
	if content, ok := ctx.Value(contentKey{}).(Content); ok {
		return content
	}
	return inlineContent(field)
}

type inlineContent []byte

func (c inlineContent) Size() int64               { return int64(len(c)) }
func (c inlineContent) SHA256() [sha256.Size]byte { return sha256.Sum256(c) }
func (c inlineContent) Open() io.ReadCloser       { return io.NopCloser(bytes.NewReader(c)) }
