package names

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Pinner returns what does the work of Pin for an image that no registry names.
func Pinner(image *nodev1.Image) func(*sandbox.Spec) *apiv1.Error { return answerWith(image).pin }

func answerWith(image *nodev1.Image) answer {
	pinned, _ := image.MarshalVT() // it has been decoded
	return answer{status: &apiv1.Image{Ready: true, Digest: image.Digest, Config: image.Config}, image: image, pinned: pinned}
}

// Find is one turn of Prepare, for a caller that first asked at began. The image is nil until it is ready.
func (c *Cache) Find(ctx context.Context, name string, auth *apiv1.RegistryAuth, began time.Time) (*nodev1.Image, *apiv1.Image, error) {
	a := c.recheck(ctx, name, auth, began)
	switch {
	case a.err != nil:
		return nil, nil, a.err
	case !a.status.Ready:
		return nil, a.statusOf(name), nil
	}
	return a.image, a.status, nil
}
