package images

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// A disk can give wrong bytes with no error, and no change in the file's times. So the images in use are scrubbed:
// read again in the background, and compared with their checksums. One that differs is treated as if it had been written to.

const (
	scrubEvery = 5 * time.Minute
	// After each read a scrub rests so many times as long as that took, which leaves the disk to sandboxes and results.
	scrubRestFactor, longestScrubRest = 19, 10 * time.Second
)

func (c *Cache) keepScrubbing() {
	for ctxtime.Sleep(c.ctx, scrubEvery) {
		for _, file := range c.takeUsed() {
			file.scrub(c.ctx)
		}
	}
}

// takeUsed returns the images that sandboxes have used since the last call.
func (c *Cache) takeUsed() (files []*mountedFile) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range c.entries {
		if e.state == ready && (e.used || e.users > 0) {
			files = append(files, e.file)
		}
		e.used = false
	}
	return files
}

// scrub concludes nothing from an error. The image may have been evicted, and a sandbox whose own read fails is lost anyway.
func (m *mountedFile) scrub(ctx context.Context) {
	hash := sha256.New()
	err := copyFromDisk(&restingWriter{ctx: ctx, to: hash, wokeAt: time.Now()}, m.file)
	if err == nil && !bytes.Equal(hash.Sum(nil), m.wanted.Sha256) {
		m.damaged.Store(true)
	}
}

// A restingWriter paces a scrub.
type restingWriter struct {
	ctx    context.Context
	to     io.Writer
	wokeAt time.Time
}

func (w *restingWriter) Write(data []byte) (int, error) {
	n, err := w.to.Write(data)
	if !ctxtime.Sleep(w.ctx, min(scrubRestFactor*time.Since(w.wokeAt), longestScrubRest)) {
		return n, w.ctx.Err()
	}
	w.wokeAt = time.Now()
	return n, err
}
