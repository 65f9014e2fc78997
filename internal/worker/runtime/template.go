package runtime

import (
	"context"
	"os"
)

// A Restorer is a Runtime that heeds WithLibrary.
type Restorer interface {
	// CanRestore is false if its sandboxes have no /proc.
	CanRestore() bool
	// RootDirs has the host's directory for each path of a root that shows one.
	RootDirs(root string) map[string]string
}

// A Library is a file that a program's dynamic linker is to load. See package warm.
type Library struct {
	File *os.File
	// IsTemplate has it named in LD_AUDIT, and not in LD_PRELOAD.
	IsTemplate bool
	// HoldMemory is for any other, which is an importer. It is told what the imports have taken, and returns how much to raise the limit by.
	HoldMemory func(takenMiB int64) (grantedMiB int64)
}

type libraryKey struct{}

// WithLibrary has Start leave a file open in the sandbox's program, and name it in the last variable.
// The file must stay open until Start has returned.
func WithLibrary(ctx context.Context, library Library) context.Context {
	return context.WithValue(ctx, libraryKey{}, library)
}

// LibraryOf has no file for a start that has none.
func LibraryOf(ctx context.Context) Library {
	library, _ := ctx.Value(libraryKey{}).(Library)
	return library
}
