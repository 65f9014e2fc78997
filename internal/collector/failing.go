package collector

import (
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swarmbox/swarmbox/internal/store"
)

// A store's error for one object may be damage or an outage, and only time tells them apart. Meanwhile a reader is told that the
// extent is failing. Its feed then goes on, and comes back for that extent.

const (
	// serverErrorsFor is how long an extent must keep getting a server's error before it is looked at as damage. It outlasts the
	// reboot of one of a store's machines. A filesystem's I/O error says more, and needs no such wait.
	serverErrorsFor = 10 * time.Minute
	// A spell of failures ends once nobody has met one for spellEndsAfter. Each earlier spell counts as earlierSpellCountsFor,
	// so that a reader that seldom comes gets a verdict too, and two short outages do not add up to one.
	spellEndsAfter, earlierSpellCountsFor = 5 * time.Minute, time.Minute
	forgetFailureAfter                    = 24 * time.Hour
	// failingPatience is how long a reader waits for a new try at an extent that is failing.
	failingPatience = 250 * time.Millisecond
)

// failures has the extents whose last read failed in a way that may be their own. A server can take long to fail a read, and few
// reads can wait for it at once. So its failure counts for the object's other extents too, until one of them has been read.
type failures struct {
	mu       sync.Mutex
	byExtent map[extentKey]failure
	prunedAt time.Time
	watched  map[string]bool // the objects for which watchSlowVerdicts is running
}

type failure struct {
	first, last   time.Time // of the latest spell
	earlierSpells int
	err           error
	verdict       *verdict // until a reader has been told
}

// A verdict has the records of an extent that were given up.
type verdict struct {
	damaged []extentKey
	// tookLong says that their errors together took recheckPatience or more, and failSlowly that one of them did.
	tookLong, failSlowly bool
}

func (f failure) isOld() bool { return time.Since(f.last) > spellEndsAfter }

// wholeObject stands for every extent of an object.
func (key extentKey) wholeObject() extentKey { return extentKey{name: key.name} }

// latest returns an extent's own failure, or else its object's. The caller holds mu.
func (fs *failures) latest(key extentKey) failure {
	if own := fs.byExtent[key]; !own.isOld() {
		return own
	}
	return fs.byExtent[key.wholeObject()]
}

// note returns how long the extent itself has been failing in a way that may be damage.
func (fs *failures) note(key extentKey, err error) time.Duration {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	now := time.Now()
	if fs.byExtent == nil {
		fs.byExtent = map[extentKey]failure{}
	}
	if now.Sub(fs.prunedAt) > spellEndsAfter {
		fs.prunedAt = now
		maps.DeleteFunc(fs.byExtent, func(_ extentKey, f failure) bool { return now.Sub(f.last) > forgetFailureAfter })
	}
	f := fs.byExtent[key]
	switch {
	case !store.MayBeDamage(f.err):
		f = failure{first: now}
	case f.isOld():
		f.first, f.earlierSpells = now, f.earlierSpells+1
	}
	f.last, f.err = now, err
	fs.byExtent[key] = f
	if !store.IsIOError(err) {
		fs.byExtent[key.wholeObject()] = f
	}
	return now.Sub(f.first) + time.Duration(f.earlierSpells)*earlierSpellCountsFor
}

func (fs *failures) takeVerdict(key extentKey) *verdict { return fs.swapVerdict(key, nil) }

func (fs *failures) swapVerdict(key extentKey, v *verdict) (old *verdict) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f, failing := fs.byExtent[key]
	if failing {
		old, f.verdict = f.verdict, v
		fs.byExtent[key] = f
	}
	return old
}

// beginWatch returns false if the object is being watched already.
func (fs *failures) beginWatch(name string) bool {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.watched == nil {
		fs.watched = map[string]bool{}
	}
	was := fs.watched[name]
	fs.watched[name] = true
	return !was
}

// nextToWatch returns any of an object's records that failed slowly and has a verdict. If there is none, the watch is over.
func (fs *failures) nextToWatch(name string) (record extentKey, found bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for key, f := range fs.byExtent {
		if key.name == name && f.verdict != nil && f.verdict.failSlowly && time.Since(f.last) < forgetFailureAfter {
			return f.verdict.damaged[rand.N(len(f.verdict.damaged))], true
		}
	}
	delete(fs.watched, name)
	return record, false
}

func (fs *failures) dropVerdicts(name string) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for key, f := range fs.byExtent {
		if key.name == name && f.verdict != nil {
			f.verdict = nil
			fs.byExtent[key] = f
		}
	}
}

// patienceFor returns how long a reader waits for an extent that is failing, or zero if it is not.
func (fs *failures) patienceFor(key extentKey) time.Duration {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	switch {
	case fs.latest(key).isOld():
		return 0
	case fs.byExtent[key].verdict != nil:
		return recheckTimeout
	}
	return failingPatience
}

func (fs *failures) forget(key extentKey) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	delete(fs.byExtent, key)
	delete(fs.byExtent, key.wholeObject())
}

// errorFor returns what to tell the reader of an extent that is failing, and otherwise nil.
func (fs *failures) errorFor(key extentKey) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f := fs.latest(key)
	if f.isOld() {
		return nil
	}
	return status.Errorf(codes.DataLoss, "reading %s: %v", key.name, f.err)
}
