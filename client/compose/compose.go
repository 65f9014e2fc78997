// Package compose turns Compose files into a group of services. It reads whatever files they name, so it is only for clients.
// docs/groups.md lists the keys that are served. Any other is refused by name.
package compose

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/compose-spec/compose-go/v2/cli"
	"github.com/compose-spec/compose-go/v2/loader"
	"github.com/compose-spec/compose-go/v2/types"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/textfile"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Options say what to load.
type Options struct {
	// Files are laid over each other in order.
	Files []string
	// Dir is where relative paths start, and where .env is. Default: the first file's.
	Dir string
	// Main names the main service. Default: "main" or "default", or else the only one that no other depends on.
	Main string
	// Env has variables as NAME=VALUE, which take the place of this process's.
	Env []string
}

// Load needs no cluster. Pass the project to BuildProject, and then its group to Create.
func Load(ctx context.Context, o Options) (*client.Project, error) {
	parsed, err := parse(ctx, o)
	if err != nil {
		return nil, err
	}
	if err := checkServed(parsed); err != nil {
		return nil, err
	}
	if parsed, err = withEnvFiles(parsed); err != nil {
		return nil, err
	}
	main, err := mainOf(parsed, o.Main)
	if err != nil {
		return nil, err
	}
	p, volumes := &client.Project{Group: &apiv1.Group{}, Builds: map[string]client.ServiceBuild{}}, newVolumes(parsed)
	others := slices.DeleteFunc(parsed.ServiceNames(), func(name string) bool { return name == main })
	for _, name := range append([]string{main}, others...) {
		service, err := serviceOf(parsed, parsed.Services[name])
		if err == nil {
			service.Mounts, err = volumes.mountsOf(parsed.Services[name])
		}
		if err != nil {
			return nil, fmt.Errorf("service %s: %w", name, err)
		}
		if build := buildOf(parsed, parsed.Services[name]); build != nil {
			service.Image, p.Builds[name] = "", *build
		}
		p.Group.Services = append(p.Group.Services, service)
	}
	p.Group.Volumes = volumes.all
	return p, nil
}

func parse(ctx context.Context, o Options) (*types.Project, error) {
	if len(o.Files) == 0 {
		return nil, errors.New("no Compose file is named")
	}
	options, err := cli.NewProjectOptions(o.Files, cli.WithWorkingDirectory(o.Dir), cli.WithEnv(o.Env), cli.WithOsEnv, cli.WithEnvFiles())
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(checkFiles(o.Files...), checkEnvFiles(options.EnvFiles...)); err != nil {
		return nil, err
	}
	if err := cli.WithDotEnv(options); err != nil {
		return nil, err
	}
	for _, secret := range []string{"SWARMBOX_TOKEN", "SWARMBOX_REGISTRY_PASSWORD"} { // which a task's file could pass to its sandbox
		delete(options.Environment, secret)
	}
	details := types.ConfigDetails{Environment: options.Environment}
	if details.WorkingDir, err = options.GetWorkingDir(); err != nil {
		return nil, err
	}
	for _, name := range o.Files {
		content, err := textfile.Read(name)
		if err != nil {
			return nil, err
		}
		if err := textfile.CheckUTF8(content); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		file := types.ConfigFile{Filename: name, Content: append(content, '\n')}
		if err := checkReferences(ctx, file, details.WorkingDir, details.Environment, map[[2]string]bool{}); err != nil {
			return nil, err
		}
		details.ConfigFiles = append(details.ConfigFiles, file)
	}
	return loader.LoadWithContext(ctx, details, withProjectName, func(o *loader.Options) { o.SkipResolveEnvironment, o.SkipResolveLabels = true, true })
}

func withProjectName(o *loader.Options) { o.SetProjectName("swarmbox", false) }

// withEnvFiles adds each service's env_file to its environment.
func withEnvFiles(parsed *types.Project) (*types.Project, error) {
	for _, name := range parsed.ServiceNames() {
		for _, file := range parsed.Services[name].EnvFiles {
			if err := checkEnvFiles(file.Path); err != nil {
				return nil, fmt.Errorf("service %s: env_file: %w", name, err)
			}
		}
	}
	return parsed.WithServicesEnvironmentResolved(true)
}

func mainOf(parsed *types.Project, asked string) (string, error) {
	for _, name := range []string{cmp.Or(asked, "main"), cmp.Or(asked, "default")} {
		if _, exists := parsed.Services[name]; exists {
			return name, nil
		}
	}
	tops := maps.Clone(parsed.Services)
	for _, service := range parsed.Services {
		for name := range service.DependsOn {
			delete(tops, name)
		}
	}
	if asked == "" && len(tops) == 1 {
		return slices.Collect(maps.Keys(tops))[0], nil
	}
	return "", fmt.Errorf("name the main service, which must be one of %q", parsed.ServiceNames())
}
