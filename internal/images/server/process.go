package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/process/goruntime"
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	processName = "swarmbox-images"
	// A file's name is a serial number, the worker's descriptor of the file for its tables, and the image's sum.
	nameFormat = "%d-%d-%x"
	// These are the server's ends of its pipes to the worker.
	answersFD, needsFD = 0, 4
	// maxCPUs bounds what sandboxes' reads take outside their own limits. One checks over 1 GB a second.
	maxCPUs = 4
	// monitorSlack is short beside a slow disk's read, or only maxCPUs of those would be under way at once.
	monitorSlack = 400 * time.Microsecond
	// maxReads are in progress at once, each of at most maxReadBytes. One image's loop device sends at most 128, so reads that
	// wait for the store leave room for those of other images.
	maxReads, maxReadBytes = 16 << 10, 256 << 10
)

// Any program that can start a server is one too, a test's as well.
func init() {
	if len(os.Args) == 1 && os.Args[0] == processName {
		if err := serve(); err != nil {
			log.Fatalf("%s: %v", processName, err)
		}
		os.Exit(0)
	}
}

// serve returns when the worker has gone.
func serve() error {
	_ = os.WriteFile("/proc/self/comm", []byte(processName), 0) // it is only for people
	// A service manager sends these to all of a worker's processes, and the worker then lets its sandboxes finish.
	signal.Ignore(syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP)
	if err := dieIfStopped(); err != nil {
		return err
	}
	if err := exitWithWorker(); err != nil {
		return err
	}
	if err := errors.Join(unix.SetNonblock(answersFD, true), unix.SetNonblock(needsFD, true)); err != nil {
		return err
	}
	d := &directory{worker: &asker{to: os.NewFile(needsFD, "needs")}, composing: make(chan struct{}, maxCPUs), hints: make(chan *nodev1.ChunksNeeded, maxGroupsWatched)}
	go func() {
		for hint := range d.hints {
			send(d.worker.to, hint)
		}
	}()
	// A thread that waits for a request keeps its place among GOMAXPROCS until Go's monitor takes that back, which a calm monitor
	// does late. So one place is left over: go-fuse has one more such thread than the GOMAXPROCS that it finds.
	runtime.GOMAXPROCS(maxCPUs - 2)
	_, err := fs.Mount("/dev/fd/3", d, &fs.Options{MountOptions: fuse.MountOptions{
		MaxBackground: maxReads, MaxWrite: maxReadBytes, ExtraCapabilities: fuse.CAP_ASYNC_DIO, DisableSplice: true,
	}})
	if err != nil {
		return err
	}
	runtime.GOMAXPROCS(maxCPUs)
	goruntime.CalmMonitor(monitorSlack)
	// Go's poller hands an answer to its read on the thread that it wakes, unless that is init's, which is locked.
	var answers sync.WaitGroup
	answers.Go(func() { d.worker.readAnswers(os.NewFile(answersFD, "answers")) })
	answers.Wait()
	return nil
}

// exitWithWorker is for a worker that cannot finish dying, and so close its pipes, because it waits for a read that waits for it.
func exitWithWorker() error {
	stat, err := os.Open(fmt.Sprintf("/proc/%d/stat", os.Getppid()))
	if err != nil {
		return err
	}
	go func() {
		for !isDying(stat) {
			time.Sleep(2 * time.Second)
		}
		os.Exit(0)
	}()
	return nil
}

// dieIfStopped has the kernel kill this process if it does not run for as long as a lease. A process that waits for some
// reads cannot be killed, so a stopped server would otherwise keep fenced sandboxes from going.
func dieIfStopped() error {
	death := struct {
		value         uintptr
		signal, event int32 // an event of 0 is SIGEV_SIGNAL
		_             [48]byte
	}{signal: int32(unix.SIGKILL)}
	var timer int32
	if _, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&death)), uintptr(unsafe.Pointer(&timer))); errno != 0 {
		return os.NewSyscallError("timer_create", errno)
	}
	const every = 500 * time.Millisecond
	go func() {
		for after := (unix.ItimerSpec{Value: unix.NsecToTimespec(int64(timing.Lease + every))}); ; time.Sleep(every) {
			_, _, _ = unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(timer), 0, uintptr(unsafe.Pointer(&after)), 0, 0, 0) // its arguments are valid
		}
	}()
	return nil
}

// A directory has a file for any name that describes an image. Each name is found only once.
type directory struct {
	fs.Inode
	worker    *asker
	hints     chan *nodev1.ChunksNeeded // for the worker
	composing chan struct{}             // holds a token for each tree in memory
	indexes   sync.Map                  // of weak.Pointer[images.Index], by sum, so that images share those of their layers
}

func (d *directory) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	var serial, fd int
	var sum []byte
	if _, err := fmt.Sscanf(name, nameFormat, &serial, &fd, &sum); err != nil || d.GetChild(name) != nil {
		return nil, unix.ENOENT
	}
	f := &file{name: name, directory: d}
	if err := f.compose(fd, sum); err != nil {
		f.OnForget()
		return nil, f.fail(err)
	}
	f.describe(&out.Attr)
	return d.NewInode(ctx, f, fs.StableAttr{Mode: unix.S_IFREG}), 0
}

type file struct {
	fs.Inode
	name      string
	directory *directory
	opened    []*os.File
	indexes   []*images.Index
	disk      *images.Disk
	startup   startup
	waits     *Waits
	walks     walks
	opens     opens
	reported  sync.Once
}

func (f *file) describe(attributes *fuse.Attr) {
	attributes.Mode, attributes.Size = unix.S_IFREG|0o400, uint64(f.disk.Bytes())
}

func (f *file) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	f.describe(&out.Attr)
	return 0
}

// Open leaves caching to the filesystem on the disk, and lets a close go by without a request.
func (f *file) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO | fuse.FOPEN_NOFLUSH, 0
}

func (f *file) Read(_ context.Context, _ fs.FileHandle, into []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	f.noteWalk(offset)
	n, err := f.disk.ReadAt(into, offset)
	if err != nil && err != io.EOF {
		return nil, f.fail(err)
	}
	f.noteOpen(offset, into[:n])
	return fuse.ReadResultData(into[:n]), 0
}

func (f *file) OnForget() {
	for _, opened := range f.opened {
		opened.Close()
	}
}

// fail tells the worker first, so that it knows before any sandbox can act on the error.
func (f *file) fail(why error) syscall.Errno {
	f.reported.Do(func() { fmt.Printf("%s %.400s\n", f.name, strings.ReplaceAll(why.Error(), "\n", "; ")) })
	return unix.EIO
}
