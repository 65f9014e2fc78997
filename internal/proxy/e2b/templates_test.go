package e2b

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

type oneTag struct {
	apiv1.UnimplementedSwarmboxServer
	isBuilt atomic.Bool
}

func (o *oneTag) PrepareImage(context.Context, *apiv1.PrepareImageRequest) (*apiv1.Image, error) {
	if !o.isBuilt.Load() {
		return nil, sandbox.NotFound("no such image has been built")
	}
	return &apiv1.Image{Ready: true, Config: &apiv1.ImageConfig{User: "user"}}, nil
}

func TestATemplateIsFoundAsSoonAsAnotherProxyHasBuiltIt(t *testing.T) {
	api := &oneTag{}
	s := over(t, api)
	s.templates = &templates{}
	for _, want := range []string{"python", sandbox.TaggedName("python")} {
		image, _, err := s.imageOf(t.Context(), "python")
		require.NoError(t, err)
		require.Equal(t, want, image)
		api.isBuilt.Store(true)
	}
}
