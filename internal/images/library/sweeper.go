package library

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/store"
)

// The store says when it was last swept, and what was garbage then. So any collector can go on, however often they restart.
const (
	lookEvery                  = 10 * time.Minute
	sweeperName, garbagePrefix = "sweeper", "garbage-"
	// garbageInPart names fit in maxRecordBytes.
	garbageInPart = 800
	// The ballast keeps room in a full store for the dooms that let layers be deleted.
	ballastName, ballastBytes = "ballast", 256 << 10
)

func (s *shelf) sweepLoop(ctx context.Context, self string, logger *slog.Logger) {
	for w := (&sweeper{shelf: s}); ctxtime.Sleep(ctx, lookEvery/2+mathrand.N(lookEvery)); {
		if err := w.sweepIfDue(ctx, self); err != nil && ctx.Err() == nil {
			logger.Warn("cannot sweep the store for unused images", "error", err)
		}
	}
}

func (w *sweeper) sweepIfDue(ctx context.Context, self string) error {
	claim, err := w.read(ctx, sweeperName, maxRecordBytes)
	if err != nil && err != errDamaged && !store.MayBeDamage(err) {
		return err
	}
	var claimedS int64
	_, _ = fmt.Sscan(string(claim), &claimedS) // one that is missing is long ago
	if min(age(claimedS).Abs(), time.Since(w.triedAt)) < sweepEvery {
		return nil
	}
	w.triedAt = time.Now()
	if err := w.recallGarbage(ctx); err != nil {
		return err
	}
	w.isFull = w.claim(ctx, self) != nil
	err = w.sweep(ctx)
	if w.isFull {
		_ = w.putBallast(ctx) // before others take what has been freed
	}
	w.noteGarbage(ctx)
	return err
}

func (w *sweeper) putBallast(ctx context.Context) error {
	ballast := make([]byte, ballastBytes)
	rand.Read(ballast) // or a store that compresses would keep no room
	return w.put(ctx, ballastName, ballast)
}

// claim spares other collectors a sweep. It fails if the store is full, or nearly.
func (w *sweeper) claim(ctx context.Context, self string) error {
	if err := w.putBallast(ctx); err != nil {
		return err
	}
	return w.write(ctx, sweeperName, fmt.Appendln(nil, time.Now().Unix(), self))
}

// A garbagePart is some of what one sweep found.
type garbagePart struct {
	MarkedAt time.Time
	Since    map[string]time.Time
}

// recallGarbage takes the latest sweep's findings. If those are old, workers may have had no way to renew their holds since.
func (w *sweeper) recallGarbage(ctx context.Context) error {
	names, err := w.find(ctx, garbagePrefix)
	for _, name := range names {
		var part garbagePart
		data, _ := w.read(ctx, name, maxRecordBytes) // without it, some graces start again
		switch {
		case json.Unmarshal(data, &part) != nil:
		case part.MarkedAt.After(w.markedAt):
			w.markedAt, w.garbageSince = part.MarkedAt, part.Since
		case part.MarkedAt.Equal(w.markedAt):
			maps.Copy(w.garbageSince, part.Since)
		}
	}
	if age(w.markedAt.Unix()).Abs() > sweepGrace {
		clear(w.garbageSince)
	}
	return err
}

// noteGarbage ignores failures, since this collector remembers.
func (w *sweeper) noteGarbage(ctx context.Context) {
	earlier, _ := w.find(ctx, garbagePrefix)
	_ = tryEach(ctx, earlier, w.remove)
	for names := range slices.Chunk(slices.Collect(maps.Keys(w.garbageSince)), garbageInPart) {
		part := garbagePart{w.markedAt, map[string]time.Time{}}
		for _, name := range names {
			part.Since[name] = w.garbageSince[name]
		}
		data, _ := json.Marshal(part) // it cannot fail
		if w.write(ctx, garbagePrefix+rand.Text(), data) != nil {
			return
		}
	}
}
