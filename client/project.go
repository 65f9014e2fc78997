package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A Project is a group, some of whose images may have yet to be built. Package compose makes one.
type Project struct {
	Group *apiv1.Group
	// Builds are by service. Those have no image until BuildProject has been called.
	Builds map[string]ServiceBuild
}

// A ServiceBuild has absolute paths.
type ServiceBuild struct {
	Context    string            `json:"context"`
	Dockerfile string            `json:"dockerfile"`
	Args       map[string]string `json:"args"`
	Target     string            `json:"target"`
}

// BuildProject makes the images that a group lacks. options and progress are as for Build.
func (c *Client) BuildProject(ctx context.Context, p *Project, options *apiv1.BuildRequest, progress io.Writer) (err error) {
	for _, service := range p.Group.Services {
		if build, needed := p.Builds[service.Name]; needed {
			req := cmp.Or(options.CloneVT(), &apiv1.BuildRequest{})
			req.BuildArgs, req.Target = build.Args, build.Target
			if service.Image, err = c.Build(ctx, build.Context, build.Dockerfile, req, progress); err != nil {
				return fmt.Errorf("service %s: %w", service.Name, err)
			}
		}
	}
	return nil
}

type projectJSON struct {
	Group  json.RawMessage         `json:"group"`
	Builds map[string]ServiceBuild `json:"builds"`
}

// MarshalJSON writes the group as the HTTP API takes it.
func (p *Project) MarshalJSON() ([]byte, error) {
	group, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(p.Group)
	if err != nil {
		return nil, err
	}
	return json.Marshal(projectJSON{group, p.Builds})
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (p *Project) UnmarshalJSON(text []byte) error {
	var parts projectJSON
	if err := json.Unmarshal(text, &parts); err != nil {
		return err
	}
	p.Group, p.Builds = &apiv1.Group{}, parts.Builds
	return protojson.Unmarshal(parts.Group, p.Group)
}
