package library

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/backoff"
	"github.com/swarmbox/swarmbox/internal/images/registry"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	checkTimeout = 10 * time.Second
	// storePatience is how long a check waits for the store when it can do without, so that creates go on while that is down.
	storePatience = 1500 * time.Millisecond
	// maxRecordRetries bounds the writes of names' records that are tried again at once.
	maxRecordRetries = 8
)

// recordPauses pace the writes of a record while they fail.
var recordPauses = backoff.Backoff{First: time.Second, Longest: 2 * time.Second}

var errRegistryWent = errors.New("its registry stopped answering during the download")

// check finds out what a name stands for now, and has that converted.
func (l *Library) check(n *name, after time.Duration) {
	time.Sleep(after)
	began := time.Now()
	movedTo, rest, err := l.resolveAndRecord(n)
	if err == nil && !l.isUsable(l.latest(n)) { // recording it has shown that the store lacks a layer
		movedTo, rest, err = l.resolveAndRecord(n)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	n.pull, n.err, n.movedTo = nil, apiv1.ErrorOf(err), movedTo
	n.checkBegan, n.checkEnded = began, time.Now()
	n.restUntil = n.checkEnded.Add(rest)
	close(n.checked)
	n.checked = nil
}

func (l *Library) resolveAndRecord(n *name) (movedTo string, rest time.Duration, err error) {
	if movedTo, rest, err = l.resolve(n); err == nil {
		l.addVolumes(n)
	}
	// Before anybody hears that it is ready, so that the name outlives this collector and the registry.
	select {
	case <-l.record(n):
	case <-time.After(storePatience):
	}
	return movedTo, rest, err
}

// resolve brings n.latest up to date. If it fails to convert an image, it returns that digest, and how long to leave it alone.
func (l *Library) resolve(n *name) (movedTo string, rest time.Duration, err error) {
	last, awaitStore := l.recall(n)
	if l.isUsable(last) && n.source.Fixed() {
		return "", 0, nil
	}
	// The next word must come after the last, whatever the collectors' clocks say.
	askedMs := max(time.Now().UnixMilli(), last.GetConfirmedMs()+1)
	said, withdrawn, err := l.askRegistry(n, last)
	if err != nil && !withdrawn {
		if err = l.doWithoutRegistry(n, awaitStore, err); isFinal(err) && n.movedTo != "" { // so the name is not a mistake
			return n.movedTo, 0, n.source.AsUnavailable(errRegistryWent)
		}
		return "", 0, err
	}
	image, digest := last, said.Digest
	switch {
	case withdrawn && last == nil:
		return "", 0, err
	case withdrawn: // or an outage would bring it back
		image = &nodev1.Image{}
	case digest == n.movedTo && time.Now().Before(n.restUntil): // only a check changes these
		return digest, time.Until(n.restUntil), n.err
	case !l.isUsable(last) || digest != last.Digest:
		if image, rest, err = l.obtainOrBlame(n, digest, last); err != nil {
			return digest, rest, err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	n.learn(&nodev1.Image{Digest: image.Digest, Config: image.Config, File: image.File, HasVolumes: image.HasVolumes, Point: image.Point, ConfirmedMs: askedMs, ConfirmedBy: said.From})
	return "", 0, err
}

// obtainOrBlame blames an image only if it fails twice, and its registry answers after each failure. A proxy's page looks
// like a missing or damaged layer, and the outage behind it may be over before anyone can ask.
func (l *Library) obtainOrBlame(n *name, digest string, last *nodev1.Image) (image *nodev1.Image, rest time.Duration, err error) {
	for range 2 {
		var earned time.Duration
		image, earned, err = l.obtain(n, digest)
		if rest = min(rest+earned, longestRest); !isFinal(err) {
			break
		}
		if _, withdrawn, outage := l.askRegistry(n, last); outage != nil && !withdrawn {
			return nil, rest, n.source.AsUnavailable(errRegistryWent)
		}
	}
	return image, rest, err
}

func (l *Library) askRegistry(n *name, last *nodev1.Image) (_ registry.Answer, withdrawn bool, err error) {
	ctx, cancel := context.WithTimeout(l.ctx, checkTimeout)
	defer cancel()
	return n.source.Resolve(ctx, registry.Answer{Digest: last.GetDigest(), From: last.GetConfirmedBy()})
}

func isFinal(err error) bool { return err != nil && !apiv1.ErrorOf(err).Retryable }

// doWithoutRegistry returns nil if n.latest can be used, so that runs go on while the registry is down.
func (l *Library) doWithoutRegistry(n *name, awaitStore func() error, outage error) error {
	if n.source.IsDigest() && l.isUsable(l.latest(n)) {
		return nil
	}
	// Another collector may have followed a push. A scheduler that has an image goes on with that.
	if awaitStore() != nil {
		return sandbox.Unavailable("the store cannot say now which image has been pulled: %s", apiv1.ErrorOf(outage).Message)
	}
	switch last := l.latest(n); {
	case l.isUsable(last):
		return nil
	case last.GetFile() != nil:
		return sandbox.Unavailable("the image must be fetched again, which cannot be done now: %s", apiv1.ErrorOf(outage).Message)
	}
	return outage
}

func (l *Library) isUsable(image *nodev1.Image) bool {
	return image.GetFile() != nil && !l.damage.touches(image.File)
}

func (l *Library) latest(n *name) *nodev1.Image {
	l.mu.Lock()
	defer l.mu.Unlock()
	return n.latest
}

// recall returns the later of what this collector and the store have for a name. If this collector has something, it does not
// wait long for the store. awaitStore does, and then n.latest is up to date unless it fails.
func (l *Library) recall(n *name) (last *nodev1.Image, awaitStore func() error) {
	record := n.record() // which can wait behind other passwords
	var err error
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		ctx, cancel := context.WithTimeout(l.ctx, checkTimeout)
		defer cancel()
		var stored *nodev1.Image
		stored, err = l.shelf.lookUp(ctx, record)
		l.mu.Lock()
		defer l.mu.Unlock()
		n.learn(stored)
	}()
	var impatience <-chan time.Time
	if l.latest(n) != nil {
		impatience = time.After(storePatience)
	}
	select {
	case <-answered:
	case <-impatience:
	}
	return l.latest(n), func() error {
		<-answered
		return err
	}
}

// record writes a name's latest image to the store, and goes on trying until that is done. The channel is closed after the first try.
func (l *Library) record(n *name) <-chan struct{} {
	tried := make(chan struct{})
	l.mu.Lock()
	defer l.mu.Unlock()
	if n.recording || n.latest == nil {
		close(tried)
		return tried
	}
	n.recording = true
	go func() {
		done, _ := l.tryToRecord(n)
		close(tried)
		for pauses := recordPauses; !done && pauses.Wait(l.ctx); {
			turn, err := l.recording.Take(l.ctx)
			if err != nil {
				return
			}
			done, err = l.tryToRecord(n)
			turn.End(err)
		}
	}()
	return tried
}

func (l *Library) tryToRecord(n *name) (done bool, _ error) {
	l.mu.Lock()
	image, recorded := n.latest, n.recorded
	l.mu.Unlock()
	tenant := n.source.Auth().GetTenant()
	records := []listed{{n.record(), sandbox.Scoped(tenant, n.source.Name())}}
	if image.File != nil {
		records = append(records, listed{record: recordOfDigest(n.source, image.Digest)})
	}
	// So the digest that a pull prints needs no registry either. Its record keeps the credentials that fetched it.
	if image.File != nil {
		pinned := n.record()
		if !n.source.IsDigest() {
			pinned = n.recordOfPinned(l, image.Digest)
		}
		records = append(records, listed{record: referencesTo(pinned) + n.record()})
		if !n.source.IsDigest() {
			records = append(records, listed{pinned, sandbox.Scoped(tenant, n.source.Repository()+"@"+image.Digest)})
		}
	}
	err := l.shelf.keep(l.ctx, image, records...)
	missing, _ := err.(missingLayers)
	if len(missing) > 0 && !slices.ContainsFunc(missing, func(layer *nodev1.ImageLayer) bool { return l.storeFromCache(l.ctx, layer) != nil }) {
		err = l.shelf.keep(l.ctx, image, records...)
		missing, _ = err.(missingLayers)
	}
	isGone := len(missing) > 0 && l.verify(l.ctx, missing[0], nil) == errDamaged
	l.mu.Lock()
	defer l.mu.Unlock()
	if isGone && image == n.latest { // a check is now due, and converts it again
		n.recorded, n.recording, n.isUnstored, n.checkBegan = nil, false, false, time.Time{}
		return true, nil
	}
	if n.recordErr = err; err == nil {
		recorded, n.isUnstored = image, n.isUnstored && !isSameImage(image, n.latest)
	}
	n.recorded, n.recording = recorded, err != nil || !isSameImage(recorded, n.latest)
	return !n.recording, err
}

// recordOfPinned returns the record of REPOSITORY@DIGEST with the name's credentials. Only tryToRecord calls it.
func (n *name) recordOfPinned(l *Library, digest string) string {
	if n.pinnedDigest != digest {
		n.pinnedDigest, n.pinnedRecord = digest, l.recordOfName(n.source.Repository()+"@"+digest, n.source.Auth())
	}
	return n.pinnedRecord
}

func isSameImage(a, b *nodev1.Image) bool {
	return (a == nil) == (b == nil) && a.GetDigest() == b.GetDigest() && bytes.Equal(a.GetFile().GetSha256(), b.GetFile().GetSha256())
}
