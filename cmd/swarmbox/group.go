package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/swarmbox/swarmbox/client"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func init() { root.AddCommand(stopCommand()) }

// composeParser returns the program that is beside this one, or else its name, for a search of PATH.
func composeParser() string {
	const name = "swarmbox-compose"
	self, _ := os.Executable()
	if beside, err := exec.LookPath(filepath.Join(filepath.Dir(self), name)); err == nil {
		return beside
	}
	return name
}

// loadGroup builds or pulls its images.
func (r *runFlags) loadGroup(ctx context.Context, s session) (*apiv1.Group, error) {
	parser := exec.CommandContext(ctx, composeParser(), append([]string{"--main", r.mainService, "--"}, r.composeFiles...)...)
	parser.Stderr = s.show.Err
	text, err := parser.Output()
	if err != nil {
		return nil, fmt.Errorf("read the Compose files: %w", err)
	}
	project := &client.Project{}
	if err := json.Unmarshal(text, project); err != nil {
		return nil, err
	}
	if err := s.BuildProject(ctx, project, nil, s.show.Err); err != nil {
		return nil, err
	}
	for _, service := range project.Group.Services {
		if _, built := project.Builds[service.Name]; !built {
			_, _ = s.PrepareImage(ctx, service.Image, nil) // as for --image
		}
	}
	project.Group.VolumesMib = r.request.DiskMib
	return project.Group, nil
}

func stopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "stop ID SERVICE",
		Short:   "Kill one service of a group, and print its output",
		Example: "  swarmbox stop $id db",
		Args:    cobra.ExactArgs(2),
	}
	return withSession(withJSON(cmd), func(ctx context.Context, s session, args []string) error {
		status, err := s.Service(args[0], args[1]).Stop(ctx)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		s.show.Stopped(status)
		return nil
	})
}
