package collector

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/results/segment"
)

// A store that has lost one of its servers takes writes, and fails reads of intact objects just as it fails those of damaged ones.
// The difference is that it fails many.

const (
	// sampleSize is how many other segments are tried, and maxFailingInSample how many of those may be damaged too.
	sampleSize, maxFailingInSample = 64, 1
	// Names that share this many characters were written in the same minute.
	sameMinutePrefix = 8
)

// ruleOutOutage returns nil if the store reads the segments that were written at about the same time as an object that has failed.
func (c *collector) ruleOutOutage(ctx context.Context, name string) error {
	sample, err := c.segmentsNear(ctx, name)
	if err != nil {
		return err
	}
	if len(sample) == 0 {
		sample = []string{name} // a bad sector leaves the rest of it readable
	}
	var sound, failing atomic.Int32
	var group errgroup.Group
	group.SetLimit(maxReads)
	for _, other := range sample {
		group.Go(func() error {
			data, err := c.getInTime(ctx, extentKey{name: other, length: 1}, make([]byte, 1))
			if err != nil {
				failing.Add(1)
			} else if len(data) > 0 {
				sound.Add(1)
			}
			return err
		})
	}
	err = group.Wait()
	if failing.Load() > maxFailingInSample || failing.Load() >= sound.Load() && err != nil {
		return fmt.Errorf("the store also fails %d of %d segments that were tried, so part of it seems to be down: %w", failing.Load(), len(sample), err)
	}
	return nil
}

// segmentsNear returns up to sampleSize other segments. It looks further from an object's time until it has that many.
func (c *collector) segmentsNear(ctx context.Context, name string) (names []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for shared := sameMinutePrefix; shared >= 0 && len(names) < sampleSize; shared-- {
		names, err = c.store.Find(ctx, c.folder(), name[:shared])
		if err != nil {
			return nil, err
		}
		names = slices.DeleteFunc(names, func(other string) bool {
			id, ok := segment.ParseName(other)
			return !ok || id.Index || other == name
		})
	}
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:min(len(names), sampleSize)], nil
}
