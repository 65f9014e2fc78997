package cache

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/backoff"
	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A collector has keepTimeout to write a root or take a piece of a layer. To store one it also has the time of its bytes at a slow store's rate.
// That doubles whenever it runs out, so that a slow store only costs time.
const keepTimeout, longestKeepTimeout, slowStoreBytesPerS = 10 * time.Second, 80 * time.Second, 2 << 20

// storesAtOnce bounds the tries that a worker has open with its collectors, however many of its snapshots are pending.
const storesAtOnce = 16

var storePauses = backoff.Backoff{First: 2 * firstPause, Longest: 3 * time.Second}

// A storing is one call of Store.
type storing struct {
	*Cache
	req        *nodev1.KeepImageRequest
	beforeRoot func()
	patience   time.Duration
	turn       backoff.Turn
	stamp      uint64
}

// Store puts the layers of an image in the store of the worker's cell, and then a root that keeps them there until some time.
// It goes on trying until ctx ends, unless the request is at fault. It calls beforeRoot whenever the root is about to be written.
// It returns the stamp that followed the root.
func (c *Cache) Store(ctx context.Context, image *nodev1.Image, root string, until time.Time, beforeRoot func()) (stamp uint64, _ error) {
	s := &storing{Cache: c, req: &nodev1.KeepImageRequest{Root: root, Image: image, UntilS: until.Unix()}, beforeRoot: beforeRoot, patience: keepTimeout}
	for pauses := storePauses; ; {
		if err := s.try(ctx); err == nil || codeOf(err) == apiv1.Error_bad_request || !pauses.Wait(ctx) {
			return s.stamp, err
		}
	}
}

func (s *storing) try(ctx context.Context) (err error) {
	if s.turn, err = s.storing.Take(ctx); err != nil {
		return err
	}
	began := time.Now()
	err = s.callAny(ctx, s.cellCollectors(), sandbox.MaxTimeout, s.through)
	s.turn.End(err)
	if time.Since(began) >= s.patience {
		s.patience = min(2*s.patience, longestKeepTimeout)
	}
	return err
}

func (s *storing) through(ctx context.Context, collector nodev1.CollectorClient) error {
	keep := func(dryRun bool) ([]*nodev1.ImageLayer, error) {
		ctx, cancel := context.WithTimeout(ctx, s.patience)
		defer cancel()
		resp, err := collector.KeepImage(ctx, &nodev1.KeepImageRequest{Root: s.req.Root, Image: s.req.Image, UntilS: s.req.UntilS, DryRun: dryRun})
		s.stamp = resp.GetStamp()
		return resp.GetMissing(), err
	}
	missing, err := keep(true)
	for i := 0; err == nil && i < len(missing); i++ {
		err = s.upload(ctx, collector, missing[i])
	}
	if err != nil {
		return err
	}
	s.beforeRoot()
	if missing, err = keep(false); len(missing) > 0 {
		return errors.New("the store lacks layers that it has taken")
	}
	return err
}

// upload first fetches whatever this worker lacks of the layer, which may be of a snapshot that another made.
func (s *storing) upload(ctx context.Context, collector nodev1.CollectorClient, name *nodev1.ImageLayer) (err error) {
	l, release, err := s.pinLayer(name)
	if err != nil {
		return err
	}
	defer release()
	defer func() {
		if err != nil && ctx.Err() == nil && l.isBeyondRepair(ctx) {
			err = sandbox.BadRequest("its only copy is damaged")
		}
	}()
	l.image.CompareAndSwap(nil, s.req.Image)
	if !l.isPrepared.Load() || l.missing.Load() > 0 {
		if err := s.fetch(ctx, l); err != nil {
			return err
		}
	}
	return l.send(ctx, collector, s.patience)
}

// fetch gives up its turn meanwhile, so that a silent worker holds up no other snapshot.
func (s *storing) fetch(ctx context.Context, l *layer) error {
	s.turn.End(nil)
	err := l.prepare(ctx, true, &progress{})
	if err == nil {
		err = l.fetchAll(ctx, l.all(), fetchesAtOnce, &progress{})
	}
	var ended error
	s.turn, ended = s.storing.Take(ctx)
	return cmp.Or(err, ended)
}

// isBeyondRepair checks the file of a layer that the store lacks, and has other workers asked for what is damaged.
func (l *layer) isBeyondRepair(ctx context.Context) bool {
	_, err := images.ReadIndex(l.data, l.name)
	isDamaged := err != nil && l.fetchIndex(ctx) != nil
	for i, chunk := range l.index() {
		if chunk.Check(l.data) != nil {
			isDamaged = true
			l.mu.Lock()
			l.setPresent(uint32(i), false) // so the next upload fetches it
			l.mu.Unlock()
		}
	}
	return isDamaged && l.lostReports.Load() >= maxLostReports
}

func (l *layer) send(ctx context.Context, collector nodev1.CollectorClient, patience time.Duration) error {
	name := l.name
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(patience, cancel)
	defer silence.Stop()
	stream, err := collector.StoreLayer(ctx)
	if err != nil {
		return err
	}
	for at, size := int64(0), images.FileBytes(name); at < size; at += images.MaxReadBytes {
		piece := &nodev1.StoreLayerRequest{Layer: name, Data: make([]byte, min(images.MaxReadBytes, size-at))}
		if _, err := l.data.ReadAt(piece.Data, at); err != nil {
			return err
		}
		if stream.Send(piece) != nil {
			break // and the answer says why
		}
		silence.Reset(patience)
	}
	silence.Reset(patience + time.Duration(images.FileBytes(name)/slowStoreBytesPerS)*time.Second)
	if _, err = stream.CloseAndRecv(); err == nil {
		l.isStored.Store(true)
	}
	return err
}
