package main

import (
	"bytes"
	"context"
	"os"

	"github.com/swarmbox/swarmbox/internal/images/convert"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/lab/payload"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// mountImage gives a runtime an image with what newRoot has.
func (b *bench) mountImage(r runtime.Runtime) (_ *nodev1.Image, unmount func(), _ error) {
	program, err := os.ReadFile(b.dir + payload.Path)
	if err != nil {
		return nil, nil, err
	}
	var files [2]*os.File
	for i := range files {
		files[i], err = os.CreateTemp(b.dir, "image-")
		if err != nil {
			return nil, nil, err
		}
		defer files[i].Close()
	}
	spool, file := files[0], files[1]
	tree := convert.New(spool, 1<<30)
	layer := imagetest.Layer(imagetest.File(payload.Path, 0o755, string(program)), imagetest.File(payload.AliveFile, 0o644, ""),
		imagetest.File("etc/passwd", 0o644, "root:x:0:0::/root:/bin/sh\n"), imagetest.File("etc/group", 0o644, "root:x:0:\n"))
	if err := tree.Apply(context.Background(), bytes.NewReader(layer)); err != nil {
		return nil, nil, err
	}
	if err := tree.Finish("/"); err != nil {
		return nil, nil, err
	}
	pack, err := tree.Pack()
	if err != nil {
		return nil, nil, err
	}
	if _, err := pack.WriteTo(file); err != nil {
		return nil, nil, err
	}
	image := &nodev1.Image{Config: &apiv1.ImageConfig{WorkingDir: "/"}, File: &nodev1.ImageFile{Sha256: pack.Sum[:]}}
	unmount, _, err = r.MountImage(image.File, file)
	return image, unmount, err
}
