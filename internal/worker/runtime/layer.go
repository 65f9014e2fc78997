package runtime

import (
	"context"
	"os"
)

// Forkable is a Process whose forks can share its mounted image, and what it has changed in that.
type Forkable interface{ Sharer() Sharer }

// A Sharer makes layers of one sandbox's changes.
type Sharer interface {
	// ReadFilesAndEnd is ReadFiles, after which the sandbox is killed before it can run again. If that fails, it runs on.
	ReadFilesAndEnd(ctx context.Context, read FilesReader) error
	// LayerRoom is how many files, and bytes with their holes, the layers above its image may have. It is none if its kernel is too old.
	LayerRoom() (files, bytes int64)
	// NewLayer takes an empty file, in which a convert.Delta is then written. With hasStubs, each regular file of that only leads to its
	// path below StubsDir. That is for a reader of ReadFilesAndEnd, and keeps the sandbox's scratch disk until the layer is closed.
	NewLayer(delta *os.File, hasStubs bool) (Layer, error)
}

// StubsDir is where a scratch disk has its overlay's upper directory.
const StubsDir = "/layers/upper"

// A Layer is what a sandbox has changed, as a filesystem that its forks share.
type Layer interface {
	// Mount is called once the delta is whole, and before any other method but Close.
	Mount() error
	// Settle returns the room that the scratch disk of a layer with stubs has reserved and not used. It waits until that disk's sandbox is gone.
	Settle(context.Context)
	// Failure is why a read of the layer may have given wrong bytes, or nil.
	Failure() error
	// Close is called after any Settle, once no sandbox has the layer.
	Close()
}

// A Stack is a sandbox's root, in place of its spec's image.
type Stack struct {
	// ImageSHA256 names an image that is mounted.
	ImageSHA256 []byte
	// Layers lie above that, the highest first.
	Layers []Layer
}

// MaxLayers bounds those of a Stack.
const MaxLayers = 4

type stackKey struct{}

// WithStack is for Start.
func WithStack(ctx context.Context, stack Stack) context.Context {
	return context.WithValue(ctx, stackKey{}, stack)
}

// StackOf has no layers for a start that has none.
func StackOf(ctx context.Context) Stack {
	stack, _ := ctx.Value(stackKey{}).(Stack)
	return stack
}
