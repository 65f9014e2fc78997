package library

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A snapshot is called lost only once the store has its tombstone, which outranks its root. So a root that a hung store writes late,
// or a layer that is put back, does not revive it.
//
// A late root must not be called stored just before its tombstone is written, either. So whoever misses the root writes a doubt and
// then looks again, and whoever finds the root then looks for a doubt. One of them sees the other, and gives way.
//
// A doubt that has lapsed beside a root may be a dead collector's, or its tombstone may still be on its way. So a burial first claims the
// snapshot's fate, with a conditional write, and so does whoever finds such a doubt. The first claim holds. See journal/snapshot-fates.md.
const (
	tombstonePrefix, doubtPrefix, fatePrefix = "tombstone-", "doubt-", "fate-"
	// A sweep deletes the root long before its tombstone lapses.
	tombstoneLasts = 30 * 24 * time.Hour
	doubtLasts     = 2 * storeTimeout
	// lostKeptFor is how long sweeps leave what the store has of a lost snapshot. An operator who has put back the rest can delete its tombstone.
	lostKeptFor = 7 * 24 * time.Hour
)

var errInDoubt = errors.New("the snapshot was stored after its worker had been lost, and its state will be known within a minute")

// FindSnapshot gives no state for a snapshot that may yet be stored.
func (l *Library) FindSnapshot(ctx context.Context, req *nodev1.FindSnapshotRequest) (*nodev1.FoundSnapshot, error) {
	if _, err := sandbox.ParseSnapshot(req.Name); err != nil {
		return nil, err
	}
	found, err := l.findSnapshot(ctx, req, sandbox.SnapshotRoot(req.Name))
	return found, unavailable(err)
}

// FindSnapshotOfOtherCell changes nothing, and fails unless the store has the answer. Only a snapshot's own cell may call it lost.
func (l *Library) FindSnapshotOfOtherCell(ctx context.Context, req *nodev1.FindSnapshotRequest) (*nodev1.FoundSnapshot, error) {
	image, doubt, tombstone, err := l.shelf.readSnapshot(ctx, sandbox.SnapshotRoot(req.Name))
	switch {
	case err != nil:
		return nil, unavailable(err)
	case tombstone != nil:
		return &nodev1.FoundSnapshot{State: apiv1.Snapshot_lost, Image: image, Error: tombstone.Error}, nil
	case image != nil && doubt == nil && !req.Remove:
		if state, err := l.conditionOf(ctx, layersOf(image.File)); state == intact || state == needsMender && !req.NoOtherMender {
			return &nodev1.FoundSnapshot{State: apiv1.Snapshot_stored, Image: image, NeedsMender: state == needsMender}, unavailable(err)
		}
	}
	return nil, sandbox.Unavailable("no collector of its cell answers")
}

// readSnapshot reads a snapshot's root, and then what may outrank that. Each may be nil, and the doubt may have lapsed.
func (s *shelf) readSnapshot(ctx context.Context, root string) (image *nodev1.Image, doubt, tombstone *nodev1.ImageRecord, err error) {
	err = s.inOneLook(ctx, func(s *shelf) error {
		record, rootErr := s.readCopies(ctx, rootPrefix+root)
		image = record.GetImage()
		var reads errgroup.Group
		reads.Go(func() (err error) { doubt, err = s.firstCopy(ctx, doubtPrefix+root, isAny); return err })
		reads.Go(func() (err error) { tombstone, err = s.readCopies(ctx, tombstonePrefix+root); return err })
		if err := errors.Join(rootErr, reads.Wait()); tombstone == nil {
			return err
		}
		return nil
	})
	return image, doubt, tombstone, err
}

func (l *Library) findSnapshot(ctx context.Context, req *nodev1.FindSnapshotRequest, root string) (*nodev1.FoundSnapshot, error) {
	image, doubt, tombstone, err := l.shelf.readSnapshot(ctx, root)
	// In a slow store a burial takes longer than any call, so it goes on for the next one to find.
	burying, cancel := context.WithTimeout(context.WithoutCancel(ctx), doubtLasts/2)
	defer cancel()
	if err == nil && tombstone == nil && image != nil && doubt != nil && !isLive(doubt) {
		if err = l.settleDoubt(burying, root, image); err == nil {
			image, doubt, tombstone, err = l.shelf.readSnapshot(burying, root)
		}
	}
	switch {
	case err != nil:
		return nil, err
	case tombstone != nil:
		return &nodev1.FoundSnapshot{State: apiv1.Snapshot_lost, Image: image, Error: tombstone.Error}, nil
	case image == nil && req.NeverStored:
		return l.bury(burying, root, nil, sandbox.Expired("%s has been deleted", req.Name))
	case image == nil && !req.Abandoned:
		return &nodev1.FoundSnapshot{}, nil
	case image == nil && req.Vouched != nil:
		if err := l.recordAgain(burying, root, req.Vouched); err != nil {
			return nil, err
		}
		req = req.CloneVT()
		req.Vouched = nil
		return l.findSnapshot(burying, req, root)
	case image == nil:
		return l.buryUnlessStored(burying, root, sandbox.Lost("%s was lost with its worker, or the store has lost its record", req.Name))
	case doubt != nil:
		return nil, errInDoubt
	case req.Remove:
		return l.bury(burying, root, image, sandbox.Expired("%s has been deleted", req.Name))
	}
	state, err := l.conditionOf(ctx, layersOf(image.File))
	if state == beyondRepair || state == needsMender && req.NoOtherMender {
		return l.bury(burying, root, image, sandbox.Lost("the store has lost a layer of %s", req.Name))
	}
	return &nodev1.FoundSnapshot{State: apiv1.Snapshot_stored, Image: image, NeedsMender: state == needsMender}, err
}

