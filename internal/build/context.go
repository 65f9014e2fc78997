package build

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/moby/patternmatcher"
	"github.com/moby/patternmatcher/ignorefile"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images/edit"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/textfile"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// maxLookAheadFiles leaves most of a request for the files that are really needed.
const maxLookAheadFiles = 50_000

// maxMatches bounds the time that .dockerignore takes, to some seconds. A long pattern counts as several.
const maxMatches, bytesPerPattern = 100_000_000, 16

// A buildContext is what the caller has said of its files, less those that .dockerignore hides. A directory that has not been
// listed seems empty, and is noted as wanted. So the caller reads only what the Dockerfile copies.
type buildContext struct {
	files   map[string]*apiv1.ContextFile
	entries map[string][]string // of each directory that has been listed
	ignore  *patternmatcher.PatternMatcher
	matches map[string]patternmatcher.MatchInfo // of each directory
	visible map[string]bool

	unlisted, unhashed map[string]bool
	seeksOneFile       bool // in a directory that is unlisted, whose other entries may be of no use
}

func newContext(req *apiv1.BuildRequest) (*buildContext, error) {
	c := &buildContext{
		files:   map[string]*apiv1.ContextFile{"/": {Path: []byte("/"), Mode: unix.S_IFDIR | 0o755}},
		matches: map[string]patternmatcher.MatchInfo{},
		entries: map[string][]string{}, visible: map[string]bool{"/": true}, unlisted: map[string]bool{}, unhashed: map[string]bool{},
	}
	for _, dir := range req.Listed {
		c.entries[string(dir)] = nil
	}
	for _, file := range req.Files {
		name := string(file.Path)
		siblings, isListed := c.entries[path.Dir(name)]
		hasValidSum := len(file.Sha256) == 0 || len(file.Sha256) == sha256.Size && edit.Is(file, unix.S_IFREG)
		if name != path.Join("/", name) || max(len(name), len(file.Target)) >= unix.PathMax || !isListed || c.files[name] != nil || file.Size < 0 || !hasValidSum {
			return nil, sandbox.BadRequest("%.200q is not a valid entry of a listed directory", name)
		}
		c.files[name], c.entries[path.Dir(name)] = file, append(siblings, path.Base(name))
	}
	patterns, err := readPatterns(req.Dockerignore)
	if err == nil {
		c.ignore, err = patternmatcher.New(patterns)
	}
	if err == nil {
		_, err = c.ignore.MatchesOrParentMatches("any") // which compiles them
	}
	switch {
	case (len(patterns)+len(strings.Join(patterns, ""))/bytesPerPattern)*len(c.files) > maxMatches:
		return nil, sandbox.BadRequest(".dockerignore has too many patterns for a context of %d files", len(c.files))
	case err != nil:
		return nil, sandbox.BadRequest(".dockerignore: %v", err)
	}
	return c, nil
}

// wanted returns nil if the plan had all that it looked at.
func (c *buildContext) wanted() *apiv1.BuildNeed {
	if len(c.unlisted)+len(c.unhashed) == 0 {
		return nil
	}
	asBytes := func(names map[string]bool) (paths [][]byte) {
		for _, name := range slices.Sorted(maps.Keys(names)) {
			paths = append(paths, []byte(name))
		}
		return paths
	}
	need := &apiv1.BuildNeed{List: asBytes(c.unlisted), Hash: asBytes(c.unhashed)}
	if !c.unlisted["/"] && !c.seeksOneFile {
		need.LookAheadFiles = maxLookAheadFiles
		for _, pattern := range c.ignore.Patterns() {
			need.LookAheadSkips = append(need.LookAheadSkips, []byte(path.Base(strings.TrimRight(pattern.String(), "/*"))))
		}
	}
	return need
}

func (c *buildContext) entriesOf(dir string) []string {
	names, isListed := c.entries[dir]
	if !isListed {
		c.unlisted[dir] = true
	}
	return names
}

func (c *buildContext) List(dir string) []string {
	names := slices.Sorted(slices.Values(c.entriesOf(dir)))
	return slices.DeleteFunc(names, func(name string) bool { return !c.isVisible(path.Join(dir, name)) })
}

func (c *buildContext) Stat(name string) *apiv1.ContextFile {
	if c.files[name] != nil && c.isVisible(name) {
		return c.files[name]
	}
	if dir := path.Dir(name); edit.Is(c.files[dir], unix.S_IFDIR) && c.isVisible(dir) {
		c.entriesOf(dir)
		c.seeksOneFile = c.seeksOneFile || c.unlisted[dir]
	}
	return nil
}

// isVisible also holds for an ignored directory that has an exception within it.
func (c *buildContext) isVisible(name string) bool {
	visible, known := c.visible[name]
	if !known {
		c.isVisible(path.Dir(name)) // which finds its matches
		ignored, matches, err := c.ignore.MatchesUsingParentResults(name[1:], c.matches[path.Dir(name)])
		if c.visible[name] = false; edit.Is(c.files[name], unix.S_IFDIR) {
			c.matches[name] = matches
		}
		visible = !ignored && err == nil || edit.Is(c.files[name], unix.S_IFDIR) && c.mayHaveException(name) && len(c.List(name)) > 0
		c.visible[name] = visible
	}
	return visible
}

func (c *buildContext) mayHaveException(dir string) bool {
	return slices.ContainsFunc(c.ignore.Patterns(), func(pattern *patternmatcher.Pattern) bool {
		rest := pattern.String()
		for name := range strings.SplitSeq(dir[1:], "/") {
			var first string
			if first, rest, _ = strings.Cut(rest, "/"); strings.Contains(first, "**") {
				break
			}
			if matches, _ := path.Match(first, name); !matches {
				return false
			}
		}
		return pattern.Exclusion()
	})
}

// readPatterns refuses a pattern in another encoding, which would hide nothing. A comment may be in any.
func readPatterns(dockerignore []byte) ([]string, error) {
	text, err := decode(dockerignore)
	if err == nil {
		err = textfile.CheckUTF8(comments.ReplaceAll(text, nil))
	}
	if err != nil {
		return nil, err
	}
	return ignorefile.ReadAll(bytes.NewReader(text))
}

var comments = regexp.MustCompile(`(?m)^#.*`)

// decode makes a file mean the same whichever editor saved it. A lone carriage return ends a line only if no other kind does.
func decode(file []byte) ([]byte, error) {
	text, err := textfile.Decode(file)
	end := "\r\n"
	if !bytes.Contains(text, []byte("\n")) {
		end = "\r"
	}
	return bytes.ReplaceAll(text, []byte(end), []byte("\n")), err
}
