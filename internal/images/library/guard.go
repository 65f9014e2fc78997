package library

import (
	"cmp"
	"context"
	"errors"

	"github.com/swarmbox/swarmbox/internal/store"
)

// A Guard is a store that fails each call which may have reached the wrong store, or an old copy of the right one.
// That takes several round trips, so many reads can share two checks instead.
type Guard interface {
	store.Store
	// Check returns nil if the store is the right one now.
	Check(context.Context) error
	Unguarded() store.Store
	// Changed makes every copy of the store that was taken before the call an old one.
	Changed(context.Context)
	// Stamp is Changed for a caller that can try again. Every copy that was taken before it succeeds fails CheckStamp.
	Stamp(context.Context) (uint64, error)
	CheckStamp(context.Context, uint64) error
}

// inOneLook has reads that are believed only if the store was the right one before and after them. They must not write.
func (s *shelf) inOneLook(ctx context.Context, read func(*shelf) error) error {
	if err := s.check(ctx); err != nil {
		return err
	}
	if err := read(s.unguarded()); err != nil {
		return err
	}
	return s.check(ctx)
}

// check passes within inOneLook, which has its own.
func (s *shelf) check(ctx context.Context) error {
	guard, ok := s.store.(Guard)
	if !ok {
		return nil
	}
	return s.call(ctx, func(ctx context.Context, _ string) error { return guard.Check(ctx) })
}

// unguarded returns a shelf that is only for reading.
func (s *shelf) unguarded() *shelf {
	guard, ok := s.store.(Guard)
	if !ok {
		return s
	}
	return &shelf{store: guard.Unguarded(), folder: s.folder, decoder: s.decoder}
}

func (s *shelf) changed(ctx context.Context) {
	if guard, ok := s.store.(Guard); ok {
		guard.Changed(ctx)
	}
}

// stampRecord follows writeCopies. It reads the record back, since an old copy may have taken the store's place before the stamp.
func (s *shelf) stampRecord(ctx context.Context, name string) (uint64, error) {
	guard, ok := s.store.(Guard)
	if !ok {
		return 0, nil
	}
	stamp, err := guard.Stamp(ctx)
	if err != nil {
		return 0, err
	}
	if record, err := s.firstCopy(ctx, name, isAny); record == nil {
		return 0, cmp.Or(err, errors.New("the store lacks a record that it has taken"))
	}
	return stamp, nil
}

func (s *shelf) checkStamp(ctx context.Context, stamp uint64) error {
	if guard, ok := s.store.(Guard); ok {
		return guard.CheckStamp(ctx, stamp)
	}
	return nil
}