// recordAgain puts back the root of a snapshot that its worker remembers, if the store has all of its layers.
// It fails if the store is a copy from before the snapshot.
func (l *Library) recordAgain(ctx context.Context, root string, vouched *nodev1.FoundSnapshot) error {
	if err := l.shelf.checkStamp(ctx, vouched.Stamp); err != nil || vouched.Image.GetFile() == nil {
		return err
	}
	until := time.UnixMicro(vouched.Image.ExpiresUs).Add(sandbox.ExpiredSnapshotKeptFor)
	_, err := l.KeepImage(ctx, &nodev1.KeepImageRequest{Root: root, Image: vouched.Image, UntilS: until.Unix()})
	return err
}

func (l *Library) buryUnlessStored(ctx context.Context, root string, why *apiv1.Error) (*nodev1.FoundSnapshot, error) {
	if err := l.shelf.writeCopies(ctx, doubtPrefix+root, &nodev1.ImageRecord{UntilS: time.Now().Add(doubtLasts).Unix()}); err != nil {
		return nil, err
	}
	switch image, _, err := l.Root(ctx, root); {
	case err != nil:
		return nil, err
	case image != nil:
		return nil, errInDoubt
	}
	switch why, err := l.shelf.claimFate(ctx, root, why); {
	case err != nil:
		return nil, err
	case why == nil:
		return nil, errInDoubt
	}
	return l.buryAsFated(ctx, root, nil, why)
}

// settleDoubt finishes a burial that has claimed the fate. Otherwise it keeps any from doing so, and removes the doubt.
func (l *Library) settleDoubt(ctx context.Context, root string, image *nodev1.Image) error {
	why, err := l.shelf.claimFate(ctx, root, nil)
	if why != nil {
		_, err = l.buryAsFated(ctx, root, image, why)
		return err
	}
	if err != nil {
		return err
	}
	tombstone, err := l.shelf.readCopies(ctx, tombstonePrefix+root) // a burial that has ended has removed its claim
	for i := 0; err == nil && tombstone == nil && i < len(rootCopies); i++ {
		err = l.shelf.remove(ctx, recordPrefix+doubtPrefix+root+rootCopies[i])
	}
	return err
}

// claimFate proposes why a snapshot is lost, or nil for stored, and returns the proposal that came first.
func (s *shelf) claimFate(ctx context.Context, root string, why *apiv1.Error) (*apiv1.Error, error) {
	fate, err := s.readRecord(ctx, fatePrefix+root) // for a store that has no conditional write
	if fate != nil || err != nil {
		return fate.GetError(), err
	}
	data, _ := (&nodev1.ImageRecord{Error: why, UntilS: time.Now().Add(doubtLasts).Unix()}).MarshalVT() // it cannot fail
	err = s.call(ctx, func(ctx context.Context, folder string) error {
		return s.store.PutIfAbsent(ctx, folder, recordPrefix+fatePrefix+root, s.encoder.EncodeAll(data, nil))
	})
	if err != nil {
		return nil, err
	}
	if fate, err = s.readRecord(ctx, fatePrefix+root); fate == nil {
		return nil, cmp.Or(err, errInDoubt)
	}
	return fate.Error, nil
}

// buryAsFated leaves only the tombstone to say so, which an operator can delete.
func (l *Library) buryAsFated(ctx context.Context, root string, image *nodev1.Image, why *apiv1.Error) (*nodev1.FoundSnapshot, error) {
	found, err := l.bury(ctx, root, image, why)
	if err == nil {
		_ = l.shelf.remove(ctx, recordPrefix+fatePrefix+root) // or else a sweep does
	}
	return found, err
}

func (l *Library) bury(ctx context.Context, root string, image *nodev1.Image, why *apiv1.Error) (*nodev1.FoundSnapshot, error) {
	err := l.shelf.writeAndStamp(ctx, tombstonePrefix+root, &nodev1.ImageRecord{Error: why, UntilS: time.Now().Add(tombstoneLasts).Unix()})
	return &nodev1.FoundSnapshot{State: apiv1.Snapshot_lost, Image: image, Error: why}, err
}

// buriedRoots returns those of some records' objects that are roots with tombstones.
func buriedRoots(records []string) []string {
	buried := map[string]bool{}
	for _, name := range records {
		if root, ok := strings.CutPrefix(name, recordPrefix+tombstonePrefix); ok {
			buried[recordPrefix+rootPrefix+root] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(records), func(name string) bool { return !buried[name] })
}

// removeBuried deletes one of those, unless its snapshot has been lost for less than lostKeptFor.
func (s *shelf) removeBuried(ctx context.Context, object string) error {
	tombstone, err := s.readCopies(ctx, tombstonePrefix+strings.TrimPrefix(withoutCopy(object), recordPrefix+rootPrefix))
	if err != nil || tombstone.GetError().GetCode() == apiv1.Error_lost && age(tombstone.UsedS) < lostKeptFor {
		return err
	}
	return s.remove(ctx, object)
}
