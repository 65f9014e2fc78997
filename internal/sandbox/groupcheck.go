package sandbox

import (
	"archive/tar"
	"bytes"
	"cmp"
	"io"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// groupFields are those of a create that a group serves. Any other is refused, so that a new field is never passed over.
var groupFields = strings.Fields(`group run key labels tag priority first_attempt date timeout_s idle allow_network whole_image max_result_bytes
	command env stdin files output_files cpu_time_s output_is_verdict image pinned_image
	user cpu_millis cpu_request_millis memory_mib memory_request_mib disk_mib disk_request_mib max_processes`)

func isServiceName(name string) bool {
	return len(name) <= 63 && isName(name) && !strings.ContainsAny(name, ":@+=") && !strings.ContainsAny(name[:1], "-.")
}

const serviceNameRule = "must be 1 to 63 letters, digits or any of - _ ., and not begin with - or ."

// normalizeGroup gives each service its defaults, and the create its main service's image, by which it is placed.
func normalizeGroup(spec *Spec) (err error) {
	group := spec.Group
	switch {
	case len(group.Services) == 0 || len(group.Services) > MaxServices || slices.Contains(group.Services, nil):
		return BadRequest("a group has from 1 to %d services", MaxServices)
	case IsolationOf(spec) != "":
		return BadRequest("the isolation %.64q is not served for a group of services", IsolationOf(spec))
	case spec.SnapshotAtExit:
		return ErrGroupSnapshot
	case spec.Image != "" && spec.Image != group.Services[0].Image:
		return BadRequest("a group's images are named in its services")
	}
	spec.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		if !slices.Contains(groupFields, string(field.Name())) {
			err = BadRequest("%s is not served in the create of a group", field.Name())
		}
		return err == nil
	})
	if err := cmp.Or(err, normalizeVolumes(group)); err != nil {
		return err
	}
	for i, s := range group.Services {
		if !isServiceName(s.Name) || ServiceIndex(group.Services, s.Name) != i {
			return BadRequest("service %.64q: its name %s, and must be its own", s.Name, serviceNameRule)
		}
		if err := normalizeService(spec, i); err != nil {
			return BadRequest("service %s: %s", s.Name, apiv1.ErrorOf(err).Message)
		}
	}
	if len(StartOrder(group)) < len(group.Services) {
		return BadRequest("the services' depends_on go round in a circle")
	}
	spec.Image = group.Services[0].Image
	return nil
}

func normalizeService(spec *Spec, index int) error {
	s := spec.Group.Services[index]
	s.PinnedImage, s.User, s.Hostname = nil, cmp.Or(s.User, spec.User), cmp.Or(s.Hostname, s.Name)
	s.CpuMillis, s.MemoryMib, s.DiskMib = cmp.Or(s.CpuMillis, spec.CpuMillis), cmp.Or(s.MemoryMib, spec.MemoryMib), cmp.Or(s.DiskMib, DiskMiB(spec))
	s.CpuRequestMillis = cmp.Or(s.CpuRequestMillis, min(spec.CpuRequestMillis, s.CpuMillis), s.CpuMillis)
	s.MemoryRequestMib = cmp.Or(s.MemoryRequestMib, min(spec.MemoryRequestMib, s.MemoryMib), s.MemoryMib)
	s.DiskRequestMib = cmp.Or(s.DiskRequestMib, min(spec.DiskRequestMib, s.DiskMib), s.DiskMib)
	s.MaxProcesses = cmp.Or(s.MaxProcesses, spec.MaxProcesses)
	if len(s.Networks) == 0 && s.NetworkOf == "" {
		s.Networks = []string{"default"}
	}
	switch {
	case s.Image == "":
		return BadRequest("it needs an image")
	case s.Idle && len(s.Entrypoint)+len(s.Command) > 0:
		return BadRequest("an idle service has no entrypoint and no command")
	case len(s.Entrypoint) > 0 && !namesProgram(ServiceCommand(s, nil)):
		return errNoProgram
	case max(len(s.Mounts), len(s.Networks), len(s.Aliases), len(s.DependsOn)) > MaxServiceItems:
		return BadRequest("it may have %d each of mounts, networks, aliases and depends_on", MaxServiceItems)
	case s.WorkingDir != "" && !isCleanPath(s.WorkingDir):
		return BadRequest("working_dir %s", cleanPathRule)
	}
	for _, name := range slices.Concat(s.Networks, s.Aliases, []string{s.Hostname}) {
		if !isServiceName(name) {
			return BadRequest("the network, alias or hostname %.64q %s", name, serviceNameRule)
		}
	}
	return cmp.Or(Normalize(ServiceSpec(spec, index)), checkDependencies(spec.Group, s), checkNetworkOf(spec.Group, s), checkMounts(spec.Group, s), normalizeHealthCheck(s.HealthCheck))
}

const cleanPathRule = "must be an absolute path of at most 1024 bytes, with no . or .. in it and no slash at its end"

func isCleanPath(name string) bool {
	return len(name) <= 1024 && isText(name) && path.IsAbs(name) && path.Clean(name) == name
}

