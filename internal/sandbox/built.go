package sandbox

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"
	"time"
)

// A built image's name is build: and a hash of its files and config. It means nothing to another tenant.
const builtPrefix, builtHashBytes = "build:", 16

// BuiltRootPrefix begins each name that BuiltRoot gives. Hexadecimal digits follow.
const BuiltRootPrefix = "built-"

// BuildRun has the sandboxes of builds that name no run.
const BuildRun = "builds"

// BuiltName names the built image that has a digest.
func BuiltName(digest string) string {
	sum := sha256.Sum256([]byte(digest))
	return fmt.Sprintf("%s%x", builtPrefix, sum[:builtHashBytes])
}

// TagMovesWithin is how long creates may still get the image that a tag had before.
const TagMovesWithin = 2 * time.Second

var (
	tagPattern  = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}$`)
	hashPattern = regexp.MustCompile(fmt.Sprintf(`^[0-9a-f]{%d}$`, 2*builtHashBytes))
)

// TaggedName names the built image that has a tag now.
func TaggedName(tag string) string { return builtPrefix + tag }

// IsTagged reports whether an image's name is a TaggedName, of a valid tag.
func IsTagged(image string) bool {
	tag, isBuilt := strings.CutPrefix(image, builtPrefix)
	return isBuilt && tagPattern.MatchString(tag) && !hashPattern.MatchString(tag)
}

// IsBuilt reports whether an image's name is meant as a built one's.
func IsBuilt(image string) bool {
	return strings.HasPrefix(image, builtPrefix) && !strings.Contains(image, "/") // or else it begins with a registry's host and port
}

// BuiltRoot names the record that keeps a tenant's built image, or a step with some key.
func BuiltRoot(tenant, nameOrKey string) string {
	return fmt.Sprintf("%s%x", BuiltRootPrefix, sha256.Sum256(fmt.Appendf(nil, "%q %q", tenant, nameOrKey)))
}

// IsBuiltRoot reports whether BuiltRoot may have given a name.
func IsBuiltRoot(root string) bool { return strings.HasPrefix(root, BuiltRootPrefix) }
