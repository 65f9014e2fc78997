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

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// The scratch disk of a sandbox that has an image.
const MinDiskMiB, DefaultDiskMiB, MaxDiskMiB = 16, 4 << 10, 64 << 10

// DiskMiB is the quota of a spec that has an image.
func DiskMiB(spec *Spec) uint32 { return cmp.Or(spec.DiskMib, DefaultDiskMiB) }

// MaxID is the last user or group that a sandbox with an image has.
const MaxID = 65535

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
	for id := range strings.SplitSeq(user, ":") {
		if IsTooHighAnID(id) {
			return BadRequest("a sandbox has no user or group above %d", MaxID)
		}
	}
	return nil
}

// NamesIn splits USER[:GROUP] into USER and :GROUP.
func NamesIn(userAndGroup string) []string {
	user, group, _ := strings.Cut(userAndGroup, ":")
	return []string{user, ":" + group}
}

// IsTooHighAnID reports whether some text is the number of a user or group that no sandbox has.
func IsTooHighAnID(text string) bool {
	id, err := strconv.ParseUint(text, 10, 64)
	return id > MaxID && !errors.Is(err, strconv.ErrSyntax)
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
