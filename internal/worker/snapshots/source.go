package snapshots

import (
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A Source is a sandbox of which snapshots can be taken. One with no image has a nil Source.
type Source struct {
	parent   *nodev1.Image
	fork     *sandbox.Spec // what its forks inherit
	atExit   bool
	exitKeep time.Duration

	started chan struct{}
	process runtime.Process // once started is closed

	// Guarded by the table's mu.
	snapshots map[string]*snapshot // by name
	promised  *snapshot            // by its result
}

// NewSource takes a spec to which its image has not been applied.
func NewSource(spec *sandbox.Spec, parent *nodev1.Image) *Source {
	s := &Source{parent: parent, atExit: spec.SnapshotAtExit, exitKeep: sandbox.Seconds(spec.SnapshotKeepS), started: make(chan struct{})}
	fork := &sandbox.Spec{}
	shallow := fork.ProtoReflect()
	spec.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		shallow.Set(field, value)
		return true
	})
	fork.Command, fork.Stdin, fork.Files, fork.Preload, fork.Idle = nil, nil, nil, nil, true
	fork.Key, fork.Tag, fork.Date, fork.FirstAttempt = "", nil, nil, false
	fork.RegistryAuth, fork.PinnedImage, fork.SnapshotAtExit, fork.SnapshotKeepS = nil, nil, false, 0
	s.fork, parent.Tenant = fork, sandbox.TenantOf(spec.Run)
	return s
}

// Started takes nil if the sandbox will never have a process.
func (s *Source) Started(process runtime.Process) {
	if s != nil {
		s.process = process
		close(s.started)
	}
}
