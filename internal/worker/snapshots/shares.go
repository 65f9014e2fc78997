package snapshots

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A share that nothing uses is kept for keepIdleFor, if it is among the last maxIdle and nothing else wants its room.
// Later forks mount the snapshot's image, as on any other worker.
const keepIdleFor, maxIdle = 2 * time.Minute, 32

// A Share is a snapshot as forks on its own worker have it: layers above an image that they share with their parent, page cache and all.
type Share struct {
	shares *shares
	digest string
	base   *nodev1.Image
	below  *Share // nil if its own layer lies on base
	layer  runtime.Layer
	// size is that of its own layer, and total that of all.
	size, total size
	// pack makes its image, once.
	pack func() (*nodev1.Image, error)
	// hurry ends any wait before it is packed and stored.
	hurry func()

	// Guarded by the mu of shares.
	users, forks int
	expiry       *time.Timer // nil while it has users
	isClosed     bool
	packed       newLayer
	cleanUps     []func()
}

// shares are those of a table. They are a diskspace.Cache.
type shares struct {
	mu       sync.Mutex
	byDigest map[string]*Share // those in which forks may start
	idle     []*Share          // oldest first
	closing  []chan struct{}   // each is closed when a share has been
}

// ShareFor returns nil unless a spec can start in a share. That is kept until its Release.
func (t *Table) ShareFor(spec *sandbox.Spec, image *nodev1.Image) *Share {
	if !sandbox.IsSnapshot(spec.Image) {
		return nil
	}
	t.shares.mu.Lock()
	v := t.shares.byDigest[image.Digest]
	t.shares.mu.Unlock()
	if v == nil {
		return nil
	}
	if len(spec.Preload) > 0 { // whose templates start in its image
		v.hurry()
		return nil
	}
	if !v.hold() {
		return nil
	}
	if v.failure() != nil {
		v.Release()
		v.hurry()
		return nil
	}
	if v.countForks(+1) > 1 { // so it is no grader's, and other workers may be next
		v.hurry()
	}
	return v
}

func (v *Share) failure() error {
	for ; v != nil; v = v.below {
		if err := v.layer.Failure(); err != nil {
			return err
		}
	}
	return nil
}

func (v *Share) countForks(more int) int {
	v.shares.mu.Lock()
	defer v.shares.mu.Unlock()
	v.forks += more
	return v.forks
}

// Base is the image that must be mounted for a fork.
func (v *Share) Base() *nodev1.Image { return v.base }

// ForStart returns the context in which to start a fork. It takes a nil share.
func (v *Share) ForStart(ctx context.Context) context.Context {
	if v == nil {
		return ctx
	}
	stack := runtime.Stack{ImageSHA256: v.base.File.Sha256}
	for ; v != nil; v = v.below {
		stack.Layers = append(stack.Layers, v.layer)
	}
	return runtime.WithStack(ctx, stack)
}

// hold fails if the share has been closed. It succeeds for nil.
func (v *Share) hold() bool {
	if v == nil {
		return true
	}
	all := v.shares
	all.mu.Lock()
	defer all.mu.Unlock()
	if v.isClosed {
		return false
	}
	v.users++
	all.wakeLocked(v)
	return true
}

// Release does not wait, and does nothing for nil.
func (v *Share) Release() {
	if v == nil {
		return
	}
	all := v.shares
	all.mu.Lock()
	defer all.mu.Unlock()
	if v.users--; v.users > 0 {
		return
	}
	if all.byDigest[v.digest] != v {
		all.closeLocked(v)
		return
	}
	var expiry *time.Timer
	expiry = time.AfterFunc(keepIdleFor, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if v.expiry == expiry {
			all.closeLocked(v)
		}
	})
	if v.expiry, all.idle = expiry, append(all.idle, v); len(all.idle) > maxIdle {
		all.closeLocked(all.idle[0])
	}
}

// atClose is for one who holds the share.
func (v *Share) atClose(cleanUp func()) {
	v.shares.mu.Lock()
	defer v.shares.mu.Unlock()
	v.cleanUps = append(v.cleanUps, cleanUp)
}

func (all *shares) offer(v *Share) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.byDigest[v.digest] = v
}

// withdraw lets no more forks start in a share, and closes it once nothing uses it.
func (all *shares) withdraw(digest string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if v := all.byDigest[digest]; v != nil && v.users == 0 {
		all.closeLocked(v)
	}
	delete(all.byDigest, digest)
}

func (all *shares) wakeLocked(v *Share) {
	if v.expiry != nil {
		v.expiry.Stop()
		v.expiry, all.idle = nil, slices.DeleteFunc(all.idle, func(other *Share) bool { return other == v })
	}
}

// closeLocked is for a share that has no user. The channel is closed when its room is free.
func (all *shares) closeLocked(v *Share) <-chan struct{} {
	all.wakeLocked(v)
	delete(all.byDigest, v.digest)
	v.isClosed = true
	closed := make(chan struct{})
	all.closing = append(all.closing, closed)
	go func() {
		for _, cleanUp := range slices.Backward(v.cleanUps) {
			cleanUp()
		}
		all.mu.Lock()
		defer all.mu.Unlock()
		all.closing = slices.DeleteFunc(all.closing, func(other chan struct{}) bool { return other == closed })
		close(closed)
	}()
	return closed
}

// UnusedBytes implements diskspace.Cache.
func (all *shares) UnusedBytes() (bytes int64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, v := range all.idle {
		bytes += v.size.dataBytes
	}
	return bytes
}

// EvictUnused implements diskspace.Cache.
func (all *shares) EvictUnused(enough func() bool) {
	for !enough() {
		all.mu.Lock()
		if len(all.idle) == 0 {
			all.mu.Unlock()
			return
		}
		closed := all.closeLocked(all.idle[0])
		all.mu.Unlock()
		<-closed
	}
}

// close is called once nothing holds a share but other shares.
func (all *shares) close() {
	all.mu.Lock()
	clear(all.byDigest)
	for len(all.idle) > 0 {
		all.closeLocked(all.idle[0])
	}
	for len(all.closing) > 0 { // each may add the one below it
		closed := all.closing[0]
		all.mu.Unlock()
		<-closed
		all.mu.Lock()
	}
	all.mu.Unlock()
}
