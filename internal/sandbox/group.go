package sandbox

import (
	"cmp"
	"maps"
	"slices"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Limits on a group.
const (
	MaxServices = 16
	MaxVolumes  = 64
	// MaxServiceItems bounds each of a service's lists: its mounts, networks, aliases and dependencies.
	MaxServiceItems = 64
	// MaxServiceLogBytes is how much of its output a service keeps, unless it is the main one.
	MaxServiceLogBytes = 64 << 10
)

// ErrGroupSnapshot refuses every way of asking for one.
var ErrGroupSnapshot = BadRequest("snapshots of a group of services are not served")

// ServiceSpec returns the ordinary sandbox that runs one service of a group. It shares the group's bytes. Until its image is
// known its command is only the service's own words: see ServiceCommand.
func ServiceSpec(spec *Spec, index int) *Spec {
	s := spec.Group.Services[index]
	member := &Spec{
		Run: spec.Run, Key: spec.Key, Priority: spec.Priority, WholeImage: spec.WholeImage, Isolation: spec.Isolation, RequiredIsolation: spec.RequiredIsolation,
		Image: s.Image, RegistryAuth: s.RegistryAuth, AfterPull: s.AfterPull, PinnedImage: s.PinnedImage,
		Command: ServiceCommand(s, nil), Idle: s.Idle, Env: s.Env, User: s.User,
		CpuMillis: s.CpuMillis, CpuRequestMillis: s.CpuRequestMillis, MemoryMib: s.MemoryMib, MemoryRequestMib: s.MemoryRequestMib,
		DiskMib: s.DiskMib, DiskRequestMib: s.DiskRequestMib, MaxProcesses: s.MaxProcesses,
		TimeoutS: MaxTimeout.Seconds(), MaxResultBytes: MaxServiceLogBytes,
	}
	if !s.Internal && s.NetworkOf == "" {
		member.AllowNetwork = spec.AllowNetwork
	}
	if index > 0 {
		return member
	}
	member.TimeoutS, member.CpuTimeS, member.MaxResultBytes, member.OutputIsVerdict = spec.TimeoutS, spec.CpuTimeS, spec.MaxResultBytes, spec.OutputIsVerdict
	member.Stdin, member.Files, member.OutputFiles = spec.Stdin, spec.Files, spec.OutputFiles
	if len(spec.Command) > 0 {
		member.Command, member.Idle = spec.Command, false
	}
	member.Env = map[string]string{}
	maps.Copy(member.Env, s.Env)
	maps.Copy(member.Env, spec.Env)
	return member
}

// ServiceCommand returns what a service runs in an image, by Docker's rules.
func ServiceCommand(s *apiv1.Service, image *apiv1.ImageConfig) []string {
	switch {
	case s.Idle:
		return nil
	case slices.Equal(s.Entrypoint, []string{""}):
		return s.Command
	case len(s.Entrypoint) > 0:
		return slices.Concat(s.Entrypoint, s.Command)
	case len(s.Command) > 0:
		return slices.Concat(Entrypoint(image), s.Command)
	}
	return image.GetCommand()
}

// VolumesSpec stands for the disk of a group's volumes, where room is reserved. It is nil if there are none.
func VolumesSpec(spec *Spec) *Spec {
	if len(spec.Group.GetVolumes()) == 0 {
		return nil
	}
	return &Spec{Run: spec.Run, DiskMib: spec.Group.VolumesMib}
}

// TotalDiskRequestMiB returns the disk that is reserved for a sandbox that has an image, or for a group.
func TotalDiskRequestMiB(spec *Spec) uint32 {
	if spec.Group == nil {
		return DiskRequestMiB(spec)
	}
	total := spec.Group.VolumesMib
	for _, s := range spec.Group.Services {
		total += s.DiskRequestMib
	}
	return total
}

func groupShape(group *apiv1.Group) (shape Resources) {
	for _, s := range group.Services {
		shape = shape.Plus(Resources{1, int64(s.CpuRequestMillis), int64(s.MemoryRequestMib)})
	}
	return shape
}

func groupNeed(spec *Spec) Need {
	n := Need{Shape: Shape(spec), Image: spec.Image, Features: Images | Network | Groups, DiskMiB: min(TotalDiskRequestMiB(spec), MaxDiskMiB)}
	for _, s := range spec.Group.Services {
		n.MemoryLimitMiB = max(n.MemoryLimitMiB, int64(s.MemoryMib))
	}
	return n
}

// ForgetCredentials takes them out of a spec, since no worker may see them.
func ForgetCredentials(spec *Spec) {
	spec.RegistryAuth = nil
	for _, s := range spec.Group.GetServices() {
		s.RegistryAuth = nil
	}
}

// StartOrder lists a group's services so that each follows those that it depends on. It leaves out those in a circle.
func StartOrder(group *apiv1.Group) (order []int) {
	listed := map[string]bool{}
	for range group.Services {
		for i, s := range group.Services {
			if !listed[s.Name] && !slices.ContainsFunc(s.DependsOn, func(d *apiv1.Dependency) bool { return !listed[d.Service] }) {
				order, listed[s.Name] = append(order, i), true
			}
		}
	}
	return order
}

// ServiceIndex returns the service that a call names, which is the main one if it names none. It is -1 if there is no such.
func ServiceIndex(services []*apiv1.Service, name string) int {
	return slices.IndexFunc(services, func(s *apiv1.Service) bool { return s.Name == cmp.Or(name, s.Name) })
}
