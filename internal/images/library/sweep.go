package library

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A sweep marks the layers that live records name, and deletes those that have stayed unmarked for sweepGrace.
//
// The store has no transactions, so it races with whoever is about to name a layer. The sweep writes the layer's doom, and then
// reads the holds. The other writes a hold, and then reads the doom (adopt). So one of them sees the other, and gives way.
// A doom lapses by itself, long after its sweep has stopped deleting, so a dead sweeper blocks nobody, and any number may run.
const (
	sweepEvery, sweepTimeout = time.Hour, time.Hour
	// sweepGrace outlasts a scheduler's memory of an image, and gives workers time to renew their holds after an outage.
	sweepGrace = 3 * time.Hour
	// The gap between these is how far clocks may differ.
	deleteWithin, doomLasts = 5 * time.Minute, 15 * time.Minute
	doomedAtOnce            = 256
	sweepCallsAtOnce        = 64

	// More records than this that give errors are an outage, and not damage.
	maxUnreadable = 16

	doomPrefix = "doomed-"
)

// A sweeper remembers since when each layer and other object has seemed to be garbage.
type sweeper struct {
	*shelf
	garbageSince map[string]time.Time
	markedAt     time.Time // when that was last brought up to date
	triedAt      time.Time
	// isFull says that the store may be refusing holds. A layer that loses its last record may then be in use, so its grace does not begin.
	isFull bool
}

// isLive takes a record that may be nil.
func isLive(record *nodev1.ImageRecord) bool {
	if record.GetUntilS() != 0 {
		return age(record.UntilS) < 0
	}
	return age(record.GetUsedS()) <= keepFor
}

// readRenewed is readRecord, but gives a step's root the time of its last use. If that is unknown, the root is live.
func (w *sweeper) readRenewed(ctx context.Context, name string) (*nodev1.ImageRecord, error) {
	record, err := w.readRecord(ctx, name)
	root, isRoot := strings.CutPrefix(withoutCopy(name), rootPrefix)
	if record == nil || isLive(record) || !isRoot || !sandbox.IsBuiltRoot(root) {
		return record, err
	}
	until, err := w.keptUntil(ctx, root, record)
	if store.MayBeDamage(err) {
		until, err = time.Now().Add(keepFor), nil
	}
	record.UntilS = until.Unix()
	return record, err
}

func (s *shelf) checkNotDoomed(ctx context.Context, key string) error {
	doom, err := s.read(ctx, doomPrefix+key, maxRecordBytes)
	if err == errDamaged { // a sweep that is still writing it has yet to read the holds
		return nil
	}
	var atS int64
	if _, scanErr := fmt.Sscan(string(doom), &atS); scanErr == nil && age(atS) < doomLasts {
		return errDoomed
	}
	return err
}

func (w *sweeper) sweep(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	before := w.garbageSince
	w.garbageSince = map[string]time.Time{} // so a sweep that cannot mark starts the grace again
	isDue := func(name string) bool {
		since, ok := before[name]
		if !ok {
			since = time.Now()
		}
		w.garbageSince[name] = since
		return time.Since(since) >= sweepGrace
	}
	names, err := w.find(ctx, "")
	if err != nil {
		return err
	}
	var records, litter []string
	layers := map[string][]string{} // the objects of each
	for _, name := range names {
		if rest, ok := strings.CutPrefix(name, layerPrefix); ok {
			key, _, _ := strings.Cut(rest, "-")
			layers[key] = append(layers[key], name)
		} else if strings.HasPrefix(name, recordPrefix) {
			records = append(records, name)
		}
	}
	for _, name := range names {
		if key, isDoom := strings.CutPrefix(name, doomPrefix); isDoom && layers[key] == nil || strings.HasPrefix(name, probePrefix) || strings.HasPrefix(name, piecePrefix) {
			litter = append(litter, name)
		}
	}
	failed := tryEach(ctx, buriedRoots(records), w.removeBuried)
	marked, dead, err := w.mark(ctx, records, layers)
	if err != nil {
		return err
	}
	w.markedAt = time.Now()
	var due []string
	for key := range layers {
		if _, wasGarbage := before[key]; !marked[key] && (wasGarbage || !w.isFull) && isDue(key) {
			due = append(due, key)
		}
	}
	litter = slices.DeleteFunc(append(litter, oneCopyOfEach(dead)...), func(name string) bool { return !isDue(name) })
	err = tryEach(ctx, litter, func(ctx context.Context, name string) error {
		if record, ok := strings.CutPrefix(name, recordPrefix); ok && !strings.HasPrefix(record, convertedPrefix) {
			if now, err := w.readRenewed(ctx, record); err != nil || isLive(now) { // it has been used since the marking
				return err
			}
		}
		return w.remove(ctx, name)
	})
	for some := range slices.Chunk(due, doomedAtOnce) {
		err = cmp.Or(err, w.deleteLayers(ctx, some, layers))
	}
	return cmp.Or(failed, err)
}