func checkDependencies(group *apiv1.Group, s *apiv1.Service) error {
	for _, d := range s.DependsOn {
		switch on := ServiceIndex(group.Services, d.GetService()); {
		case d.GetService() == "" || on < 0:
			return BadRequest("it depends on %.64q, which is no service of its group", d.GetService())
		case apiv1.Dependency_Condition_name[int32(d.Condition)] == "":
			return BadRequest("a condition must be started, healthy or succeeded")
		case d.Condition == apiv1.Dependency_healthy && group.Services[on].HealthCheck == nil:
			return BadRequest("it waits for %s to be healthy, which has no health check", d.Service)
		case d.Condition == apiv1.Dependency_succeeded && group.Services[on].Idle:
			return BadRequest("it waits for %s to succeed, which is idle", d.Service)
		}
	}
	return nil
}

// checkNetworkOf sees to it that a namespace has its firewall before any service is in it.
func checkNetworkOf(group *apiv1.Group, s *apiv1.Service) error {
	switch owner := ServiceIndex(group.Services, s.NetworkOf); {
	case s.NetworkOf == "":
	case owner < 0 || group.Services[owner].NetworkOf != "" || !slices.ContainsFunc(s.DependsOn, func(d *apiv1.Dependency) bool { return d.GetService() == s.NetworkOf }):
		return BadRequest("network_of must name a service that it depends on, and that has a network of its own")
	case len(s.Networks) > 0 || s.Internal:
		return BadRequest("with network_of it has no networks, and is not internal")
	}
	return nil
}

func checkMounts(group *apiv1.Group, s *apiv1.Service) error {
	for i, m := range s.Mounts {
		at := slices.IndexFunc(group.Volumes, func(v *apiv1.Volume) bool { return v.Name == m.GetVolume() })
		switch {
		case at < 0:
			return BadRequest("it mounts %.64q, which is no volume of its group", m.GetVolume())
		case !isCleanPath(m.Path) || m.Path == "/":
			return BadRequest("the path of a mount, %.64q, %s", m.Path, cleanPathRule)
		case slices.ContainsFunc(s.Mounts[:i], func(other *apiv1.Mount) bool { return other.Path == m.Path }):
			return BadRequest("it has two mounts at %.64q", m.Path)
		case m.Subpath != "" && (len(group.Volumes[at].Archive) == 0 || !isCleanPath("/"+m.Subpath)):
			return BadRequest("the subpath %.64q must be a relative path in its volume's archive", m.Subpath)
		}
	}
	return nil
}

// normalizeHealthCheck gives it Docker's defaults.
func normalizeHealthCheck(check *apiv1.HealthCheck) error {
	if check == nil {
		return nil
	}
	check.IntervalS, check.TimeoutS, check.Retries = cmp.Or(check.IntervalS, 30), cmp.Or(check.TimeoutS, 30), cmp.Or(check.Retries, 3)
	check.StartIntervalS = cmp.Or(check.StartIntervalS, 5)
	switch {
	case !namesProgram(check.Command):
		return BadRequest("the command of its health check must name a program")
	case cmp.Or(CheckTimeout(check.IntervalS), CheckTimeout(check.TimeoutS), CheckTimeout(check.StartPeriodS), CheckTimeout(check.StartIntervalS)) != nil:
		return BadRequest("the times of its health check must be between 0 and %.0f s", MaxTimeout.Seconds())
	}
	return CheckCommand(check.Command, nil)
}

func normalizeVolumes(group *apiv1.Group) error {
	switch {
	case len(group.Volumes) == 0:
		group.VolumesMib = 0
		return nil
	case len(group.Volumes) > MaxVolumes:
		return BadRequest("a group may have %d volumes", MaxVolumes)
	}
	if group.VolumesMib = cmp.Or(group.VolumesMib, DefaultDiskMiB); group.VolumesMib < MinDiskMiB || group.VolumesMib > MaxDiskMiB {
		return BadRequest("volumes_mib must be from %d to %d", MinDiskMiB, MaxDiskMiB)
	}
	for i, v := range group.Volumes {
		if !isServiceName(v.GetName()) || slices.ContainsFunc(group.Volumes[:i], func(other *apiv1.Volume) bool { return other.Name == v.Name }) {
			return BadRequest("volume %.64q: its name %s, and must be its own", v.GetName(), serviceNameRule)
		}
		if err := checkArchive(v.Archive); err != nil {
			return BadRequest("the archive of volume %s: %.300v", v.Name, err)
		}
	}
	return nil
}

// checkArchive also keeps what an archive unpacks to within its own size.
func checkArchive(archive []byte) error {
	const maxNames = 1 << 18 // in all its paths together, since each may be a directory to make
	left, names := int64(len(archive)), 0
	for entries := tar.NewReader(bytes.NewReader(archive)); ; {
		entry, err := entries.Next()
		switch {
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		case !filepath.IsLocal(entry.Name) || len(entry.Name) > 1024:
			return BadRequest("%.64q must be a relative path of at most 1024 bytes", entry.Name)
		case entry.Typeflag != tar.TypeDir && entry.Typeflag != tar.TypeReg && entry.Typeflag != tar.TypeSymlink || entry.Size > left:
			return BadRequest("%.64q must be a directory, a plain file or a symbolic link", entry.Name)
		}
		if left, names = left-entry.Size, names+1+strings.Count(entry.Name, "/"); names > maxNames {
			return BadRequest("its paths may have %d parts together", maxNames)
		}
	}
}
