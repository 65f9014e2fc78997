package workload

import (
	"fmt"
	"math/rand/v2"
)

// Each image is generated once before the load, for its digest.
const maxImages, maxImageMiB = 100_000, 16 << 10

// Images says which images sandboxes run in. The run makes them, and serves them from a registry of its own.
type Images struct {
	Count int     `json:"count"`
	Zipf  float64 `json:"zipf"`
	// MiB is the size of each, unpacked.
	MiB Distribution `json:"mib,omitzero"`
	// ReadBase puts them all on one base of 32 MiB, some of which each sandbox reads and checks before it ends.
	ReadBase bool `json:"read_base,omitempty"`
	// PullFirst has the cluster convert them all before the load begins, though no worker gets any.
	// RegistryDown then stops the registry.
	PullFirst    bool `json:"pull_first,omitempty"`
	RegistryDown bool `json:"registry_down,omitempty"`
	// CacheFirst then has every worker fetch them all, by holding one idle sandbox that fills it.
	CacheFirst bool `json:"cache_first,omitempty"`
	// Forkers is how many trainers take snapshots of a sandbox of their own, and fork it, besides the phases' load.
	Forkers int `json:"forkers,omitempty"`
	// Builders is how many trainers build new Dockerfiles meanwhile.
	Builders int `json:"builders,omitempty"`
	// Groupers is how many trainers run groups of services meanwhile.
	Groupers int `json:"groupers,omitempty"`
}

// BuildBase is the image of builders and groupers. It has this machine's busybox.
const BuildBase = "busybox:latest"

// ImageName is the name of the ith image in a registry.
func ImageName(registry string, i int) string { return fmt.Sprintf("%s/bench-%d:latest", registry, i) }

// ImageDir is a directory that only the ith image has. The payload is run from there, so it cannot start in another.
func ImageDir(i int) string { return fmt.Sprint("/image-", i) }

func (p *problems) images(w *Workload) {
	images := w.Images
	if images == nil {
		return
	}
	p.need(images.Count > 0 && images.Count <= maxImages, "images.count must be from 1 to %d", maxImages)
	p.need(images.Forkers >= 0 && images.Builders >= 0 && images.Groupers >= 0, "images.forkers, builders and groupers must not be negative")
	p.need(images.Zipf >= 0, "a zipf must not be negative")
	p.distribution("images.mib", images.MiB, true)
	p.need(images.PullFirst || !images.RegistryDown, "images.registry_down needs pull_first")
	p.need(!images.CacheFirst || images.PullFirst && len(w.Fleet.Workers) == 1, "images.cache_first needs pull_first, and workers of one size")
	p.need(w.Retries.RefusedForS > 0, "images need retries.refused_for_s, since a create is refused until a worker has its image")
}

// Bytes returns the size of the ith image.
func (images *Images) Bytes(seed uint64, i int) int {
	return int(min(images.MiB.Draw(rand.New(rand.NewPCG(seed, uint64(i)))), maxImageMiB) * (1 << 20))
}
