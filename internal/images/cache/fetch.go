package cache

import (
	"bufio"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	readBytes = 1 << 20
	// silenceLimit is how long a source may send nothing before the next is tried.
	silenceLimit, findTimeout = 5 * time.Second, time.Second
	// While every source is busy they are tried again after about this long, which grows to the second figure.
	firstPause, longestPause = 50 * time.Millisecond, 2 * time.Second
	// giveUpAfter is how long a fetch goes on without getting a byte.
	giveUpAfter = time.Minute
	// flushEveryBytes keeps an image from piling up in memory, where it would hold up the fsync of a result.
	flushEveryBytes = 8 << 20
)

// A source is the ReadImage call of a worker or a collector.
type source func(context.Context, *nodev1.ReadImageRequest, ...grpc.CallOption) (grpc.ServerStreamingClient[nodev1.ReadResponse], error)

// A download is a file that is filled in order, by as many sources as it takes.
type download struct {
	wanted   *nodev1.ImageFile
	file     *os.File
	checker  *io.PipeWriter // a write to it fails soon after a chunk that is damaged
	checked  chan error
	bytes    uint64
	progress *atomic.Uint64 // the same, for others to read
}

// fetch takes an image from other workers if it can. Should one of them send wrong bytes, it starts again
// with collectors alone.
func (c *Cache) fetch(image *nodev1.Image, e *entry) error {
	err := c.download(image, e, true)
	if errors.Is(err, images.ErrDamaged) {
		c.Logger.Warn("an image arrived damaged", "digest", image.Digest)
		return c.download(image, e, false)
	}
	return err
}

func (c *Cache) download(image *nodev1.Image, e *entry, fromWorkers bool) error {
	file, err := os.OpenFile(c.path(e), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	arriving, checker := io.Pipe()
	defer checker.Close()
	d := &download{wanted: image.File, file: file, checker: checker, checked: make(chan error, 1), progress: &e.fetched}
	go func() {
		err := check(arriving, image.File)
		arriving.CloseWithError(images.ErrDamaged)
		d.checked <- err
	}()
	for pause, progressAt := firstPause, time.Now(); ; pause = min(pause*3/2, longestPause) {
		busy, before := false, d.bytes
		var failure error
		for _, read := range c.sources(image, fromWorkers) {
			err := d.take(c.ctx, read)
			if _, local := errors.AsType[*os.PathError](err); local || err == nil || err == images.ErrDamaged {
				return err
			}
			busy, failure = busy || apiv1.ErrorOf(err).Code == apiv1.Error_refused, err
		}
		if d.bytes > before {
			progressAt = time.Now()
		} else if !busy || time.Since(progressAt) > giveUpAfter {
			return cmp.Or(failure, errors.New("it has no source"))
		}
		if !ctxtime.Sleep(c.ctx, pause/2+rand.N(pause)) {
			return c.ctx.Err()
		}
	}
}

// sources lists some workers that have lately had the image, and then the collectors.
func (c *Cache) sources(image *nodev1.Image, withWorkers bool) (sources []source) {
	if withWorkers {
		for _, holder := range c.find(image, nil) {
			if holder.Address != c.Self.Address {
				sources = append(sources, c.Worker(holder).ReadImage)
			}
		}
	}
	for _, address := range image.Collectors {
		sources = append(sources, c.Collector(&nodev1.Peer{Cell: image.Cell, Address: address}).ReadImage)
	}
	return sources
}

// find asks the first of the image's collectors that answers. Without an answer the collectors have more to send.
func (c *Cache) find(image *nodev1.Image, holder *nodev1.Peer) []*nodev1.Peer {
	for _, address := range image.Collectors {
		ctx, cancel := context.WithTimeout(c.ctx, findTimeout)
		resp, err := c.Collector(&nodev1.Peer{Cell: image.Cell, Address: address}).FindImage(ctx, &nodev1.FindImageRequest{Sha256: image.File.Sha256, Holder: holder})
		cancel()
		if err == nil {
			return resp.Holders
		}
	}
	return nil
}

func (c *Cache) announce(image *nodev1.Image) { c.find(image, c.Self) }

// take returns nil once the file is whole and right.
func (d *download) take(ctx context.Context, read source) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(silenceLimit, cancel)
	defer silence.Stop()
	stream, err := read(ctx, &nodev1.ReadImageRequest{File: d.wanted, Offset: d.bytes})
	if err != nil {
		return err
	}
	for d.bytes < d.wanted.Bytes {
		part, err := stream.Recv()
		if err != nil {
			return err
		}
		if len(part.Data) == 0 {
			return images.ErrDamaged
		}
		silence.Stop()
		if err := d.write(part.Data); err != nil {
			return err
		}
		silence.Reset(silenceLimit)
	}
	d.checker.Close()
	if <-d.checked != nil {
		return images.ErrDamaged
	}
	return nil
}

func (d *download) write(data []byte) error {
	if _, err := d.file.Write(data); err != nil {
		return err
	}
	if _, err := d.checker.Write(data); err != nil {
		return err
	}
	before := d.bytes
	d.bytes += uint64(len(data))
	d.progress.Store(d.bytes)
	if d.bytes/flushEveryBytes > before/flushEveryBytes {
		_ = unix.SyncFileRange(int(d.file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE) // it only paces
	}
	return nil
}

func isIntact(path string, wanted *nodev1.ImageFile) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	// The page cache can be right while the disk is wrong.
	dropCache := func() { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }
	dropCache()
	defer dropCache()
	return check(bufio.NewReaderSize(file, readBytes), wanted) == nil
}

func check(pack io.Reader, wanted *nodev1.ImageFile) error {
	if len(wanted.Sha256) != len(images.Sum{}) {
		return images.ErrDamaged
	}
	return images.Check(pack, images.Sum(wanted.Sha256))
}

// Send passes an image to another worker, unless too many are being sent.
func (c *Cache) Send(req *nodev1.ReadImageRequest, send func(*nodev1.ReadResponse) error) error {
	c.mu.Lock()
	e := c.entries[hex.EncodeToString(req.File.GetSha256())]
	has := e != nil && e.state == ready
	c.mu.Unlock()
	if !has {
		return sandbox.NotFound("the worker no longer has the image")
	}
	file, err := os.Open(c.path(e))
	if err != nil {
		return sandbox.NotFound("%v", err)
	}
	defer file.Close()
	var buffer []byte
	return c.sender.Send(req, func(offset uint64) ([]byte, error) {
		buffer = slices.Grow(buffer[:0], readBytes)[:readBytes] // not before the receiver is let in
		n, err := file.ReadAt(buffer, int64(offset))
		if n == 0 {
			return nil, err
		}
		return buffer[:n], nil
	}, send)
}
