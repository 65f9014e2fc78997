package cache

import (
	"bytes"
	"cmp"
	"debug/elf"
	"encoding/binary"
	"io"
	"maps"
	"math"
	"os"
	"path"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A running program can wait for the store for any time, but a start has a deadline. So before a create is accepted in an image
// that is not all here, the worker reads what the start will: the tables of users, and what exec reads of the program.

const (
	// An image remembers maxNeeds, and fetches maxFetchingNeeds at once.
	maxNeeds, maxFetchingNeeds = 1024, 8
	// maxInterpreters is how deep Linux follows scripts and then a program's loader.
	maxInterpreters = 6
	maxTableBytes   = 4 << 20
	defaultPath     = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
)

// A need is what a create waits for in a mounted image: all of it, or what its start reads.
type need struct {
	whole              bool
	program, path, dir string
	interpreter        string // of a program that is among the create's own files
}

func needOf(spec *sandbox.Spec, config *apiv1.ImageConfig) need {
	if len(spec.Command) == 0 {
		return need{}
	}
	n := need{program: spec.Command[0], path: cmp.Or(spec.Env["PATH"], defaultPath), dir: config.GetWorkingDir()}
	for _, file := range spec.Files {
		if path.Base(file.Path) == path.Base(n.program) {
			n.interpreter = cmp.Or(readAsExecDoes(bytes.NewReader(file.Content)), n.interpreter)
		}
	}
	return n
}

// fetchOnce reports whether a need has been met, and otherwise sees to it. It is called with mu held, for a ready entry.
func (c *Cache) fetchOnce(e *entry, n need) bool {
	m := e.mount
	met, begun := m.needs[n]
	if begun || m.fetchingNeeds == maxFetchingNeeds || c.ctx.Err() != nil || n.whole && time.Since(e.failedAt) < restAfterFailure {
		return met
	}
	if len(m.needs) >= maxNeeds {
		maps.DeleteFunc(m.needs, func(_ need, met bool) bool { return met })
	}
	if m.fetchingNeeds == 0 {
		e.beginFetching()
	}
	m.needs[n], m.fetchingNeeds, e.failure = false, m.fetchingNeeds+1, nil
	release := c.hold(e, n.whole)
	c.background.Go(func() {
		defer release()
		err := m.fetch(n, &e.progress)
		c.mu.Lock()
		defer c.mu.Unlock()
		m.needs[n], m.fetchingNeeds = true, m.fetchingNeeds-1
		if n.whole { // which the layers tell, since they can be emptied again
			delete(m.needs, n)
		}
		if err != nil {
			e.failure, e.failedAt = err, time.Now()
		}
	})
	return false
}

// fetch leaves any fault of the program for its start to report. A read that fails shows in the mount's Failure.
func (m *mount) fetch(n need, progress *progress) (err error) {
	if n.whole {
		for i := 0; err == nil && i < len(m.layers); i++ {
			err = m.layers[i].fetchAll(m.ctx, m.layers[i].all(), fetchesAtOnce, progress)
		}
		return err
	}
	for _, table := range []string{"/etc/passwd", "/etc/group"} {
		if file := m.open("/", table); file != nil {
			_, _ = io.CopyN(io.Discard, file, maxTableBytes)
			file.Close()
		}
	}
	m.readProgram(n.dir, n.interpreter)
	if strings.Contains(n.program, "/") {
		m.readProgram(n.dir, n.program)
	} else if n.program != "" {
		for dir := range strings.SplitSeq(n.path, ":") {
			m.readProgram(n.dir, path.Join(dir, n.program))
		}
	}
	return nil
}

// open returns nil unless a path leads to a regular file. The kernel keeps it within the image, which has no devices.
func (m *mount) open(dir, name string) *os.File {
	if m.Root == nil {
		return nil
	}
	if !path.IsAbs(name) {
		name = dir + "/" + name
	}
	fd, err := unix.Openat2(int(m.Root.Fd()), name, &unix.OpenHow{
		Flags: unix.O_RDONLY | unix.O_NONBLOCK | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_XDEV,
	})
	if err != nil {
		return nil
	}
	file := os.NewFile(uintptr(fd), name)
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		file.Close()
		return nil
	}
	return file
}

func (m *mount) readProgram(dir, name string) {
	for depth := 0; depth < maxInterpreters && name != ""; depth++ {
		file := m.open(dir, name)
		if file == nil {
			return
		}
		name = readAsExecDoes(file)
		file.Close()
	}
}

// readAsExecDoes returns the program's interpreter, if it has one. elf.NewFile would read more, and is not meant for hostile files.
func readAsExecDoes(file io.ReaderAt) (interpreter string) {
	text := make([]byte, unix.PathMax)
	textAt := func(offset uint64, end string) string {
		n, _ := file.ReadAt(text, int64(offset))
		before, _, _ := bytes.Cut(text[:n], []byte(end))
		return string(before)
	}
	if line, isScript := strings.CutPrefix(textAt(0, "\n"), "#!"); isScript {
		return append(strings.Fields(line), "")[0]
	}
	var header elf.Header64
	if _, err := binary.Decode(text, binary.NativeEndian, &header); err != nil || !bytes.HasPrefix(text, []byte(elf.ELFMAG)) {
		return ""
	}
	const maxSegments = 64
	segments := make([]elf.Prog64, min(header.Phnum, maxSegments))
	_ = binary.Read(io.NewSectionReader(file, int64(header.Phoff&math.MaxInt32), math.MaxInt32), binary.NativeEndian, segments) // or else they stay empty
	for _, segment := range segments {
		switch kind := elf.ProgType(segment.Type); {
		case kind == elf.PT_INTERP:
			interpreter = textAt(segment.Off, "\x00")
		case kind == elf.PT_LOAD && segment.Memsz > segment.Filesz: // exec clears the rest of its last page
			textAt(segment.Off+segment.Filesz-1, "\x00")
		}
	}
	return interpreter
}
