package e2b

import (
	"archive/tar"
	"bufio"
	"os"
	"path"
	"regexp"
	"strings"

	"github.com/swarmbox/swarmbox/internal/images/convert"
)

// makeLink's arguments are the destination, the link's name and target, and its owner.
const makeLink = `at=$0; case $at in */) at=$at$1;; *) [ ! -d "$at" ] || at=$at/$1;; esac; mkdir -p "$(dirname "$at")"; ln -sfn -- "$2" "$at"; chown -h "$3" "$at"`

// makeParents's arguments are a path, and the owner of the directories that are made above it.
const makeParents = `owner=$1; above() { set -- "$(dirname -- "$1")"; [ -d "$1" ] || { above "$1"; mkdir -p -- "$1"; chown -- "$owner" "$1"; }; }; above "${0}_"`

var (
	wildcard = regexp.MustCompile(`[*?[\\]`)
	// The SDKs take one character as itself if it follows a backslash, or is alone in brackets.
	escaped = regexp.MustCompile(`\\(.)|\[\\?(.)\]`)
)

// A copyStep is a template's copy. Its upload is an archive of what the SDK has selected, and is unpacked in a stage of its own.
type copyStep struct {
	stage, upload                    string
	source, destination, owner, mode string
}

// copy does not match a pattern again, since Docker's rules are not the SDK's. It takes all below the pattern's first wildcard.
func (d *dockerfile) copy(c copyStep) {
	first := firstMember(c.upload)
	var isPattern bool
	if c.source, isPattern = plainPart(c.source, first.Name); isPattern {
		c.destination += "/"
	}
	if rest, ok := strings.CutPrefix(c.destination+"/", "~/"); ok {
		c.destination = homeOf(d.user) + "/" + strings.TrimSuffix(rest, "/")
	}
	if first.Typeflag == tar.TypeSymlink && path.Join("/", first.Name) == c.source { // which a COPY would follow
		d.runOnPath(makeLink, c.destination, path.Base(c.source), first.Linkname, c.owner)
		return
	}
	if c.mode != "" { // which a COPY would give them too
		d.runOnPath(makeParents, c.destination, c.owner)
	}
	source := strings.ReplaceAll(quote(wildcard.ReplaceAllString(c.source, `[\$0]`)), "$", `\$`)
	d.add("COPY --from=%s --chown=%s --chmod=%s %s", c.stage, c.owner, c.mode, list(source, quote(c.destination)))
}

// plainPart returns the absolute path that is above a source's first wildcard, or that it names. Brackets, and in JavaScript braces
// and parentheses, may be a pattern or a part of a name. A member that the SDK has selected shows which.
func plainPart(source, member string) (plain string, isPattern bool) {
	plain = "/"
	for name := range strings.SplitSeq(path.Join("/", source)[1:], "/") {
		next := path.Join(plain, escaped.ReplaceAllString(name, "$1$2"))
		isSelected := strings.HasPrefix(path.Join("/", member)+"/", next+"/")
		if strings.ContainsAny(escaped.ReplaceAllString(name, ""), "*?") || strings.ContainsAny(name, "[{(") && !isSelected {
			return plain, true
		}
		plain = next
	}
	return plain, false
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

// firstMember returns an empty header for an archive that is not sound, which the build reports.
func firstMember(upload string) *tar.Header {
	file, err := os.Open(upload)
	if err != nil {
		return &tar.Header{}
	}
	defer file.Close()
	plain, err := convert.Decompress(bufio.NewReader(file))
	if err != nil {
		return &tar.Header{}
	}
	defer plain.Close()
	first, err := tar.NewReader(plain).Next()
	if err != nil {
		return &tar.Header{}
	}
	return first
}
