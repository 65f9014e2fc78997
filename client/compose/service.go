package compose

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/swarmbox/swarmbox/client"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// serviceOf leaves out its mounts.
func serviceOf(parsed *types.Project, from types.ServiceConfig) (s *apiv1.Service, err error) {
	s = &apiv1.Service{
		Name: from.Name, Image: from.Image, Entrypoint: from.Entrypoint, Command: from.Command, Env: from.Environment.ToMapping(),
		User: from.User, Hostname: from.Hostname, OpenStdin: from.StdinOpen || from.Tty,
	}
	for name, value := range s.Env {
		if !utf8.ValidString(value) {
			return nil, fmt.Errorf("the variable %s is not UTF-8, and may be Windows-1252: save its file as UTF-8", name)
		}
	}
	// An empty command is none to Docker's engine, which then runs the image's.
	if from.Entrypoint != nil && len(from.Entrypoint) == 0 {
		s.Entrypoint = []string{""}
	}
	if from.WorkingDir != "" {
		s.WorkingDir = path.Clean(from.WorkingDir)
	}
	if from.Build != nil && !filepath.IsAbs(from.Build.Context) {
		return nil, errors.New("build.context must be a directory, and no URL")
	}
	setLimits(s, from)
	for _, name := range slices.Sorted(maps.Keys(from.DependsOn)) {
		if _, exists := parsed.Services[name]; exists && !from.DependsOn[name].Required {
			return nil, fmt.Errorf("depends_on.%s.required: false is not served, unless that service is left out", name)
		} else if exists {
			s.DependsOn = append(s.DependsOn, &apiv1.Dependency{Service: name, Condition: conditions[from.DependsOn[name].Condition]})
		}
	}
	if s.HealthCheck, err = healthCheckOf(from.HealthCheck); err != nil {
		return nil, err
	}
	return s, setNetworks(s, parsed, from)
}

var conditions = map[string]apiv1.Dependency_Condition{
	types.ServiceConditionHealthy: apiv1.Dependency_healthy, types.ServiceConditionCompletedSuccessfully: apiv1.Dependency_succeeded,
}

func setLimits(s *apiv1.Service, from types.ServiceConfig) {
	resources := cmp.Or(from.Deploy, &types.DeployConfig{}).Resources
	limits, requests := cmp.Or(resources.Limits, &types.Resource{}), cmp.Or(resources.Reservations, &types.Resource{})
	s.CpuMillis, s.CpuRequestMillis = whole(1000*float64(cmp.Or(float32(limits.NanoCPUs), from.CPUS))), whole(1000*float64(requests.NanoCPUs))
	s.MemoryMib, s.MemoryRequestMib = mib(cmp.Or(limits.MemoryBytes, from.MemLimit)), mib(cmp.Or(requests.MemoryBytes, from.MemReservation))
	s.MaxProcesses = whole(float64(cmp.Or(limits.Pids, from.PidsLimit)))
}

func mib(bytes types.UnitBytes) uint32 { return whole(math.Ceil(float64(bytes) / (1 << 20))) }

// whole makes -1, which is Docker's word for no limit, the default.
func whole(amount float64) uint32 { return uint32(min(max(math.Round(amount), 0), math.MaxUint32)) }

func healthCheckOf(from *types.HealthCheckConfig) (*apiv1.HealthCheck, error) {
	switch {
	case from == nil || from.Disable || len(from.Test) > 0 && from.Test[0] == "NONE":
		return nil, nil
	case len(from.Test) < 2:
		return nil, errors.New("healthcheck needs a test, since an image's own HEALTHCHECK is not served")
	}
	seconds := func(d *types.Duration) float64 { return time.Duration(*cmp.Or(d, new(types.Duration))).Seconds() }
	check := &apiv1.HealthCheck{
		Command: from.Test[1:], Retries: whole(float64(*cmp.Or(from.Retries, new(uint64)))),
		IntervalS: seconds(from.Interval), TimeoutS: seconds(from.Timeout), StartPeriodS: seconds(from.StartPeriod), StartIntervalS: seconds(from.StartInterval),
	}
	if from.Test[0] == "CMD-SHELL" {
		check.Command = append([]string{"/bin/sh", "-c"}, check.Command...)
	}
	return check, nil
}

func setNetworks(s *apiv1.Service, parsed *types.Project, from types.ServiceConfig) error {
	switch other, shares := strings.CutPrefix(from.NetworkMode, types.ServicePrefix); {
	case shares:
		s.NetworkOf = other
		return nil
	case from.NetworkMode == "none" || from.NetworkMode == "bridge": // Docker's own bridge has no names
		s.Networks, s.Internal = []string{"_" + from.Name}, from.NetworkMode == "none"
		return nil
	case from.NetworkMode != "":
		return fmt.Errorf("network_mode: %q is not served", from.NetworkMode)
	}
	if s.Internal = true; from.ContainerName != "" {
		s.Aliases = []string{from.ContainerName}
	}
	for _, name := range slices.Sorted(maps.Keys(from.Networks)) {
		s.Networks, s.Internal = append(s.Networks, name), s.Internal && parsed.Networks[name].Internal
		s.Aliases = append(s.Aliases, cmp.Or(from.Networks[name], &types.ServiceNetworkConfig{}).Aliases...)
	}
	return nil
}

// buildOf returns nil if a service's image is to be pulled. It may name the image that another builds.
func buildOf(parsed *types.Project, from types.ServiceConfig) *client.ServiceBuild {
	build := from.Build
	for _, name := range parsed.ServiceNames() {
		if other := parsed.Services[name]; other.Image == from.Image {
			build = cmp.Or(build, other.Build)
		}
	}
	if build == nil {
		return nil
	}
	dockerfile := build.Dockerfile
	if !filepath.IsAbs(dockerfile) {
		dockerfile = filepath.Join(build.Context, cmp.Or(dockerfile, "Dockerfile"))
	}
	return &client.ServiceBuild{Context: build.Context, Dockerfile: dockerfile, Args: build.Args.ToMapping(), Target: build.Target}
}
