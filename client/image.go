package client

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// progressEvery is how often PrepareImage hears how far an image has got.
const progressEvery = 500 * time.Millisecond

// storeWait is how long a call may take that reads many records of the store.
const storeWait = 30 * time.Second

// PrepareImage returns once sandboxes can be created in an image. A create waits for its image by itself,
// so this is for getting ahead, or for seeing a tag that has just been pushed: this client's later creates get no earlier image. auth may be nil.
func (c *Client) PrepareImage(ctx context.Context, name string, auth *apiv1.RegistryAuth) (*apiv1.Image, error) {
	auth = c.authFor(name, auth)
	for began := time.Now(); ; {
		req := &apiv1.PrepareImageRequest{Image: name, RegistryAuth: auth, WaitS: progressEvery.Seconds(), WaitedS: new(time.Since(began).Seconds())}
		image, err := call(ctx, c, (*scheduler).PrepareImage, req, manner{wait: progressEvery})
		if pull := image.GetPull(); pull != nil {
			c.pulls.Store(name, pull.CloneVT())
		}
		if err != nil || image.Ready {
			return image, err
		}
		c.showImage(image)
	}
}

// withPull tells a create's scheduler of this client's last pull of its image, which may have gone to another.
func (c *Client) withPull(req *apiv1.CreateRequest) *apiv1.CreateRequest {
	if pull, ok := c.pulls.Load(req.GetImage()); ok && req.AfterPull == nil {
		req = req.CloneVT()
		req.AfterPull = pull.(*apiv1.Pull)
	}
	return req
}

// authFor returns the given credentials, or else the login for an image's registry.
func (c *Client) authFor(image string, given *apiv1.RegistryAuth) *apiv1.RegistryAuth {
	if given != nil || image == "" || c.config.RegistryLogin == nil {
		return given
	}
	if registry := sandbox.RegistryOf(image); registry != "" {
		return c.config.RegistryLogin(registry)
	}
	return nil
}

func (c *Client) withLogin(req *apiv1.CreateRequest) *apiv1.CreateRequest {
	if auth := c.authFor(req.GetImage(), req.GetRegistryAuth()); auth != req.GetRegistryAuth() {
		req = req.CloneVT()
		req.RegistryAuth = auth
	}
	return req
}

// ListImages returns the names that have been pulled or built, in order. A pull of a tag also adds its repository with its digest.
func (c *Client) ListImages(ctx context.Context) (images []*apiv1.StoredImage, err error) {
	for token := ""; ; {
		page, err := call(ctx, c, (*scheduler).ListImages, &apiv1.ListImagesRequest{PageToken: token}, manner{wait: storeWait})
		if err != nil {
			return nil, err
		}
		if images, token = append(images, page.Images...), page.NextPageToken; token == "" {
			slices.SortFunc(images, func(a, b *apiv1.StoredImage) int { return strings.Compare(a.Name, b.Name) })
			return images, nil
		}
	}
}

// RemoveImage forgets a name that was pulled with some credentials, which may be nil. Its sandboxes go on.
func (c *Client) RemoveImage(ctx context.Context, name string, auth *apiv1.RegistryAuth) error {
	auth, key := c.authFor(name, auth), rand.Text()
	return untilNotOvertaken(func(beganUs int64) error {
		_, err := call(ctx, c, (*scheduler).RemoveImage, &apiv1.RemoveImageRequest{Image: name, RegistryAuth: auth, Key: key, BeganUs: beganUs}, manner{wait: storeWait})
		return err
	})
}

func (c *Client) showImage(image *apiv1.Image) {
	if image != nil && c.config.ImageProgress != nil {
		c.config.ImageProgress(image)
	}
}
