package client

import (
	"context"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// progressEvery is how often PrepareImage hears how far an image has got.
const progressEvery = 500 * time.Millisecond

// PrepareImage returns once sandboxes can be created in an image. A create waits for its image by itself,
// so this is for getting ahead, or for seeing a tag that has just been pushed. auth may be nil.
func (c *Client) PrepareImage(ctx context.Context, name string, auth *apiv1.RegistryAuth) (*apiv1.Image, error) {
	for began := time.Now(); ; {
		req := &apiv1.PrepareImageRequest{Image: name, RegistryAuth: auth, WaitS: progressEvery.Seconds(), WaitedS: new(time.Since(began).Seconds())}
		image, err := call(ctx, c, (*scheduler).PrepareImage, req, manner{wait: progressEvery})
		if err != nil || image.Ready {
			return image, err
		}
		c.showImage(image)
	}
}

func (c *Client) showImage(image *apiv1.Image) {
	if image != nil && c.config.ImageProgress != nil {
		c.config.ImageProgress(image)
	}
}
