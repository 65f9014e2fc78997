package library

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestRemovingATagLeavesADigestThatWasPulledByItself(t *testing.T) {
	s := newSite(t)
	l, digest := s.newLibrary(), s.push("any")
	byDigest := &nodev1.PrepareImageRequest{Image: s.registry.Host + "/task@" + digest, Recheck: true}
	require.NotNil(t, s.pull(l).Image)
	require.NotNil(t, s.settle(l, byDigest).Image)
	require.NoError(t, l.Remove(t.Context(), &apiv1.RemoveImageRequest{Image: s.tag}))

	s.registry.Close()
	require.Equal(t, digest, s.settle(s.newLibrary(), byDigest).Image.GetDigest())
	require.Nil(t, s.pull(s.newLibrary()).Image)
}
