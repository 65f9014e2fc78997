package collector

import (
	"maps"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swarmbox/swarmbox/internal/store"
)

// A store's error for one object may be damage or an outage, and nothing tells them apart. So it never makes a result lost.
// A reader is told that the extent is failing. Its feed then goes on, and comes back for that extent.

const (
	forgetFailureAfter = 5 * time.Minute
	// failingPatience is how long a reader waits for a new try at an extent that is failing.
	failingPatience = 250 * time.Millisecond
	// retryFailingAfter spares an ailing store. Every page of every reader asks for each extent that it has passed over.
	retryFailingAfter = time.Second
)

// failures has the extents whose last read failed in a way that may be their own. A server can take long to fail a read, and few
// reads can wait for it at once. So its failure counts for the object's other extents too, until one of them has been read.
type failures struct {
	mu       sync.Mutex
	byExtent map[extentKey]failure
	prunedAt time.Time
}

type failure struct {
	at  time.Time
	err error
	// whole says that none of the extent's records could be read by itself either.
	whole bool
}

func (f failure) isOld() bool { return time.Since(f.at) > forgetFailureAfter }

// wholeObject stands for every extent of an object.
func (key extentKey) wholeObject() extentKey { return extentKey{name: key.name} }

func (fs *failures) note(key extentKey, err error, whole bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	now := time.Now()
	if fs.byExtent == nil {
		fs.byExtent = map[extentKey]failure{}
	}
	if now.Sub(fs.prunedAt) > forgetFailureAfter {
		fs.prunedAt = now
		maps.DeleteFunc(fs.byExtent, func(_ extentKey, f failure) bool { return f.isOld() })
	}
	fs.byExtent[key] = failure{now, err, whole}
	if !store.IsIOError(err) {
		fs.byExtent[key.wholeObject()] = failure{at: now, err: err}
	}
}

func (fs *failures) forget(key extentKey) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	delete(fs.byExtent, key)
	delete(fs.byExtent, key.wholeObject())
}

// justFailed reports whether it is too soon to try an extent again.
func (fs *failures) justFailed(key extentKey) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f := fs.byExtent[key]
	return f.whole && time.Since(f.at) < retryFailingAfter
}

// errorFor returns what to tell the reader of an extent that is failing, and otherwise nil.
func (fs *failures) errorFor(key extentKey) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f := fs.byExtent[key]
	if f.isOld() {
		f = fs.byExtent[key.wholeObject()]
	}
	if f.isOld() {
		return nil
	}
	return status.Errorf(codes.DataLoss, "reading %s: %v", key.name, f.err)
}
