package simulated

import "github.com/swarmbox/swarmbox/internal/images/server"

// A simulated worker fetches and keeps images as a real one does, and never looks inside them.

// Isolations are none, so that nothing which must have a kernel of its own is only imitated.
func (simulator) Isolations() []string { return nil }

func (simulator) CheckImages() error { return nil }

func (simulator) MountImage(*server.Source) (*server.Mount, error) {
	return &server.Mount{Unmount: func() {}, Failure: func() error { return nil }}, nil
}
