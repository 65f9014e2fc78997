package e2b

import (
	"archive/tar"
	"bufio"
	"os"
	"path"
	"strings"

	"github.com/swarmbox/swarmbox/internal/images/convert"
)

// makeLink's arguments are the destination, the link's name and target, and its owner.
const makeLink = `at=$0; case $at in */) at=$at$1;; *) [ ! -d "$at" ] || at=$at/$1;; esac; mkdir -p "$(dirname "$at")"; ln -sfn -- "$2" "$at"; chown -h "$3" "$at"`

// makeParents's arguments are a path, and the owner of the directories that are made above it.
const makeParents = `owner=$1; above() { set -- "$(dirname -- "$1")"; [ -d "$1" ] || { above "$1"; mkdir -p -- "$1"; chown -- "$owner" "$1"; }; }; above "${0}_"`

// A copyStep is a template's copy. Its upload is an archive of what the SDK has selected, and is unpacked in a stage of its own.
type copyStep struct {
	stage, upload                    string
	source, destination, owner, mode string
}

// copy does not match a pattern again, since Docker's rules are not the SDK's. It takes all below the pattern's first wildcard.
func (d *dockerfile) copy(c copyStep) {
	if wildcard := strings.IndexAny(c.source, "*?["); wildcard >= 0 {
		c.source, c.destination = path.Dir(c.source[:wildcard]+"_"), c.destination+"/"
	}
	if rest, ok := strings.CutPrefix(c.destination+"/", "~/"); ok {
		c.destination = homeOf(d.user) + "/" + strings.TrimSuffix(rest, "/")
	}
	if target := linkIn(c.upload, c.source); target != "" { // which a COPY would follow
		d.runOnPath(makeLink, c.destination, path.Base(c.source), target, c.owner)
		return
	}
	if c.mode != "" { // which a COPY would give them too
		d.runOnPath(makeParents, c.destination, c.owner)
	}
	source := strings.ReplaceAll(quote(c.source), "$", `\$`)
	d.add("COPY --from=%s --chown=%s --chmod=%s %s", c.stage, c.owner, c.mode, list(source, quote(c.destination)))
}

// runOnPath runs a script as root. Its first argument has its variables expanded, as a COPY's destination does.
func (d *dockerfile) runOnPath(script, name string, args ...string) {
	command := []string{"/bin/sh", "-ec", script, name}
	if strings.Contains(name, "$") {
		d.add("ARG SWARMBOX_COPY_TO=%s", quote(name))
		command = []string{"/bin/sh", "-c", `exec /bin/sh -ec "$0" "$SWARMBOX_COPY_TO" "$@"`, script}
	}
	d.run("root", append(command, args...)...)
}

// linkIn returns the target of an archive's member, if that is a symbolic link. The build reports an archive that is not sound.
func linkIn(upload, name string) string {
	file, err := os.Open(upload)
	if err != nil {
		return ""
	}
	defer file.Close()
	plain, err := convert.Decompress(bufio.NewReader(file))
	if err != nil {
		return ""
	}
	defer plain.Close()
	first, err := tar.NewReader(plain).Next() // a link that was named is the only member
	if err != nil || first.Typeflag != tar.TypeSymlink || path.Join("/", first.Name) != path.Join("/", name) {
		return ""
	}
	return first.Linkname
}
