// Package server shows the disks of images as files, by FUSE, for loop devices to mount. Every read is checked, so the kernel never
// gets a wrong byte. A read of a chunk that is missing or damaged waits until the worker has fetched it. One that fails gives EIO,
// as do all reads once the server is dead.
//
// The server is a process of its own: this program, started again. A worker that is stopped then holds up no read of what it has. And a worker
// that dies cannot deadlock, as it would by closing a loop device that waits for its own answer.
// server.go is the worker's side, process.go and compose.go are the server's, and needs.go is how it asks for chunks.
// walks.go and opens.go guess the next reads.
package server

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Device is what a host needs.
const Device = "/dev/fuse"

// A Server starts its process when that is first needed, and again if it has died. It is ready as it is, and safe for concurrent use.
type Server struct {
	mu      sync.Mutex
	current *process
	opened  int
}

// A process has one FUSE filesystem, which is mounted nowhere that has a name. So the kernel frees it however the worker ends.
type process struct {
	cmd      *exec.Cmd
	root     *os.File
	lifeline *os.File // which also carries the answers to its needs
	files    sync.Map // of *File, by name
	stat     *os.File // its /proc/PID/stat

	mu       sync.Mutex
	reports  int // the pipe on which it names each file whose read has failed, before it fails the read; -1 once it has ended
	received string
	failures map[string]error // by file name
}

var errEnded = errors.New("the process that serves its image has ended")

// An UnfitError says that an image's layers make no filesystem, however sound they and the worker are.
type UnfitError string

func (e UnfitError) Error() string { return string(e) }

// unfitMark begins the report of one.
const unfitMark = "unfit: "

// A Source is what an image's disk is made of.
type Source struct {
	Image *nodev1.ImageFile
	// Layers has a file for each layer of the manifest, with its index and any of its chunks. Tables is an empty file.
	Layers []*os.File
	Tables *os.File
	// Fetch returns once a layer's file has some chunks. NoteReads is told which were read soon after the mount.
	Fetch     func(layer int, chunks []uint32) error
	NoteReads func(layer int, chunks []uint32)
	// Expect, if it is set, is told of chunks that are likely to be read next.
	Expect func(layer int, chunks []uint32)
}

// A Mount is a disk that a runtime has mounted.
type Mount struct {
	// Root and Waits are nil if the runtime only pretends.
	Root    *os.File
	Waits   *Waits
	Failure func() error
	Unmount func()
}

// A File is an image's disk.
type File struct {
	*os.File
	*Waits
	device  atomic.Pointer[string]
	source  *Source
	process *process
}

// Open returns an image's disk. The caller may close it as soon as a loop device has it.
func (s *Server) Open(source *Source) (*File, error) {
	waits, memory, err := newWaits()
	defer memory.Close()
	if err != nil {
		return nil, err
	}
	if err := writeOrder(source, memory); err != nil {
		return nil, err
	}
	s.mu.Lock()
	if s.current != nil && s.current.failure("") != nil {
		s.current.stop()
		s.current = nil
	}
	if s.current == nil {
		s.current, err = start()
	}
	s.opened++
	p, name := s.current, fmt.Sprintf(nameFormat, s.opened, source.Tables.Fd(), source.Image.Sha256)
	s.mu.Unlock()
	if err != nil {
		return nil, fmt.Errorf("start the server of images: %w", err)
	}
	// Not by os.Open, whose poll of the file would be one more request to the server.
	fd, openErr := -1, error(nil)
	raw, _ := p.root.SyscallConn() // fails only for nil
	err = raw.Control(func(root uintptr) {
		if fd, openErr = unix.Openat(int(root), name, unix.O_RDONLY|unix.O_CLOEXEC, 0); openErr == nil {
			// This fails, so the kernel drops the name. It then forgets the file at its last close, and the server closes the layers.
			_ = unix.Fstatat(int(root), name, new(unix.Stat_t), 0)
		}
	})
	if err := errors.Join(err, openErr); err != nil {
		defer p.forget(name)
		return nil, fmt.Errorf("open an image's disk: %w", errors.Join(err, p.failure(name)))
	}
	file := &File{File: os.NewFile(uintptr(fd), name), Waits: waits, source: source, process: p}
	p.files.Store(name, file)
	return file, nil
}

// Failure returns why a read of the disk has failed, or nil. It knows before the reader does, and never waits for the server.
func (f *File) Failure() error { return f.process.failure(f.Name()) }

