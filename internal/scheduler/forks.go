package scheduler

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/images/names"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/dispatch"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A fork is a create in a snapshot. A snapshot's image never changes, so a scheduler remembers it, and asks again only to hear of a loss.
// So it is with a built image, which is remembered under its root.

const (
	// An answer is renewed after so long, by whether the snapshot is stored, has an image, or has neither.
	storedGoodFor, pendingGoodFor, unreadyGoodFor = 15 * time.Second, time.Second, 20 * time.Millisecond
	// forkPatience is how long a create waits for an answer.
	forkPatience, retryForkAfter = 750 * time.Millisecond, time.Second
	maxKnownSnapshots            = 16 << 10
)

type snapshotCache struct {
	mu    sync.Mutex
	known map[string]*knownSnapshot
}

type knownSnapshot struct {
	found               *nodev1.FoundSnapshot // the latest answer, which outlasts an error
	err                 *apiv1.Error
	isTag               bool
	firstAt, answeredAt time.Time
	asOf                time.Time     // found was true at some time since
	asking              chan struct{} // nil unless it is being looked for
}

// entry is called with mu held.
func (c *snapshotCache) entry(name string) *knownSnapshot {
	if c.known[name] == nil {
		if c.known == nil {
			c.known = map[string]*knownSnapshot{}
		} else if len(c.known) >= maxKnownSnapshots {
			c.makeRoom()
		}
		c.known[name] = &knownSnapshot{firstAt: time.Now()}
	}
	return c.known[name]
}

// makeRoom forgets stored snapshots last, since their forks go on from memory while the store is down.
func (c *snapshotCache) makeRoom() {
	maps.DeleteFunc(c.known, func(_ string, k *knownSnapshot) bool { return !k.isStored() })
	maps.DeleteFunc(c.known, func(string, *knownSnapshot) bool { return len(c.known) > maxKnownSnapshots*3/4 })
}

func (k *knownSnapshot) goodFor() time.Duration {
	if k.isTag {
		return sandbox.TagMovesWithin / 4
	}
	return storedGoodFor
}

func (k *knownSnapshot) isFresh() bool {
	age, hasImage := time.Since(k.answeredAt), k.found.GetImage().GetFile() != nil && !sandbox.IsDraft(k.found.Image)
	return age < unreadyGoodFor || hasImage && age < min(pendingGoodFor, k.goodFor()) || k.isStored() && age < k.goodFor()
}

// isStored reports whether forks can go on even if a look-up fails.
func (k *knownSnapshot) isStored() bool {
	return k.found.GetState() == apiv1.Snapshot_stored && k.found.Image.GetFile() != nil
}

func (s *Scheduler) noteSnapshot(name string, found *nodev1.FoundSnapshot, err error) {
	s.snapshots.note(name, time.Now(), found, err)
}

func (c *snapshotCache) note(name string, askedAt time.Time, found *nodev1.FoundSnapshot, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	k := c.entry(name)
	if sandbox.IsBuiltRoot(name) && askedAt.Before(k.asOf) {
		return
	}
	k.err, k.answeredAt = apiv1.ErrorOf(err), time.Now()
	if k.found.GetError() != nil && sandbox.IsSnapshot(name) { // its loss is final, and this answer may be older
		return
	}
	if err == nil {
		k.found, k.asOf = &nodev1.FoundSnapshot{State: found.State, Image: imageOrDraft(found), Error: found.Error}, askedAt
	} else if k.isStored() {
		k.err = nil
	}
}

// lookUpSnapshot begins to renew an answer if that is due. The channel is nil unless the caller should wait for it.
func (s *Scheduler) lookUpSnapshot(ctx context.Context, name string, isTag bool) (*knownSnapshot, <-chan struct{}) {
	c := &s.snapshots
	c.mu.Lock()
	defer c.mu.Unlock()
	k := c.entry(name)
	if k.isTag = isTag; k.asking == nil && !k.isFresh() {
		k.asking = make(chan struct{})
		go func() {
			askedAt := time.Now()
			found, err := s.findForForks(context.WithoutCancel(ctx), name)
			c.note(name, askedAt, found, err)
			c.mu.Lock()
			defer c.mu.Unlock()
			close(k.asking)
			k.asking = nil
		}()
	}
	if k.isStored() && time.Since(k.answeredAt) < 2*k.goodFor() { // or else it may long have been removed
		return k, nil
	}
	return k, k.asking
}

