package sandbox

import (
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"strings"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A snapshot's name is snapshot:ID.PART.CHECKSUM, where PART is a hash of its key, or "exit". So every scheduler gives a key the
// same name, and knows from the name which worker to ask. The checksum tells a mistyped name from a lost snapshot's.
const snapshotPrefix = "snapshot:"

// MaxSnapshotKeep bounds keep_s.
const MaxSnapshotKeep = 10 * 365 * 24 * time.Hour

// ExpiredSnapshotKeptFor is how long the store keeps a snapshot that has expired, so that it can say so.
const ExpiredSnapshotKeptFor = time.Hour

// ErrNoImageToSnapshot is for a sandbox whose root is its host's, which no other host has.
var ErrNoImageToSnapshot = BadRequest("a snapshot needs a sandbox that was created with an image")

// SnapshotName names the snapshot that has a key.
func SnapshotName(id ID, key string) string {
	sum := sha256.Sum256([]byte(key))
	return snapshotName(id, fmt.Sprintf("%x", sum[:12]))
}

// ExitSnapshotName names the snapshot that is taken when a sandbox exits.
func ExitSnapshotName(id ID) string { return snapshotName(id, "exit") }

func snapshotName(id ID, part string) string {
	text := id.String() + "." + part
	return fmt.Sprintf("%s%s.%08x", snapshotPrefix, text, crc32.ChecksumIEEE([]byte(text)))
}

// These labels of an image give the size of the sandboxes that E2B's API creates in it.
const CPULabel, MemoryLabel = "swarmbox.cpu_millis", "swarmbox.memory_mib"

// IsSnapshot reports whether an image's name is meant as a snapshot's.
func IsSnapshot(image string) bool { return strings.HasPrefix(image, snapshotPrefix+"sb-") }

// IsDraft is true of a snapshot that has yet to be packed, and so has no layers that another worker could fetch.
func IsDraft(image *nodev1.Image) bool { return image.GetFile() != nil && len(image.File.Sha256) == 0 }

// ParseSnapshot returns the sandbox that a snapshot was taken of.
func ParseSnapshot(name string) (ID, error) {
	if parts := strings.SplitN(SnapshotRoot(name), ".", 3); len(parts) == 3 {
		if id, err := ParseID(parts[0]); err == nil && snapshotName(id, parts[1]) == name {
			return id, nil
		}
	}
	return ID{}, NotFound("%.128q is not the name of a snapshot", name)
}

// SnapshotRoot names the record that keeps a snapshot in the store.
func SnapshotRoot(name string) string { return strings.TrimPrefix(name, snapshotPrefix) }

// SnapshotOfRoot is the inverse of SnapshotRoot.
func SnapshotOfRoot(root string) string { return snapshotPrefix + root }

// CheckSnapshot checks a request for one.
func CheckSnapshot(req *apiv1.CreateSnapshotRequest) error {
	if err := CheckKey(req.Key); err != nil {
		return err
	}
	return checkKeep("keep_s", req.KeepS)
}

func checkKeep(field string, seconds float64) error {
	if !(seconds >= 0 && seconds <= MaxSnapshotKeep.Seconds()) { // also true of NaN
		return BadRequest("%s must be between 0 and %.0f", field, MaxSnapshotKeep.Seconds())
	}
	return nil
}

func checkSnapshotAtExit(spec *Spec) error {
	switch {
	case spec.SnapshotAtExit && spec.Image == "":
		return ErrNoImageToSnapshot
	case spec.SnapshotKeepS != 0 && !spec.SnapshotAtExit:
		return BadRequest("snapshot_keep_s needs snapshot_at_exit")
	}
	return checkKeep("snapshot_keep_s", spec.SnapshotKeepS)
}
