package names

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// byLogin has one script for calls without credentials, and one for those with.
type byLogin struct {
	nodev1.CollectorClient
	without, with script
}

func (b *byLogin) PrepareImage(ctx context.Context, req *nodev1.PrepareImageRequest, _ ...grpc.CallOption) (*nodev1.PrepareImageResponse, error) {
	if sandbox.HasCredentials(req.RegistryAuth) {
		return b.with.PrepareImage(ctx, req)
	}
	return b.without.PrepareImage(ctx, req)
}

func (b *byLogin) cache() *Cache {
	c := b.with.cache()
	c.fleet.Dial = func(uint32, string) nodev1.CollectorClient { return b }
	return c
}

var (
	login   = &apiv1.RegistryAuth{Username: "user", Password: "sesame", IfNeeded: true}
	refusal = &nodev1.PrepareImageResponse{Error: sandbox.BadRequest("refused")}
)

// pinnedWithLogin returns a create's digest, or else its error.
func pinnedWithLogin(c *Cache) string {
	spec := &sandbox.Spec{Image: "task", Idle: true, RegistryAuth: login}
	if err := c.Pin(context.Background(), []*sandbox.Spec{spec})[0]; err != nil {
		return err.Message
	}
	return sandbox.PinnedImage(spec).GetDigest()
}

func TestALoginIsUsedOnlyIfItIsNeeded(t *testing.T) {
	outage := &nodev1.PrepareImageResponse{Error: sandbox.Unavailable("outage")}
	tooLarge := &nodev1.PrepareImageResponse{Error: sandbox.BadRequest("too large"), Status: &apiv1.Image{Digest: "large"}}
	for name, test := range map[string]struct {
		without, with *nodev1.PrepareImageResponse
		want          string
		usesLogin     bool
	}{
		"public":                          {ready("public", 1), refusal, "public", false},
		"public and unusable":             {tooLarge, refusal, "too large", false},
		"private":                         {refusal, ready("private", 1), "private", true},
		"private and unusable":            {refusal, tooLarge, "too large", true},
		"rationed, or kept for an outage": {outage, ready("private", 1), "private", true},
		"an outage, and an expired login": {outage, refusal, "outage", true},
		"an outage only for the login":    {refusal, outage, "outage", true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := &byLogin{without: script{answer: test.without}, with: script{answer: test.with}}
				require.Equal(t, test.want, pinnedWithLogin(b.cache()))
				if image, err := b.cache().Prepare(t.Context(), &apiv1.PrepareImageRequest{Image: "task", RegistryAuth: login}); err != nil {
					require.ErrorContains(t, err, test.want)
				} else {
					require.Equal(t, test.want, image.Digest)
				}
				require.Equal(t, test.usesLogin, b.with.calls > 0)
			})
		})
	}
}

func TestAPrivateImageIsRefusedOnlyOnceWhileItsLoginWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := &byLogin{without: script{answer: refusal}, with: script{answer: ready("private", 1)}}
		c := b.cache()
		for range 100 {
			require.Equal(t, "private", pinnedWithLogin(c))
			time.Sleep(time.Second)
		}
		b.with.say(refusal)
		require.Equal(t, 1, b.without.calls)
		b.without.say(ready("public", 2))
		time.Sleep(time.Minute)
		require.Equal(t, "public", pinnedWithLogin(c))
	})
}
