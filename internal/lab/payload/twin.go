package payload

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Stage runs the Twins of one root directory. They share one lock, which dies with this process.
type Stage struct {
	alive, reports int
	lock           int64
	closing        sync.Once
}

// OpenStage connects to the observer of a root directory.
func OpenStage(root string) (*Stage, error) {
	s := &Stage{lock: rand.Int64() >> 1}
	var err error
	s.alive, err = openFile(root, AliveFile, unix.O_RDONLY|unix.O_NONBLOCK)
	if err != nil {
		return nil, err
	}
	// Opened for reading too, so that a write never raises SIGPIPE.
	s.reports, err = openFile(root, ReportsFile, unix.O_RDWR|unix.O_NONBLOCK)
	if err != nil {
		return nil, errors.Join(err, unix.Close(s.alive))
	}
	lock := unix.Flock_t{Type: unix.F_RDLCK, Start: s.lock, Len: 1}
	if err := unix.FcntlFlock(uintptr(s.alive), unix.F_OFD_SETLK, &lock); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func openFile(root, name string, flags int) (int, error) {
	path := filepath.Join(root, name)
	fd, err := unix.Open(path, flags|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return fd, nil
}

// Close is called after the last Twin has ended. It may be called again, and on nil.
func (s *Stage) Close() (err error) {
	if s != nil {
		s.closing.Do(func() { err = errors.Join(unix.Close(s.alive), unix.Close(s.reports)) })
	}
	return err
}

// A Twin is a payload with no process. Whoever starts one keeps its time.
type Twin struct {
	Spec
	stage *Stage
	id    string
	nonce uint64
}

// Start reports that the Twin runs as sandbox id. On a nil Stage it runs unobserved.
func (t *Twin) Start(stage *Stage, id string) {
	t.stage, t.id, t.nonce = stage, id, rand.Uint64()|1
	t.report(Started)
}

// Finish ends the Twin at the end of its lifetime, and returns its output.
func (t *Twin) Finish() (stdout, stderr []byte) {
	stdout, stderr = t.Output(t.nonce)
	t.report(Finished)
	t.stage = nil
	return stdout, stderr
}

// Stop ends the Twin with no output, unless it has finished.
func (t *Twin) Stop() { t.report(Stopped) }

func (t *Twin) report(event Event) {
	if t.stage == nil {
		return
	}
	b := Report{Event: event, Nonce: t.nonce, Lock: t.stage.lock, At: Monotonic(), ID: t.id, Key: t.Key}.encode()
	// It cannot block, so Go's scheduler need not be woken for it. The observer notices when the pipe has been full.
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(t.stage.reports), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)))
}
