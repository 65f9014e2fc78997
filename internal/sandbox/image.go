package sandbox

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"time"

	"github.com/google/go-containerregistry/pkg/name"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// The scratch disk of a sandbox that has an image.
const MinDiskMiB, DefaultDiskMiB, MaxDiskMiB = 16, 4 << 10, 64 << 10

// DiskMiB is the quota of a spec that has an image.
func DiskMiB(spec *Spec) uint32 { return cmp.Or(spec.DiskMib, DefaultDiskMiB) }

// MaxID is the last user or group that a sandbox with an image has. Any above it becomes nobody.
const MaxID, nobody = 65535, 65534

// MaxNamedID is the last number that Linux takes for a user or group.
const MaxNamedID = 1<<32 - 2

// OwnID returns a sandbox's user or group for any number.
func OwnID(id uint32) uint32 {
	if id > MaxID {
		return nobody
	}
	return id
}

const maxImageNameBytes, maxUserBytes, maxPasswordBytes = 512, 256, 16 << 10

// An ImageKey is an image as one client asks for it. Its hash of the password is a quick one, so it must not be
// printed or stored.
type ImageKey struct {
	name, tenant, username string
	password               [sha256.Size]byte
}

// ImageKeyOf takes credentials that may be nil.
func ImageKeyOf(name string, auth *apiv1.RegistryAuth) ImageKey {
	return ImageKey{name, auth.GetTenant(), auth.GetUsername(), sha256.Sum256([]byte(auth.GetPassword()))}
}

// IdentityTokenUser is the username whose password is an OAuth refresh token, as in Docker's credential helpers.
const IdentityTokenUser = "<token>"

// RegistryOf returns the registry that an image is pulled from, such as ghcr.io. A snapshot, a built image and a malformed name have none.
func RegistryOf(image string) string {
	reference, err := name.ParseReference(image)
	if err != nil || IsSnapshot(image) || IsBuilt(image) {
		return ""
	}
	return reference.Context().RegistryStr()
}

// HasCredentials reports whether auth is more than the name of a tenant.
func HasCredentials(auth *apiv1.RegistryAuth) bool {
	return auth.GetUsername() != "" || auth.GetPassword() != ""
}

// CheckImage checks what can be told without asking a collector. It never repeats the name or the credentials.
func CheckImage(name string, auth *apiv1.RegistryAuth) error {
	switch _, afterAt, hasAt := strings.Cut(name, "@"); {
	case name == "" || len(name) > maxImageNameBytes || !isText(name):
		return BadRequest("image must be a name of at most %d bytes", maxImageNameBytes)
	case hasAt && !strings.HasPrefix(afterAt, "sha256:"):
		return BadRequest("in image, only a digest (sha256:...) may follow an @; credentials go in registry_auth")
	case len(auth.GetUsername()) > maxUserBytes || len(auth.GetPassword()) > maxPasswordBytes:
		return BadRequest("registry_auth may have a username of %d bytes and a password of %d", maxUserBytes, maxPasswordBytes)
	}
	return nil
}

// CheckUser checks the user of a request. Whether the sandbox has such a user is found out inside it.
func CheckUser(user string) error {
	if len(user) > maxUserBytes || !isText(user) {
		return BadRequest("user must be text of at most %d bytes", maxUserBytes)
	}
	for text := range strings.SplitSeq(user, ":") {
		if id, err := strconv.ParseUint(text, 10, 64); id > MaxNamedID && !errors.Is(err, strconv.ErrSyntax) {
			return BadRequest("there is no user or group above %d", MaxNamedID)
		}
	}
	return nil
}

// normalizeImage is the part of Normalize for the fields that go with an image.
func normalizeImage(spec *Spec) error {
	spec.PinnedImage = nil
	if err := checkSnapshotAtExit(spec); err != nil {
		return err
	}
	if spec.Image == "" {
		if spec.RegistryAuth != nil || spec.User != "" || spec.DiskMib != 0 || spec.WholeImage {
			return BadRequest("whole_image, registry_auth, user and disk_mib need an image")
		}
		return nil
	}
	if DiskMiB(spec) < MinDiskMiB || DiskMiB(spec) > MaxDiskMiB {
		return BadRequest("disk_mib must be from %d to %d", MinDiskMiB, MaxDiskMiB)
	}
	return cmp.Or(CheckImage(spec.Image, spec.RegistryAuth), CheckUser(spec.User))
}

// PinnedImage returns the image that a scheduler has found for a spec, or nil.
func PinnedImage(spec *Spec) *nodev1.Image {
	if len(spec.PinnedImage) == 0 {
		return nil
	}
	image := &nodev1.Image{}
	if image.UnmarshalVT(spec.PinnedImage) != nil || image.File == nil {
		return nil
	}
	return image
}

// ApplyImage fills in what a spec leaves to its image. That changes its hash.
func ApplyImage(spec *Spec, config *apiv1.ImageConfig) {
	if len(spec.Command) == 0 && !spec.Idle {
		spec.Command = config.GetCommand()
	}
	env := map[string]string{}
	maps.Copy(env, config.GetEnv())
	maps.Copy(env, spec.Env)
	spec.Env, spec.User = env, cmp.Or(spec.User, config.GetUser())
}

// Entrypoint returns the part of an image's command that Docker keeps when it is given another.
func Entrypoint(config *apiv1.ImageConfig) []string {
	command := config.GetCommand()
	return command[:min(int(config.GetEntrypointWords()), len(command))]
}

// ImageOnItsWay refuses a create for now. The longer the image has taken so far, the later the client
// is to come back, so that a crowd which waits for a large one costs little.
func ImageOnItsWay(status *apiv1.Image, taken time.Duration) *apiv1.Error {
	const soonest, latest = 50 * time.Millisecond, 4 * time.Second
	err := Refused("image %s is not ready: %s", status.Name, status.Step)
	if status.TotalBytes > 0 {
		err.Message += fmt.Sprintf(", %d of %d MiB", status.DoneBytes>>20, status.TotalBytes>>20)
	}
	err.Image, err.RetryAfterS = status, min(max(taken/4, soonest), latest).Seconds()
	return err
}
