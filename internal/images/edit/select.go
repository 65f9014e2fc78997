// Package edit copies files into an image by the rules of a Dockerfile's COPY and ADD. It works on layers and runs no program,
// so the image needs no shell.
//
// select.go finds the files, in a build's context or in an image. apply.go writes them as a layer, archive.go unpacks them,
// mounts.go makes a RUN's mounts, owner.go reads --chown and --chmod,
// pieces.go says how a context's bytes travel, and effort.go bounds the work.
package edit

import (
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/moby/patternmatcher"
	"golang.org/x/sys/unix"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// maxSymlinks is Linux's.
const maxSymlinks = 40

// Files is a context or an image. It is given absolute, clean paths that lead through no link.
type Files interface {
	// Stat returns nil for what is not there.
	Stat(name string) *apiv1.ContextFile
	// List returns a directory's names, in order.
	List(dir string) []string
}

// Is reports whether a file, which may be nil, has a type such as unix.S_IFDIR.
func Is(file *apiv1.ContextFile, kind uint32) bool { return file.GetMode()&unix.S_IFMT == kind }

// resolve follows every link of a path, as if the files were the whole filesystem. What it leads to may be missing.
func (e *Effort) resolve(files Files, name string) (string, error) {
	return e.resolveIn(files, "/", name)
}

// resolveIn takes a path below root, and lets no link lead out of that.
func (e *Effort) resolveIn(files Files, root, name string) (string, error) {
	at, followed := "/", 0
	for rest := strings.TrimPrefix(name, root); rest != ""; {
		var first string
		first, rest, _ = strings.Cut(rest, "/")
		next := path.Join(at, first)
		if len(next) > unix.PathMax {
			return "", fmt.Errorf("%.200q: %w", name, unix.ENAMETOOLONG)
		}
		if err := e.Spend(1 + (len(root)+len(next))/bytesPerUnit); err != nil {
			return "", err
		}
		file := files.Stat(path.Join(root, next))
		if !Is(file, unix.S_IFLNK) {
			at = next
			continue
		}
		if followed++; followed > maxSymlinks {
			return "", fmt.Errorf("%q: %w", name, unix.ELOOP)
		}
		if rest = string(file.Target) + "/" + rest; path.IsAbs(rest) {
			at = "/"
		}
	}
	return path.Join(root, at), nil
}

type selector struct {
	Files
	excludes  *patternmatcher.PatternMatcher
	found     []*nodev1.CopiedFile
	most      int
	effort    *Effort
	fileUnits int // what it takes to match a file with the excludes
}

// Select returns at most so many files, with each directory before its entries.
func Select(files Files, selection *nodev1.FileSelection, most int, effort *Effort) ([]*nodev1.CopiedFile, error) {
	excludes, err := patternmatcher.New(selection.Excludes)
	if err != nil {
		return nil, fmt.Errorf("--exclude: %w", err)
	}
	s := &selector{Files: files, excludes: excludes, most: most, effort: effort, fileUnits: len(strings.Join(selection.Excludes, "")) / 2}
	for _, pattern := range selection.Patterns {
		add := s.addSource
		if selection.Parents {
			dropped := 0
			if before, _, hasPivot := strings.Cut(pattern, "/./"); hasPivot {
				dropped = len(split(before))
			}
			add = func(name string) error { return s.addWithParents(split(name), dropped) }
		}
		if !hasWildcard(pattern) {
			err = add(path.Join("/", pattern))
		} else {
			err = s.glob("/", split(pattern), selection.Parents, add)
		}
		if err != nil {
			return nil, err
		}
	}
	return s.found, nil
}

func hasWildcard(pattern string) bool { return strings.ContainsAny(pattern, "*?[") }

func split(name string) []string {
	return strings.FieldsFunc(path.Join("/", name), func(c rune) bool { return c == '/' })
}

func (s *selector) follow(name string) (*apiv1.ContextFile, error) {
	at, err := s.effort.resolve(s, name)
	if err != nil {
		return nil, err
	}
	if file := s.Stat(at); file != nil {
		return file, nil
	}
	return nil, fmt.Errorf("%q is not found", name)
}

// glob lets ** stand for any number of directories only if deep is set, as Docker does.
func (s *selector) glob(name string, pattern []string, deep bool, add func(string) error) error {
	if len(pattern) == 0 {
		return add(name)
	}
	dir, _ := s.follow(name) // or else it has no matches
	if !Is(dir, unix.S_IFDIR) {
		return s.effort.Spend(1)
	}
	recurses := deep && pattern[0] == "**"
	if recurses {
		if err := s.glob(name, pattern[1:], deep, add); err != nil || len(pattern) == 1 {
			return err
		}
	}
	for _, child := range s.List(string(dir.Path)) {
		if err := s.effort.Spend(2 + len(pattern[0])/bytesPerUnit); err != nil {
			return err
		}
		matches, err := path.Match(pattern[0], child)
		switch {
		case recurses && Is(s.Stat(path.Join(string(dir.Path), child)), unix.S_IFDIR):
			err = s.glob(path.Join(name, child), pattern, deep, add)
		case matches && !recurses:
			err = s.glob(path.Join(name, child), pattern[1:], deep, add)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *selector) addSource(name string) error {
	file, err := s.follow(name)
	switch {
	case err != nil:
		return err
	case Is(file, unix.S_IFDIR):
		return s.addTree(&nodev1.CopiedFile{Source: file})
	}
	return s.addTree(&nodev1.CopiedFile{Source: file, To: []byte(path.Base(name)), Named: true})
}

// addWithParents keeps a path but for so many of its first names.
func (s *selector) addWithParents(names []string, dropped int) error {
	if len(names) <= dropped {
		return s.addSource("/" + path.Join(names...))
	}
	dir, err := s.follow("/" + path.Join(names[:dropped]...))
	for end := dropped + 1; err == nil && end < len(names); end++ {
		dir, err = s.follow("/" + path.Join(names[:end]...))
		s.found = append(s.found, &nodev1.CopiedFile{Source: dir, To: []byte(path.Join(names[dropped:end]...))})
	}
	if err != nil {
		return err
	}
	file := s.Stat(path.Join(string(dir.Path), names[len(names)-1]))
	if file == nil {
		return fmt.Errorf("%q is not found", "/"+path.Join(names...))
	}
	return s.addTree(&nodev1.CopiedFile{Source: file, To: []byte(path.Join(names[dropped:]...))})
}

func (s *selector) addTree(top *nodev1.CopiedFile) error {
	if err := s.effort.Spend(1 + s.fileUnits); err != nil {
		return err
	}
	excluded, err := s.excludes.MatchesOrParentMatches(string(top.To))
	excluded = excluded && len(top.To) > 0 && !top.Named // as in BuildKit, they match only below a source
	switch {
	case err != nil || excluded && !s.excludes.Exclusions():
		return err
	case len(s.found) >= s.most:
		return errors.New("it copies too many files")
	}
	s.found = append(s.found, top)
	before, dir := len(s.found), string(top.Source.Path)
	if Is(top.Source, unix.S_IFDIR) {
		for _, name := range s.List(dir) {
			if err := s.addTree(&nodev1.CopiedFile{Source: s.Stat(path.Join(dir, name)), To: []byte(path.Join(string(top.To), name))}); err != nil {
				return err
			}
		}
	}
	if excluded && len(s.found) == before { // no exception lies within it
		s.found = s.found[:before-1]
	}
	return nil
}
