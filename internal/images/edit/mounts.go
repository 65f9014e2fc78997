package edit

import (
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/moby/patternmatcher"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images/convert"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// The mounts of a RUN are a layer before it, and a layer after it that takes them away. What a mount covers is renamed into /proc,
// which no sandbox sees, and then back. So nothing of it is read or stored again, and it keeps its holes, links and sockets.

// hidingPlace differs for each step, by the number of layers that the step starts from.
func hidingPlace(before *convert.Tree, at string) string {
	return fmt.Sprintf("/proc/%d-%x", before.Layers(), sha256.Sum256([]byte(at)))
}

func isWithin(name, dir string) bool { return strings.HasPrefix(name+"/", dir+"/") }

func (t *Target) isInAMount(name string) bool {
	return slices.ContainsFunc(t.mounts, func(mount string) bool { return isWithin(name, mount) })
}

// cover frees a path for a mount. Only what this layer has not touched can be renamed.
func (t *Target) cover(at string) error {
	hidden := hidingPlace(t.Tree, at)
	canHide := !t.isInAMount(at) && !isWithin(hidden, at) && !slices.ContainsFunc(t.mounts, func(mount string) bool { return isWithin(mount, at) })
	switch t.mounts = append(t.mounts, at); {
	case t.Stat(at) == nil:
		return nil
	case canHide:
		return t.Rename(at, hidden)
	}
	return t.Remove(at)
}

// restore undoes a mount, with the empty directories that were made for it.
func (c *copier) restore() error {
	at, err := c.effort.resolve(c.from, c.edit.Destination)
	if err != nil || c.isInAMount(c.edit.Destination) || c.isInAMount(at) { // which has been restored whole
		return err
	}
	if c.mounts = append(c.mounts, c.edit.Destination, at); c.Stat(at) != nil {
		if err := c.Remove(at); err != nil {
			return err
		}
	}
	if hidden := hidingPlace(c.from, at); c.Stat(hidden) != nil {
		return c.Rename(hidden, at)
	}
	if original := c.from.Stat(at); original != nil {
		s := &selector{Files: c.from, excludes: &patternmatcher.PatternMatcher{}, most: maxImageFiles, effort: c.effort}
		if err := s.addTree(&nodev1.CopiedFile{Source: original}); err != nil {
			return err
		}
		return c.copyAll(s.found, at)
	}
	for dir := path.Dir(at); err == nil && c.from.Stat(dir) == nil && Is(c.Stat(dir), unix.S_IFDIR) && len(c.List(dir)) == 0; dir = path.Dir(dir) {
		err = c.Remove(dir)
	}
	return err
}