func (s *Scheduler) findForForks(ctx context.Context, name string) (*nodev1.FoundSnapshot, error) {
	if sandbox.IsBuiltRoot(name) {
		return s.findBuilt(ctx, name)
	}
	found, err := s.findSnapshot(ctx, name)
	return s.confirmWithin(holderPatience, name, found), err
}

// isMadeHere reports whether an image is in no registry.
func isMadeHere(image string) bool { return sandbox.IsSnapshot(image) || sandbox.IsBuilt(image) }

// pinSnapshots is pinImages for forks. It begins the look-ups, and finish waits for them.
func (s *Scheduler) pinSnapshots(ctx context.Context, creates []*dispatch.Create) (finish func()) {
	type fork struct {
		*dispatch.Create
		known  *knownSnapshot
		asking <-chan struct{}
	}
	var forks []fork
	for _, c := range creates {
		if name := c.Spec.Image; isMadeHere(name) {
			if sandbox.IsBuilt(name) {
				name = sandbox.BuiltRoot(sandbox.TenantOf(c.Spec.Run), name)
			}
			known, asking := s.lookUpSnapshot(ctx, name, sandbox.IsTagged(c.Spec.Image))
			forks, c.Spec.RegistryAuth = append(forks, fork{c, known, asking}), nil
		}
	}
	if len(forks) == 0 {
		return func() {}
	}
	arrivedAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, forkPatience)
	return func() {
		defer cancel()
		for _, f := range forks {
			if f.asking != nil {
				select {
				case <-f.asking:
				case <-ctx.Done():
				}
			}
			f.Blocked = s.pinSnapshot(ctx, f.known, f.Spec, arrivedAt)
		}
	}
}

func (s *Scheduler) pinSnapshot(ctx context.Context, k *knownSnapshot, spec *sandbox.Spec, arrivedAt time.Time) *apiv1.Error {
	s.snapshots.mu.Lock()
	found, err := k.found, k.err
	if k.isTag && arrivedAt.Sub(k.asOf) > sandbox.TagMovesWithin {
		found, err = nil, cmp.Or(err, sandbox.Unavailable("the store has yet to say what %s stands for now", spec.Image))
	}
	s.snapshots.mu.Unlock()
	if found != nil && sandbox.IsSnapshot(spec.Image) { // first, so that a stranger learns nothing of its state
		switch why := s.checkSnapshotsTenant(ctx, spec.Image, found); {
		case why.GetRetryable():
			found, err = nil, why
		case why != nil:
			return why
		}
	}
	switch err := cmp.Or(whyUnusable(spec.Image, found), err); {
	case err.GetCode() == apiv1.Error_expired || err.GetCode() == apiv1.Error_not_found: // as for any missing image, since expired would be about the key
		return sandbox.BadRequest("%s", err.Message)
	case err != nil && !err.Retryable:
		return err
	case err != nil:
		refusal := sandbox.Refused("%s", err.Message)
		refusal.RetryAfterS = retryForkAfter.Seconds()
		return refusal
	case found.GetImage().GetFile() == nil:
		return sandbox.ImageOnItsWay(&apiv1.Image{Name: spec.Image, Step: stepReadingTheSnapshot}, time.Since(k.firstAt))
	case sandbox.IsSnapshot(spec.Image) && found.Image.Tenant != sandbox.TenantOf(spec.Run):
		return errNoSnapshot(spec.Image)
	}
	image := found.Image.CloneVT()
	if id, err := sandbox.ParseSnapshot(spec.Image); err == nil {
		image.Cell = id.Cell
		if found.State == apiv1.Snapshot_stored {
			image.SourceCells = nil
		}
		if _, address := s.view.Owner(id); address == "" && found.State == apiv1.Snapshot_stored {
			image.Maker = nil
		}
	}
	image.Collectors = s.view.Collectors(image.Cell)
	return names.Pinner(image)(spec)
}
