package runtime

import (
	"context"
	"os"
)

// A Restorer is a Runtime that heeds WithTemplate.
type Restorer interface {
	// CanRestore is false if its sandboxes have no /proc.
	CanRestore() bool
	// RootDirs has the host's directory for each path of a root that shows one.
	RootDirs(root string) map[string]string
}

type templateKey struct{}

// WithTemplate has Start leave a sealed file open in the sandbox's program, and name it in LD_AUDIT, as the last variable.
// The file must stay open until Start has returned. See package warm.
func WithTemplate(ctx context.Context, file *os.File) context.Context {
	return context.WithValue(ctx, templateKey{}, file)
}

// TemplateOf returns nil for a start that has none.
func TemplateOf(ctx context.Context) *os.File {
	file, _ := ctx.Value(templateKey{}).(*os.File)
	return file
}
