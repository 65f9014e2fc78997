package collector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/store"
)

// A guardedStore fails every call that may have gone to another store than the cell's: an empty bucket, the directory beneath
// a missing mount, or another cluster's. The cell's store is the one that has an object named after its cell ID. A store can change
// under a running collector, so each call looks for that object again.
type guardedStore struct {
	store.Store
	folder string
	cellID func() string
	// foreign is told whenever the store is found not to be the cell's.
	foreign func(error)
	// trusted is false until the store has passed many checks at once, and again after it has failed one.
	trusted atomic.Bool
	// strayedAt is when a write and its read-back last went to different stores.
	strayedAt atomic.Pointer[time.Time]
}

// waryFor is how long each write is then read back many times.
const waryFor = time.Hour

// listIDsAfter is how long the read of the cell ID has to itself. Some stores take nearly all of putTimeout to fail one.
const listIDsAfter = time.Second

var errForeignStore = errors.New("it is not the cell's store")

// A foreignStore is an errForeignStore that says which cell IDs the store has.
type foreignStore struct {
	folder, own string
	found       []string
}

func (foreignStore) Unwrap() error { return errForeignStore }

func (f foreignStore) Error() string {
	return fmt.Sprintf("%v: the cell's ID is %s, and the store has %v. Bring the cell's store back, "+
		"or to give up its results make the empty object %s/%s in this one", errForeignStore, f.own, f.found, f.folder, idPrefix+f.own)
}

// check returns nil if the store is the cell's.
func (g *guardedStore) check(ctx context.Context) error {
	id := g.cellID()
	if id == "" {
		return errNoLedger
	}
	// A read is cheaper than a listing. But only the name counts, so an object that is empty or damaged must not stop the cell.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	read, listed := make(chan error, 1), make(chan error, 1)
	go func() { read <- g.Store.Get(ctx, g.folder, idPrefix+id, 0, make([]byte, 1)) }()
	select {
	case err := <-read:
		if !isShort(err) && !store.MayBeDamage(err) {
			return err
		}
	case <-time.After(listIDsAfter):
	}
	go func() {
		err := g.checkListing(ctx, id)
		if err == nil { // a balancer may have sent the read to another store, and would send the next call there too
			err = g.checkListing(ctx, id)
		}
		listed <- err
	}()
	for {
		select {
		case err := <-read:
			if err == nil {
				return nil
			}
		case err := <-listed:
			return err
		}
	}
}

// checkClosely is check for a store that may be behind a balancer with another, and so pass every other time.
func (g *guardedStore) checkClosely(ctx context.Context) error {
	err := g.check(ctx)
	if err != nil || g.trusted.Load() {
		return err
	}
	err = askOften(func() error { return g.check(ctx) })
	g.trusted.Store(err == nil)
	return err
}

func (g *guardedStore) checkListing(ctx context.Context, id string) error {
	found, err := findCellIDs(ctx, g.Store, g.folder)
	if err != nil || slices.Contains(found, id) {
		return err
	}
	err = foreignStore{folder: g.folder, own: id, found: found}
	g.trusted.Store(false)
	g.foreign(err)
	return err
}

func isShort(err error) bool {
	_, short := errors.AsType[store.Short](err)
	return short
}

func (g *guardedStore) Put(ctx context.Context, folder, name string, data []byte) error {
	if err := g.Store.Put(ctx, folder, name, data); err != nil {
		return err
	}
	return g.check(ctx)
}

func (g *guardedStore) PutIfAbsent(ctx context.Context, folder, name string, data []byte) error {
	if err := g.Store.PutIfAbsent(ctx, folder, name, data); err != nil {
		return err
	}
	return g.check(ctx)
}

// readBack returns nil if an object that has just been written is there. The write may have gone to another store,
// just before the cell's came back to pass the check. Behind a balancer, one read could follow it there.
func (g *guardedStore) readBack(ctx context.Context, name string) error {
	read := func() error {
		err := g.Store.Get(ctx, g.folder, name, 0, make([]byte, 1))
		if isShort(err) {
			return g.strayed(ctx, err)
		}
		return err
	}
	if at := g.strayedAt.Load(); at != nil && time.Since(*at) < waryFor {
		return askOften(read)
	}
	return read()
}

// strayed is called when a write has gone to another store. It returns the error that says most.
func (g *guardedStore) strayed(ctx context.Context, err error) error {
	g.strayedAt.Store(new(time.Now()))
	g.trusted.Store(false)
	return cmp.Or(g.check(ctx), err)
}

// Get says that an object is short only if it was so between two checks. Bytes that are there need no check, since names are random.
func (g *guardedStore) Get(ctx context.Context, folder, name string, offset int64, into []byte) (err error) {
	for range 2 {
		err = g.Store.Get(ctx, folder, name, offset, into)
		if !isShort(err) {
			return err
		}
		if err := g.check(ctx); err != nil {
			return err
		}
	}
	return err
}

func (g *guardedStore) List(ctx context.Context, folder string, visit func(names []string) error) error {
	if err := g.check(ctx); err != nil {
		return err
	}
	if err := g.Store.List(ctx, folder, visit); err != nil {
		return err
	}
	return g.check(ctx)
}

func (g *guardedStore) Delete(ctx context.Context, folder, name string) error {
	if err := g.check(ctx); err != nil {
		return err
	}
	return g.Store.Delete(ctx, folder, name)
}
