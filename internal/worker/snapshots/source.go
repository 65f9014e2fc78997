package snapshots

import (
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A Source is a sandbox of which snapshots can be taken. One with no image has a nil Source.
type Source struct {
	parent   *nodev1.Image
	share    *Share        // nil unless it runs in one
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
	fork.Key, fork.Tag, fork.Date, fork.FirstAttempt, fork.RequiredIsolation = "", nil, nil, false, ""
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

// RunsIn is called before the sandbox starts.
func (s *Source) RunsIn(share *Share) { s.share = share }

// Share is nil if the sandbox runs in none, or the source is nil.
func (s *Source) Share() *Share {
	if s == nil {
		return nil
	}
	return s.share
}

// mounted is the image at the bottom of the sandbox's root.
func (s *Source) mounted() *nodev1.Image {
	if s.share != nil {
		return s.share.base
	}
	return s.parent
}

// forkIn is the create of a fork.
func (s *Source) forkIn(snapshot string) *sandbox.Spec {
	fork := s.fork.CloneVT()
	fork.Image, fork.AllowNetwork = snapshot, s.process.Network().GetAllowNetwork() // a network that has been closed stays so
	return fork
}

// An origin is what a snapshot's image has from its sandbox, beside a layer.
type origin struct {
	parent *nodev1.Image
	share  *Share
	config *apiv1.ImageConfig // nil if it is its parent's
}

func (s *Source) originOf(taken *snapshot) origin {
	o := origin{parent: s.parent, share: s.share}
	if taken.AsTemplate {
		o.config = s.templateConfig()
	}
	return o
}

// parentImage has that packed, if it is only a draft.
func (o origin) parentImage() (*nodev1.Image, error) {
	if sandbox.IsDraft(o.parent) {
		return o.share.pack()
	}
	return o.parent, nil
}
