package library

import (
	"context"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/store"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// referencesTo begins the name of a record for each name through which REPOSITORY@DIGEST has been pulled, be that a tag or itself.
func referencesTo(pinnedRecord string) string { return "reference-" + pinnedRecord + "-" }

// Remove forgets a name.
func (l *Library) Remove(ctx context.Context, req *apiv1.RemoveImageRequest) error {
	own := l.recordOfName(req.Image, req.RegistryAuth)
	return l.once(ctx, own, req.Key, func() error { return l.removeRecords(ctx, own, req) })
}

// removeRecords deletes those that a pull of a name wrote, unless another name needs them. The name's own goes last, so that
// a call which fails can be repeated.
func (l *Library) removeRecords(ctx context.Context, own string, req *apiv1.RemoveImageRequest) error {
	source, err := l.registry.Source(req.Image, req.RegistryAuth)
	if err != nil {
		return err
	}
	record, err := l.shelf.readRecord(ctx, own)
	if err != nil {
		return unavailable(err)
	}
	image := record.GetImage()
	if image.GetFile() == nil {
		return sandbox.NotFound("image %s has not been pulled, or was pulled with other credentials", req.Image)
	}
	if err := checkNotWrittenSince(record, req.BeganUs); err != nil {
		return err
	}
	pinnedName := source.Repository() + "@" + image.Digest
	pinned := l.recordOfName(pinnedName, req.RegistryAuth)
	references, err := l.shelf.findRecords(ctx, referencesTo(pinned))
	if err != nil {
		return err
	}
	records := []string{referencesTo(pinned) + own}
	l.mu.Lock()
	delete(l.names, sandbox.ImageKeyOf(req.Image, req.RegistryAuth))
	if !slices.ContainsFunc(references, func(name string) bool { return name != recordPrefix+records[0] }) {
		delete(l.names, sandbox.ImageKeyOf(pinnedName, req.RegistryAuth))
		records = append(records, recordOfDigest(source, image.Digest), pinned)
	}
	l.mu.Unlock()
	for _, record := range append(records, own) {
		if err := l.shelf.remove(ctx, recordPrefix+record); err != nil {
			return unavailable(err)
		}
	}
	l.shelf.changed(ctx)
	return nil
}

// removeBuilt forgets a tag, or a step of a build. A record that cannot be read is removed all the same.
func (l *Library) removeBuilt(ctx context.Context, req *nodev1.BuildStepRequest) error {
	if req.BeganUs != 0 {
		record, err := l.shelf.firstCopy(ctx, rootPrefix+req.Root, isAny)
		if err != nil && !store.MayBeDamage(err) {
			return unavailable(err)
		}
		if err := checkNotWrittenSince(record, req.BeganUs); err != nil {
			return err
		}
	}
	return l.DropRoots(ctx, req.Root)
}

// checkNotWrittenSince refuses a late copy of a removal whose key the store could not keep. A record's time is in whole seconds.
// That is enough, since such a removal tries for longer than one to write its key before it returns.
func checkNotWrittenSince(record *nodev1.ImageRecord, beganUs int64) error {
	return sandbox.CheckNotOvertaken(beganUs, time.Unix(record.GetUsedS(), 0).UnixMicro(), time.Now())
}
