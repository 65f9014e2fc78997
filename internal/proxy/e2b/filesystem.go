package e2b

import (
	"bytes"
	"context"
	_ "embed"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

//go:embed filesystem.sh
var script string

const (
	recordEnd                    = "//\n"
	exitNotFound, exitFileExists = 44, 49
	scriptTimeoutS               = 60
	maxScriptOutputBytes         = 4 << 20
	// A time in JSON must be in the years 1 to 9999.
	earliestS, latestS = -62135596800, 253402300799
)

type entry struct {
	Name          string    `json:"name"`
	Type          string    `json:"type"`
	Path          string    `json:"path"`
	Size          int64     `json:"size,string"`
	Mode          uint64    `json:"mode"`
	Permissions   string    `json:"permissions"`
	Owner         string    `json:"owner"`
	Group         string    `json:"group"`
	ModifiedTime  time.Time `json:"modifiedTime"`
	SymlinkTarget string    `json:"symlinkTarget,omitempty"`
}

type pathRequest struct {
	Path  string
	Depth uint32
}

type moveRequest struct{ Source, Destination string }

type entryResponse struct {
	Entry *entry `json:"entry"`
}

type listResponse struct {
	Entries []*entry `json:"entries,omitempty"`
}

func (s server) stat(ctx context.Context, to target, request *pathRequest) (*entryResponse, error) {
	return oneEntry(s.onPaths(ctx, to, "stat", []string{request.Path}))
}

func (s server) makeDir(ctx context.Context, to target, request *pathRequest) (*entryResponse, error) {
	return oneEntry(s.onPaths(ctx, to, "mkdir", []string{request.Path}))
}

func (s server) move(ctx context.Context, to target, request *moveRequest) (*entryResponse, error) {
	return oneEntry(s.onPaths(ctx, to, "move", []string{request.Source, request.Destination}))
}

func (s server) remove(ctx context.Context, to target, request *pathRequest) (*empty, error) {
	if request.Path == "" {
		return nil, sandbox.BadRequest("the path to remove is empty")
	}
	_, err := s.onPaths(ctx, to, "remove", []string{request.Path})
	return &empty{}, err
}

func (s server) listDir(ctx context.Context, to target, request *pathRequest) (*listResponse, error) {
	entries, err := s.onPaths(ctx, to, "list", []string{request.Path}, strconv.FormatUint(uint64(max(request.Depth, 1)), 10))
	slices.SortFunc(entries, func(a, b *entry) int { return strings.Compare(a.Path, b.Path) })
	return &listResponse{entries}, err
}

func oneEntry(entries []*entry, err error) (*entryResponse, error) {
	if err != nil {
		return nil, err
	}
	if len(entries) != 1 {
		return nil, errMalformed
	}
	return &entryResponse{entries[0]}, nil
}

func (s server) onPaths(ctx context.Context, to target, operation string, paths []string, more ...string) ([]*entry, error) {
	args := []string{operation}
	for _, name := range paths {
		name, err := s.absolute(ctx, to, name)
		if err != nil {
			return nil, err
		}
		args = append(args, name)
	}
	records, err := s.runScript(ctx, to, append(args, more...)...)
	if err != nil {
		return nil, err
	}
	return parseEntries(records)
}

// absolute resolves a path against the sandbox's working directory, or with a leading ~ its user's home.
func (s server) absolute(ctx context.Context, to target, name string) (string, error) {
	return s.resolver(ctx, to)(name)
}

// resolver returns absolute for many paths. It asks the sandbox at most once.
func (s server) resolver(ctx context.Context, to target) func(name string) (string, error) {
	ask := sync.OnceValues(func() ([]string, error) { return s.runScript(ctx, to, "places") })
	return func(name string) (string, error) {
		if path.IsAbs(name) {
			return tidy(name), nil
		}
		places, err := ask()
		switch {
		case err != nil:
			return "", err
		case len(places) != 2:
			return "", errMalformed
		case inHome(name):
			return tidy(places[1] + name[1:]), nil
		}
		return tidy(places[0] + "/" + name), nil
	}
}

// tidy is path.Clean for an absolute path, but it keeps each "..". After a symbolic link, only the sandbox knows where that leads.
func tidy(name string) string {
	parts := slices.DeleteFunc(strings.Split(name, "/"), func(part string) bool { return part == "" || part == "." })
	return "/" + strings.Join(parts, "/")
}

// expandHome is for a path that the public API will resolve.
func (s server) expandHome(ctx context.Context, to target, name string) (string, error) {
	if inHome(name) {
		return s.absolute(ctx, to, name)
	}
	return name, nil
}

func inHome(name string) bool { return name == "~" || strings.HasPrefix(name, "~/") }

// runScript runs filesystem.sh in the sandbox, and returns its records.
func (s server) runScript(ctx context.Context, to target, args ...string) ([]string, error) {
	var stdout, stderr bytes.Buffer
	keepIn := func(buffer *bytes.Buffer) output {
		return func(p []byte) error {
			if buffer.Write(p); buffer.Len() > maxScriptOutputBytes {
				return sandbox.BadRequest("the listing is over %d bytes", maxScriptOutputBytes)
			}
			return nil
		}
	}
	command := s.client.NewCommand(&apiv1.ExecRequest{Id: to.id, User: to.user, TimeoutS: scriptTimeoutS, Command: append([]string{"sh", "-c", script, "sh"}, args...)})
	exit, err := command.Follow(ctx, keepIn(&stdout), keepIn(&stderr))
	if err != nil {
		command.Abandon()
	}
	complaint := strings.ToValidUTF8(strings.TrimSpace(stderr.String()), "?")
	switch code := exit.GetExitCode(); {
	case err != nil:
		return nil, s.blame(ctx, to.id, err)
	case code == exitNotFound:
		return nil, sandbox.NotFound("%.1000s", complaint)
	case code == exitFileExists:
		return nil, sandbox.Conflict("%.1000s", complaint)
	case code != 0 || exit.GetReason() != apiv1.Reason_completed:
		return nil, s.blame(ctx, to.id, sandbox.BadRequest("%s failed (%s): %.1000s", args[0], exit.GetReason(), complaint))
	}
	records := strings.Split(stdout.String(), recordEnd)
	return records[:len(records)-1], nil
}

// The script runs the sandbox's own programs, so it may print anything.
var errMalformed = sandbox.BadRequest("the sandbox's sh, find or stat printed something unexpected")

func parseEntries(records []string) (entries []*entry, _ error) {
	byPath := map[string]*entry{}
	for i := 0; i < len(records); i++ {
		kind, rest, _ := strings.Cut(records[i], " ")
		switch {
		case kind == "entry":
			e := parseEntry(rest)
			if e == nil {
				return nil, errMalformed
			}
			entries, byPath[e.Path] = append(entries, e), e
		case kind == "link" && i+1 < len(records):
			i++
			targetMode, name, _ := strings.Cut(rest, " ")
			mode, _ := strconv.ParseUint(targetMode, 16, 32)
			if e := byPath[tidy(name)]; e != nil { // or else it is newer than the entries
				e.Type, e.SymlinkTarget = fileType(mode), records[i]
			}
		default:
			return nil, errMalformed
		}
	}
	return entries, nil
}

// parseEntry reads a mode in hexadecimal, a size, a time, an owner, a group and a path.
func parseEntry(text string) *entry {
	fields := strings.SplitN(text, " ", 6)
	if len(fields) < 6 {
		return nil
	}
	mode, modeErr := strconv.ParseUint(fields[0], 16, 32)
	size, sizeErr := strconv.ParseInt(fields[1], 10, 64)
	modifiedS, timeErr := strconv.ParseInt(fields[2], 10, 64)
	if modeErr != nil || sizeErr != nil || timeErr != nil {
		return nil
	}
	permissions := fs.FileMode(mode).Perm()
	kind := map[uint64]fs.FileMode{syscall.S_IFDIR: fs.ModeDir, syscall.S_IFLNK: fs.ModeSymlink}[mode&syscall.S_IFMT]
	name := tidy(fields[5])
	return &entry{
		Name: path.Base(name), Path: name, Type: fileType(mode), Size: size, Mode: uint64(permissions), Permissions: (kind | permissions).String(),
		Owner: fields[3], Group: fields[4], ModifiedTime: time.Unix(min(max(modifiedS, earliestS), latestS), 0).UTC(),
	}
}

// fileType is given the mode of a link's target, or 0 if it has none.
func fileType(mode uint64) string {
	switch mode & syscall.S_IFMT {
	case syscall.S_IFDIR:
		return "FILE_TYPE_DIRECTORY"
	case 0, syscall.S_IFLNK:
		return "FILE_TYPE_SYMLINK"
	}
	return "FILE_TYPE_FILE"
}
