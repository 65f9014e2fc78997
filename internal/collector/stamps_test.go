package collector

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/store"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

var testSnapshot = sandbox.ExitSnapshotName(sandbox.ID{Incarnation: 1, Seq: 1})

func (c client) keepSnapshot() (*nodev1.KeepImageResponse, error) {
	return c.KeepImage(c.t.Context(), &nodev1.KeepImageRequest{
		Root: sandbox.SnapshotRoot(testSnapshot), Image: &nodev1.Image{File: images.FileOf(&nodev1.ImageManifest{})}, UntilS: time.Now().Add(time.Hour).Unix(),
	})
}

func TestACollectorThatIsCutFromItsLedgerKnowsAnOldCopyAndLaterTellsIt(t *testing.T) {
	c := newProvingCell(t)
	collector := c.start(t).await(true)
	c.breaksCommitsOver.Store(1)
	kept, err := collector.keepSnapshot()
	require.NoError(t, err)
	require.NoError(t, os.Rename(filepath.Join(c.dir, imagesFolder), filepath.Join(c.dir, "away")))
	_, err = collector.FindSnapshot(t.Context(), &nodev1.FindSnapshotRequest{Name: testSnapshot, Abandoned: true})
	require.ErrorContains(t, err, "old copy")

	c.breaksCommitsOver.Store(0)
	c.eventually(t, func() bool { return c.proof.ImageStamp == kept.Stamp })
}

func TestAWorkersStampShowsAnOldCopyToAnyCollectorUntilAnOperatorSaysSo(t *testing.T) {
	c := newCell(t) // whose ledger names no stamp
	kept, err := c.start(t).await(true).keepSnapshot()
	require.NoError(t, err)
	objects, id := c.copyStore(t)
	astray := c.startOn(t, objects).await(true)
	req := &nodev1.FindSnapshotRequest{Name: testSnapshot, Abandoned: true, Vouched: &nodev1.FoundSnapshot{Stamp: kept.Stamp}}
	_, err = astray.FindSnapshot(t.Context(), req)
	require.ErrorContains(t, err, "old copy")

	require.NoError(t, os.Truncate(id, 0))
	found, err := astray.FindSnapshot(t.Context(), req)
	require.NoError(t, err)
	require.Equal(t, apiv1.Snapshot_lost, found.State)
}

// A stampedStore writes a stamp only if before succeeds.
type stampedStore struct {
	store.Store
	before func() error
}

func (s stampedStore) Put(ctx context.Context, folder, name string, data []byte) error {
	if strings.HasPrefix(name, stampPrefix(0)) {
		if err := s.before(); err != nil {
			return err
		}
	}
	return s.Store.Put(ctx, folder, name, data)
}

func TestASnapshotIsNotConfirmedWithoutAStamp(t *testing.T) {
	c := newProvingCell(t)
	_, err := c.startOn(t, stampedStore{c.objects, func() error { return errNoAnswer }}).await(true).keepSnapshot()
	require.ErrorContains(t, err, errNoAnswer.Error())
}

func TestASnapshotIsNotConfirmedIfItsStampGoesToAnOldCopy(t *testing.T) {
	c := newProvingCell(t)
	goBack := func() error {
		root := filepath.Join(c.dir, imagesFolder, "record-root-"+sandbox.SnapshotRoot(testSnapshot))
		return errors.Join(os.Remove(root+".a"), os.Remove(root+".b"))
	}
	_, err := c.startOn(t, stampedStore{c.objects, goBack}).await(true).keepSnapshot()
	require.ErrorContains(t, err, "lacks a record")
}