// Forget is called once the disk is no longer mounted.
func (f *File) Forget() { f.process.forget(f.Name()) }

func (p *process) forget(name string) {
	p.files.Delete(name)
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.failures, name)
}

// Close ends the process, after which every read fails.
func (s *Server) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current != nil {
		s.current.stop()
		s.current = nil
	}
}

func start() (_ *process, err error) {
	fd, err := unix.Open(Device, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &os.PathError{Op: "open", Path: Device, Err: err}
	}
	// Only the server keeps this, so that its death ends the connection.
	connection := os.NewFile(uintptr(fd), Device)
	defer connection.Close()
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("pipe", err)
	}
	reports := os.NewFile(uintptr(ends[1]), "reports")
	defer reports.Close()
	_ = unix.SetNonblock(ends[0], true) // cannot fail on a new pipe
	p := &process{reports: ends[0], failures: map[string]error{}}
	defer func() {
		if err != nil {
			p.stop()
		}
	}()
	if p.root, err = mount(fd); err != nil {
		return nil, err
	}
	lifeline, ours, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer lifeline.Close()
	p.lifeline = ours
	needs, needing, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer needing.Close()
	go p.meetNeeds(needs)
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{processName}, Env: []string{}, Dir: "/", SysProcAttr: &syscall.SysProcAttr{Setsid: true},
		Stdin: lifeline, Stdout: reports, Stderr: os.Stderr, ExtraFiles: []*os.File{connection, needing},
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p.cmd = cmd
	p.stat, err = os.Open(fmt.Sprintf("/proc/%d/stat", cmd.Process.Pid))
	go cmd.Wait() // how it ended makes no difference
	return p, err
}

func mount(connection int) (*os.File, error) {
	context, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("fsopen fuse", err)
	}
	defer unix.Close(context)
	for key, value := range map[string]string{"fd": strconv.Itoa(connection), "rootmode": "40000", "user_id": "0", "group_id": "0"} {
		err = errors.Join(err, unix.FsconfigSetString(context, key, value))
	}
	if err := errors.Join(err, unix.FsconfigSetFlag(context, "allow_other"), unix.FsconfigCreate(context)); err != nil {
		return nil, fmt.Errorf("mount FUSE: %w", err)
	}
	fd, err := unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_RDONLY|unix.MOUNT_ATTR_NODEV|unix.MOUNT_ATTR_NOSUID)
	if err != nil {
		return nil, os.NewSyscallError("fsmount", err)
	}
	return os.NewFile(uintptr(fd), "images"), nil
}

func (p *process) failure(name string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.readReports()
	if p.failures[name] == nil && (p.reports < 0 || isDying(p.stat)) {
		return errEnded
	}
	return p.failures[name]
}

// isDying is true from the moment of a process's kill or crash. A server's reads fail from then on, and its pipes close only later.
func isDying(stat *os.File) bool {
	var buffer [2048]byte
	n, _ := stat.ReadAt(buffer[:], 0)
	fields := strings.Fields(string(buffer[bytes.LastIndexByte(buffer[:n], ')')+1 : n]))
	const exitCode = 52 - 3 // proc_pid_stat(5) counts from 1, and from before the name
	if len(fields) <= exitCode {
		return true
	}
	// A process that is only stopped has that signal there.
	code, _ := strconv.Atoi(fields[exitCode])
	status := syscall.WaitStatus(code)
	return status.ExitStatus() > 0 || status.Signal() == syscall.SIGKILL
}

func (p *process) readReports() {
	var buffer [256]byte
	for p.reports >= 0 {
		n, err := unix.Read(p.reports, buffer[:])
		if err == unix.EAGAIN {
			break
		} else if n <= 0 {
			p.closeReports()
			break
		}
		p.received += string(buffer[:n])
	}
	for {
		line, rest, whole := strings.Cut(p.received, "\n")
		if !whole {
			return
		}
		name, why, _ := strings.Cut(line, " ")
		p.failures[name], p.received = errors.New(why), rest
		if why, isUnfit := strings.CutPrefix(why, unfitMark); isUnfit {
			p.failures[name] = UnfitError(why)
		}
	}
}

func (p *process) closeReports() {
	if p.reports >= 0 {
		unix.Close(p.reports)
		p.reports = -1
	}
}

func (p *process) stop() {
	if p.cmd != nil {
		_ = p.cmd.Process.Kill() // it may be dead already
	}
	p.lifeline.Close()
	p.root.Close()
	p.stat.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closeReports()
}
