// Package local gives a runtime an image with no cluster around it.
package local

import (
	"bytes"
	"context"
	"os"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/convert"
	"github.com/swarmbox/swarmbox/internal/images/server"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Mount converts one layer in a directory, and gives it to a runtime's MountImage.
func Mount(dir string, archive []byte, mount func(*server.Source) (*server.Mount, error)) (_ *nodev1.Image, unmount func(), err error) {
	var files [2]*os.File
	for i := range files {
		if files[i], err = os.CreateTemp(dir, "image-"); err != nil {
			return nil, nil, err
		}
		defer files[i].Close()
	}
	writer := convert.NewLayerWriter(files[0], 1<<30)
	if err := writer.AddArchive(context.Background(), bytes.NewReader(archive)); err != nil {
		return nil, nil, err
	}
	layer, err := writer.Close()
	if err != nil {
		return nil, nil, err
	}
	file := images.FileOf(&nodev1.ImageManifest{Layers: []*nodev1.ImageLayer{layer}})
	mounted, err := mount(&server.Source{
		Image: file, Layers: files[:1], Tables: files[1],
		Fetch: func(int, []uint32) error { return images.ErrDamaged }, NoteReads: func(int, []uint32) {},
	})
	if err != nil {
		return nil, nil, err
	}
	return &nodev1.Image{Config: &apiv1.ImageConfig{WorkingDir: "/"}, File: file}, mounted.Unmount, nil
}
