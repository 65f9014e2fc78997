package main

import (
	"os"

	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest/local"
	"github.com/swarmbox/swarmbox/internal/lab/payload"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// mountImage gives a runtime an image with what newRoot has.
func (b *bench) mountImage(r runtime.Runtime) (_ *nodev1.Image, unmount func(), _ error) {
	program, err := os.ReadFile(b.dir + payload.Path)
	if err != nil {
		return nil, nil, err
	}
	layer := imagetest.Layer(imagetest.File(payload.Path, 0o755, string(program)), imagetest.File(payload.AliveFile, 0o644, ""),
		imagetest.File("etc/passwd", 0o644, "root:x:0:0::/root:/bin/sh\n"), imagetest.File("etc/group", 0o644, "root:x:0:\n"))
	return local.Mount(b.dir, layer, r.MountImage)
}
