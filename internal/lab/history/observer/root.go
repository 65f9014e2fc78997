package observer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/lab/payload"
)

// pipeBytes holds 65,536 reports, and takes memory only as it fills. Without privileges a pipe
// may be limited to less.
const pipeBytes = 8 << 20

// A root is one worker's payload directory, and the payloads that are alive in it.
type root struct {
	worker string
	out    *history.Writer
	clock  history.Clock

	alive         *os.File
	reports       *os.File
	reportsFD     int
	capacityBytes int
	locks         map[int64]*holders
}

// holders are the live payloads that hold one lock, by nonce. Only twins share a lock.
type holders struct {
	procs map[uint64]*history.Proc
	// held is the last time that the lock was seen to be held.
	held history.Time
}

func (r *root) open(dir, program string) error {
	// A root is mounted read-only, so it brings its own mount points.
	for _, name := range []string{"", "proc", "dev", "tmp", "work"} {
		if err := os.MkdirAll(filepath.Join(dir, name), 0o755); err != nil {
			return err
		}
	}
	alive, fifo := filepath.Join(dir, payload.AliveFile), filepath.Join(dir, payload.ReportsFile)
	// One inode for all workers keeps one copy in memory.
	for _, err := range []error{os.Link(program, filepath.Join(dir, payload.Path)), unix.Mkfifo(fifo, 0o600), unix.Mkfifo(alive, 0o600)} {
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("preparing %s: %w", dir, err)
		}
	}
	var err error
	r.alive, err = os.OpenFile(alive, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	r.reportsFD, err = unix.Open(fifo, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("opening %s: %w", fifo, err)
	}
	// Made non-blocking only afterwards, or Go would poll it and wake for every report.
	r.reports = os.NewFile(uintptr(r.reportsFD), fifo)
	for size := pipeBytes; size >= os.Getpagesize(); size /= 2 {
		r.capacityBytes, err = unix.FcntlInt(uintptr(r.reportsFD), unix.F_SETPIPE_SZ, size)
		if err == nil {
			break
		}
	}
	return errors.Join(err, unix.SetNonblock(r.reportsFD, true),
		os.Chmod(dir, 0o755), os.Chmod(program, 0o755), os.Chmod(alive, 0o644), os.Chmod(fifo, 0o666))
}

// collect empties the pipe in one read, so a read that is well short of its capacity proves that
// no payload has found it full.
func (r *root) collect(buffer []byte) {
	n, err := unix.Read(r.reportsFD, buffer)
	switch {
	case err == unix.EAGAIN || err == unix.EINTR:
		return
	case err != nil:
		r.gap("reading reports: " + err.Error())
		return
	case n > r.capacityBytes-os.Getpagesize():
		r.gap("the pipe of reports was full")
	case n%payload.ReportBytes != 0:
		r.gap("something other than a payload wrote to the pipe of reports")
	}
	for rest := buffer[:n]; len(rest) >= payload.ReportBytes; rest = rest[payload.ReportBytes:] {
		r.apply(payload.DecodeReport((*[payload.ReportBytes]byte)(rest)))
	}
}

func (r *root) apply(report payload.Report) {
	at := r.clock.FromMonotonic(report.At)
	h := r.locks[report.Lock]
	if h == nil {
		h = &holders{procs: map[uint64]*history.Proc{}}
		r.locks[report.Lock] = h
	}
	if report.Event == payload.Started {
		p := &history.Proc{Key: report.Key, ID: report.ID, Worker: r.worker, Nonce: report.Nonce, PID: report.PID, Started: at}
		r.out.Add(p)
		p.Alive = at
		h.procs[p.Nonce] = p
		return
	}
	p := h.procs[report.Nonce]
	if p == nil {
		r.gap("the end of " + report.ID + " was reported, but not its start")
		return
	}
	p.Alive = at
	if report.Event == payload.Finished {
		p.Finished = at
	}
	if isTwin := p.PID == 0; isTwin {
		p.Gone = at
		r.out.Add(p)
		delete(h.procs, p.Nonce)
	}
}

// probe asks the kernel which payloads still hold their locks.
func (r *root) probe(buffer []byte) {
	before := r.clock.Now()
	var freed []int64
	for offset, h := range r.locks {
		lock := unix.Flock_t{Type: unix.F_WRLCK, Start: offset, Len: 1}
		if err := unix.FcntlFlock(r.alive.Fd(), unix.F_OFD_GETLK, &lock); err != nil {
			r.gap("probing a lock: " + err.Error())
		}
		if lock.Type == unix.F_UNLCK {
			freed = append(freed, offset)
		} else {
			h.held = before
		}
	}
	if len(freed) == 0 {
		return
	}
	after := r.clock.Now()
	r.collect(buffer) // Their last words may still be in the pipe.
	for _, offset := range freed {
		r.release(offset, after)
	}
}

// release writes the last records of a lock's holders.
func (r *root) release(offset int64, gone history.Time) {
	h := r.locks[offset]
	for _, p := range h.procs {
		p.Alive, p.Gone = max(p.Alive, h.held), gone
		r.out.Add(p)
	}
	delete(r.locks, offset)
}

func (r *root) gap(why string) {
	r.out.Add(&history.Gap{Worker: r.worker, At: r.clock.Now(), Why: why})
}

func (r *root) close() (err error) {
	for offset := range r.locks {
		r.release(offset, 0)
	}
	for _, file := range []*os.File{r.alive, r.reports} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
