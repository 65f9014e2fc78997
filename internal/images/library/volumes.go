package library

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/images"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// The image can be used without its volumes, so its registry gets little time, and is seldom asked again.
const volumesTimeout, askForVolumesEvery = 5 * time.Second, 10 * time.Minute

// addVolumes migrates a record from before manifests had volumes. It fetches the image's config, and no layer.
func (l *Library) addVolumes(n *name) {
	last := l.latest(n)
	if !l.isUsable(last) || last.HasVolumes || time.Since(n.volumesAsked) < askForVolumesEvery {
		return
	}
	n.volumesAsked = time.Now()
	ctx, cancel := context.WithTimeout(l.ctx, volumesTimeout)
	defer cancel()
	remote, err := n.source.Open(ctx, last.Digest)
	if err != nil {
		return
	}
	image := last.CloneVT()
	image.File = images.WithManifest(last.File, func(m *nodev1.ImageManifest) { m.Volumes = remote.Volumes })
	image.HasVolumes, image.Recorded, image.ConfirmedMs = true, false, last.ConfirmedMs+1
	l.mu.Lock()
	defer l.mu.Unlock()
	n.learn(image)
}
