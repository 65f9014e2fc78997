package worker

import (
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

type uploadStream = grpc.BidiStreamingServer[nodev1.UploadPiece, apiv1.ExecEvent]

// Upload gathers all of the content before it acts. So a call that breaks off tears no file, and starts no command on half of its input.
func (w *worker) Upload(stream uploadStream) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	if first.Request == nil || first.Size > math.MaxInt64 {
		return sandbox.BadRequest("an upload must begin with its request and its size")
	}
	content, err := w.newUpload(int64(first.Size))
	if err != nil {
		// This is no refusal, which would say that an earlier attempt had not started the command either.
		return sandbox.Unavailable("the worker has no room for %d bytes, in memory or on its disk: %v", first.Size, err)
	}
	release := sync.OnceFunc(content.release)
	defer release()
	if err := content.receive(stream); err != nil {
		return err
	}
	ctx := runtime.WithContent(stream.Context(), content)
	if req := first.GetExec(); req != nil {
		return w.exec(ctx, req, func(event *apiv1.ExecEvent) error {
			release() // the command has started, and may run for hours
			return stream.Send(event)
		})
	}
	_, err = w.WriteFile(ctx, first.GetWriteFile())
	return err
}

// An upload is a runtime.Content in a file that has no name.
type upload struct {
	file   *os.File
	size   int64
	digest [sha256.Size]byte
	users  atomic.Int32
	repay  func()
}

// newUpload takes memory that no sandbox has requested, or else room on the disk. One of over 100 MiB always takes the disk.
func (w *worker) newUpload(size int64) (*upload, error) {
	u := &upload{size: size, repay: func() {}}
	u.users.Store(1)
	var err error
	if loan := (admission.Supplies{MemoryMiB: size>>20 + 1}); size <= sandbox.MaxFileBytes && w.Borrow(loan) {
		u.repay = func() { w.Repay(loan) }
		err = u.keep(unix.MemfdCreate("swarmbox-upload", unix.MFD_CLOEXEC))
	} else if err = u.keep(unix.Open(w.cfg.Dir, unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o600)); err == nil {
		w.uploadTurn.Lock()
		defer w.uploadTurn.Unlock()
		err = w.images.Disk.Take(diskspace.Snapshots, size, func() error { return unix.Fallocate(int(u.file.Fd()), 0, 0, size) })
	}
	if err != nil {
		u.release()
		return nil, err
	}
	return u, nil
}

func (u *upload) keep(fd int, err error) error {
	if err == nil {
		u.file = os.NewFile(uintptr(fd), "upload")
	}
	return err
}

func (u *upload) receive(stream uploadStream) error {
	if err := stream.Send(&apiv1.ExecEvent{}); err != nil {
		return err
	}
	hash := sha256.New()
	for left := u.size; left > 0; {
		piece, err := stream.Recv()
		if err != nil {
			return sandbox.Unavailable("the request broke off: %v", err)
		}
		if left -= int64(len(piece.Content)); left < 0 {
			return sandbox.BadRequest("the request has more than its %d bytes", u.size)
		}
		if _, err := io.MultiWriter(hash, u.file).Write(piece.Content); err != nil {
			return sandbox.Unavailable("the worker cannot keep the request: %v", err)
		}
	}
	hash.Sum(u.digest[:0])
	return nil
}

func (u *upload) release() {
	if u.users.Add(-1) == 0 {
		u.file.Close()
		u.repay()
	}
}

func (u *upload) Size() int64               { return u.size }
func (u *upload) SHA256() [sha256.Size]byte { return u.digest }

func (u *upload) Open() io.ReadCloser {
	u.users.Add(1)
	return uploadReader{io.NewSectionReader(u.file, 0, u.size), sync.OnceFunc(u.release)}
}

type uploadReader struct {
	section *io.SectionReader
	release func()
}

func (r uploadReader) Read(p []byte) (int, error) {
	n, err := r.section.Read(p)
	if err != nil && err != io.EOF {
		err = fmt.Errorf("%w: %w", runtime.ErrUnreadable, err)
	}
	return n, err
}

// WriteTo makes an eighth of the system calls that io.Copy would.
func (r uploadReader) WriteTo(to io.Writer) (int64, error) {
	return io.CopyBuffer(struct{ io.Writer }{to}, struct{ io.Reader }{r}, make([]byte, 256<<10))
}

func (r uploadReader) Close() error {
	r.release()
	return nil
}
