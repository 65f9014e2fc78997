// Package group runs several services as one sandbox. Each service is an ordinary sandbox of the runtime, and they share a
// runtime.Site. To the rest of the worker a group is one runtime.Process, with one result. See docs/groups.md.
//
// plan.go turns a create into specs, start.go brings them up in order, health.go checks them, and volumes.go fills what they share.
// group.go has the group's life, clock.go its timeout and pauses, calls.go the calls on it, and outcome.go its verdicts.
package group

import (
	"cmp"
	"slices"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A Plan is a group's create, as the sandboxes that are to be started.
type Plan struct {
	// Specs and Images are in the order of the services. An image is nil if no scheduler has pinned it.
	Specs  []*sandbox.Spec
	Images []*nodev1.Image

	create *sandbox.Spec
	layout *runtime.Layout
}

// Check fails if a spec has a group that no scheduler has checked. One that is too old passes the field on unread.
func Check(create *sandbox.Spec) error {
	if create.Group == nil {
		return nil
	} else if create.Image == "" {
		return sandbox.BadRequest("the scheduler is too old for groups of services")
	}
	return sandbox.Normalize(create.CloneVT())
}

// NewPlan takes a spec that has a group, and has passed Check.
func NewPlan(create *sandbox.Spec) *Plan {
	p := &Plan{create: create, layout: layoutOf(create)}
	for i, s := range create.Group.Services {
		spec := sandbox.ServiceSpec(create, i)
		image := sandbox.PinnedImage(spec)
		p.Specs, p.Images = append(p.Specs, spec), append(p.Images, image)
		if image.GetConfig() == nil {
			continue
		}
		if i > 0 || len(create.Command) == 0 {
			spec.Command = sandbox.ServiceCommand(s, image.Config)
		}
		if s.WorkingDir != "" {
			image.Config.WorkingDir = s.WorkingDir
			spec.PinnedImage, _ = image.MarshalVT() // it cannot fail
		}
		sandbox.ApplyImage(spec, image.Config)
		spec.Env["HOSTNAME"] = cmp.Or(s.Env["HOSTNAME"], s.Hostname)
	}
	return p
}

func layoutOf(create *sandbox.Spec) *runtime.Layout {
	layout, services := &runtime.Layout{Run: create.Run, Volumes: sandbox.VolumesSpec(create)}, create.Group.Services
	networked := slices.DeleteFunc(slices.Clone(services), func(s *apiv1.Service) bool { return s.NetworkOf != "" })
	interfaceOf := func(s *apiv1.Service) int { return sandbox.ServiceIndex(networked, cmp.Or(s.NetworkOf, s.Name)) }
	layout.Interfaces = len(networked)
	for _, s := range services {
		m := runtime.Member{
			Hostname: s.Hostname, Names: append([]string{s.Name, s.Hostname}, s.Aliases...), WorkingDir: s.WorkingDir,
			Interface: interfaceOf(s), SharesInterface: s.NetworkOf != "", OpenStdin: s.OpenStdin,
		}
		m.Mounts = slices.SortedFunc(slices.Values(s.Mounts), func(a, b *apiv1.Mount) int { return cmp.Compare(a.Path, b.Path) }) // outer ones first
		isOwn := func(network string) bool { return slices.Contains(networked[m.Interface].Networks, network) }
		for peer, other := range services {
			if slices.ContainsFunc(networked[interfaceOf(other)].Networks, isOwn) {
				m.Peers = append(m.Peers, peer)
			}
		}
		layout.Members = append(layout.Members, m)
	}
	return layout
}

// Disks are the specs for which the runtime's ReserveDisk is to be called.
func (p *Plan) Disks() []*sandbox.Spec {
	if p.layout.Volumes == nil {
		return p.Specs
	}
	return append(slices.Clone(p.Specs), p.layout.Volumes)
}

// Needs is a runtime's Needs, for groups too.
func Needs(r runtime.Runtime) func(*sandbox.Spec) admission.Supplies {
	grouper, ok := r.(runtime.Grouper)
	if !ok {
		return r.Needs
	}
	return func(spec *sandbox.Spec) admission.Supplies {
		if spec.Group == nil {
			return r.Needs(spec)
		}
		needs := grouper.SiteNeeds(layoutOf(spec))
		needs.DiskMiB += int64(spec.Group.VolumesMib)
		for i := range spec.Group.Services {
			needs = needs.Plus(r.Needs(sandbox.ServiceSpec(spec, i)))
		}
		return needs
	}
}
