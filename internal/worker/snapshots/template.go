package snapshots

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// maxTemplateConfigBytes bounds what goes with every create in a template.
const maxTemplateConfigBytes = 64 << 10

// templateConfig is the config of the sandbox's image, with the sandbox's own variables and size.
func (s *Source) templateConfig() *apiv1.ImageConfig {
	config := cmp.Or(s.parent.Config.CloneVT(), &apiv1.ImageConfig{})
	proto.Merge(config, &apiv1.ImageConfig{
		Env:    s.fork.Env,
		Labels: map[string]string{sandbox.CPULabel: fmt.Sprint(s.fork.CpuMillis), sandbox.MemoryLabel: fmt.Sprint(s.fork.MemoryMib)},
	})
	return config
}
