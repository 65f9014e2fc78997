package simulated

import (
	"os"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A simulated worker fetches and keeps images as a real one does, and never looks inside them.

func (simulator) CheckImages() error { return nil }

func (simulator) MountImage(*nodev1.ImageFile, *os.File) (unmount func(), failure func() error, err error) {
	return func() {}, func() error { return nil }, nil
}