// mark returns the layers that some records keep, and the records that are of no more use.
func (w *sweeper) mark(ctx context.Context, records []string, stored map[string][]string) (marked map[string]bool, dead []string, err error) {
	var mu sync.Mutex
	marked = map[string]bool{}
	unreadable, sound := map[string]error{}, map[string]bool{}
	err = each(ctx, records, func(ctx context.Context, name string) error {
		record, err := w.readRenewed(ctx, strings.TrimPrefix(name, recordPrefix))
		layers := layersOf(record.GetImage().GetFile())
		mu.Lock()
		defer mu.Unlock()
		if record != nil {
			sound[withoutCopy(name)] = true
		}
		switch isConverted := strings.HasPrefix(name, recordPrefix+convertedPrefix); {
		case store.MayBeDamage(err) && len(unreadable) < maxUnreadable:
			unreadable[name] = err
			return nil
		case isConverted && len(layers) > 0 && stored[layerKey(layers[0])] != nil:
		case isConverted || !isLive(record):
			dead = append(dead, name)
		default:
			for _, layer := range layers {
				marked[layerKey(layer)] = true
			}
			for _, sum := range record.Held {
				marked[hex.EncodeToString(sum)] = true
			}
		}
		return err
	})
	for name, why := range unreadable {
		if err == nil && !sound[withoutCopy(name)] && !canDoWithout(name) {
			err = fmt.Errorf("put back or delete the object %s, which may keep any layer: %w", name, why)
		}
	}
	return marked, dead, err
}

func withoutCopy(name string) string { return strings.TrimSuffix(name, path.Ext(name)) }

// oneCopyOfEach makes a record's second copy begin its grace only once the first has gone. A deletion can land just after the record
// has been written again, as a tag is by a build, and must then leave a copy.
func oneCopyOfEach(records []string) []string {
	slices.Sort(records)
	return slices.CompactFunc(records, func(a, b string) bool { return withoutCopy(a) == withoutCopy(b) })
}

// canDoWithout reports whether a record that cannot be read keeps no layer that a registry lacks. Several records keep each pulled image.
func canDoWithout(name string) bool {
	var untilS int64
	if _, err := fmt.Sscanf(name, recordPrefix+holdPrefix+"%d-", &untilS); err == nil {
		return age(untilS) > 0
	}
	return !strings.HasPrefix(name, recordPrefix+holdPrefix) && !strings.HasPrefix(name, recordPrefix+rootPrefix)
}

func (w *sweeper) deleteLayers(ctx context.Context, keys []string, objects map[string][]string) error {
	ctx, cancel := context.WithTimeout(ctx, deleteWithin)
	defer cancel()
	nowS := time.Now().Unix()
	var doomed sync.Map
	dropBallast := sync.OnceValue(func() error { return w.remove(ctx, ballastName) })
	undoomed := tryEach(ctx, keys, func(ctx context.Context, key string) error {
		switch err := w.checkNotDoomed(ctx, key); err {
		case nil:
			doom := func() error { return w.write(ctx, doomPrefix+key, fmt.Append(nil, nowS)) }
			if err = doom(); err != nil && dropBallast() == nil {
				err = doom()
			}
			if err == nil {
				doomed.Store(key, true)
			}
			return err
		case errDoomed: // another sweep has it, and a rewrite would hide that for a moment
			return nil
		default:
			return err
		}
	})
	holds, err := w.find(ctx, recordPrefix+holdPrefix)
	if err != nil {
		return err
	}
	held, _, err := w.mark(ctx, holds, nil)
	if err != nil {
		return err
	}
	err = tryEach(ctx, keys, func(ctx context.Context, key string) error {
		if _, ours := doomed.Load(key); !ours || held[key] {
			return nil
		}
		for _, name := range append([]string{objectOf(key, 0)}, objects[key]...) {
			if age(nowS) > deleteWithin { // by the wall clock, which runs on while a machine is suspended
				return context.DeadlineExceeded
			}
			if err := w.remove(ctx, name); err != nil {
				return fmt.Errorf("deleting %s: %w", name, err)
			}
		}
		return nil
	})
	return cmp.Or(undoomed, err)
}

// tryEach returns the first error, but goes on, so that one object cannot keep all the others.
func tryEach(ctx context.Context, names []string, do func(ctx context.Context, name string) error) error {
	var group errgroup.Group
	group.SetLimit(sweepCallsAtOnce)
	for _, name := range names {
		group.Go(func() error { return do(ctx, name) })
	}
	return group.Wait()
}

// each stops at the first error.
func each(ctx context.Context, names []string, do func(ctx context.Context, name string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(sweepCallsAtOnce)
	for _, name := range names {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return do(ctx, name)
		})
	}
	return group.Wait()
}
