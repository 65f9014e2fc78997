package simulated

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

var errNoFiles = sandbox.BadRequest("a simulated sandbox has no filesystem")

func (*process) ReadFiles(context.Context, runtime.FilesReader) error { return errNoFiles }

func (*process) ReadLastFiles(context.Context, runtime.FilesReader) error { return errNoFiles }
func (*process) TrimLastFiles()                                           {}
