// Package images is the format in which images are stored, sent and read. The packages below it are the rest of the part:
// names (a scheduler's), library (a collector's), cache (a worker's), registry, convert and server.
//
// An image is a manifest, which lists layers. A layer is one file, the same in the store, on the wire and on a worker's disk:
// its chunks, and then its index. A chunk is up to 64 KiB of one of the layer's files, compressed by itself. The index has the
// SHA-256 of every chunk, and the layer's entries. The manifest has the SHA-256 of every index, and its own names the image.
// So any chunk can be checked alone, wherever it came from, and nothing here passes on a byte that it has not checked.
//
// Nothing else is stored for an image. A worker makes the filesystem's tables from the indexes when it mounts it.
//
// image.go has manifests, chunk.go chunks, writer.go makes them, index.go has indexes, and disk.go reads them as a disk.
package images

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// MaxLayers bounds a manifest, which goes to a worker with every create.
const MaxLayers = 1024

// MaxStartupChunks bounds what is recorded of the first reads of an image, and fetched before later starts.
const MaxStartupChunks = 4096

// A Sum is the SHA-256 of a chunk, an index or a manifest.
type Sum = [sha256.Size]byte

// ErrDamaged is for bytes that do not have the hash that they should.
var ErrDamaged = errors.New("the image's bytes do not have their checksum")

// FileOf encodes a manifest.
func FileOf(manifest *nodev1.ImageManifest) *nodev1.ImageFile {
	encoded, _ := manifest.MarshalVT() // it cannot fail
	sum := sha256.Sum256(encoded)
	file := &nodev1.ImageFile{Sha256: sum[:], Manifest: encoded}
	for _, layer := range manifest.Layers {
		file.Bytes += uint64(FileBytes(layer))
	}
	return file
}

// ManifestOf is the inverse of FileOf. Its layers are valid.
func ManifestOf(file *nodev1.ImageFile) (*nodev1.ImageManifest, error) {
	manifest, sum := &nodev1.ImageManifest{}, sha256.Sum256(file.GetManifest())
	if string(sum[:]) != string(file.GetSha256()) || manifest.UnmarshalVT(file.Manifest) != nil ||
		len(manifest.Layers) > MaxLayers || slices.ContainsFunc(manifest.Layers, func(l *nodev1.ImageLayer) bool { return !IsValid(l) }) {
		return nil, ErrDamaged
	}
	return manifest, nil
}

// WithManifest returns a file whose manifest has been changed. One that is damaged stays as it is, for its reader to refuse.
func WithManifest(file *nodev1.ImageFile, change func(*nodev1.ImageManifest)) *nodev1.ImageFile {
	manifest, err := ManifestOf(file)
	if err != nil {
		return file
	}
	change(manifest)
	return FileOf(manifest)
}

// PulledLayers counts the layers that are from a registry. They are the lowest.
func PulledLayers(manifest *nodev1.ImageManifest) int {
	if first := slices.IndexFunc(manifest.Layers, (*nodev1.ImageLayer).GetMadeHere); first >= 0 {
		return first
	}
	return len(manifest.Layers)
}

// BeingBuilt is the BuiltLayers of a build's steps, which lack what only a container has: /.dockerenv, /etc/mtab and volumes.
const BeingBuilt = MaxLayers + 1

// BeginBuild is a change for a FROM. A snapshot's layers may depend on what only a container has, so there that stays.
func BeginBuild(manifest *nodev1.ImageManifest) {
	if max(PulledLayers(manifest), int(manifest.BuiltLayers)) >= len(manifest.Layers) {
		manifest.BuiltLayers = BeingBuilt
	}
}

// EndBuild is a change for a build's last step.
func EndBuild(manifest *nodev1.ImageManifest) {
	switch {
	case manifest.BuiltLayers != BeingBuilt:
	case PulledLayers(manifest) == len(manifest.Layers): // so it shares its base's mount
		manifest.BuiltLayers = 0
	default:
		manifest.BuiltLayers = uint32(len(manifest.Layers))
	}
}

// Compose returns the image that has one more layer than its parent.
func Compose(parent *nodev1.Image, layer *nodev1.ImageLayer) (*nodev1.Image, error) {
	manifest, err := ManifestOf(parent.File)
	if err != nil {
		return nil, err
	}
	if len(manifest.Layers) == MaxLayers {
		return nil, fmt.Errorf("an image may have at most %d layers", MaxLayers)
	}
	manifest.Layers = append(manifest.Layers, layer)
	return derive(parent, FileOf(manifest), parent.Config), nil
}

// WithConfig returns an image with the same files, and another config. Its working directory must exist.
func WithConfig(image *nodev1.Image, config *apiv1.ImageConfig) *nodev1.Image {
	return derive(image, image.File, config)
}

func derive(parent *nodev1.Image, file *nodev1.ImageFile, config *apiv1.ImageConfig) *nodev1.Image {
	both, _ := proto.MarshalOptions{Deterministic: true}.MarshalAppend(slices.Clone(file.Sha256), config) // text that is not UTF-8 is still encoded
	puller := parent.Puller
	if puller == nil && len(parent.Collectors) > 0 {
		puller = &nodev1.Peer{Cell: parent.Cell, Address: parent.Collectors[0]}
	}
	return &nodev1.Image{
		Digest: fmt.Sprintf("sha256:%x", sha256.Sum256(both)), Config: config, File: file,
		Cell: parent.Cell, SourceCells: parent.SourceCells, Collectors: parent.Collectors, Point: parent.Point, Puller: puller,
	}
}

// SnapshotPageToken puts the roots of snapshots in the order of their lists. It is a hash, so that it names nobody's snapshot.
func SnapshotPageToken(root string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(root))) }

// SnapshotsInPage is the most that a page of such a list has.
const SnapshotsInPage = 2000
