package collector

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/results/segment"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func newProvingCell(t *testing.T) *cell {
	c := newCell(t)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.proof = &nodev1.StoreProof{}
	return c
}

func (c *cell) eventually(t *testing.T, holds func() bool) {
	require.Eventually(t, func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return holds()
	}, patience, poll)
}

// refusedAsOld repeats a call, which must never succeed, until it is refused for the right reason.
func refusedAsOld(t *testing.T, call func() error) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(poll) {
		err := call()
		require.Error(t, err)
		if strings.Contains(err.Error(), "old copy") {
			return
		}
		require.Less(t, time.Since(began), patience, err)
	}
}

func TestNoResultIsConfirmedIntoAnOldCopyUntilAnOperatorSaysSo(t *testing.T) {
	c := newProvingCell(t)
	first := c.start(t).await(true)
	require.NoError(t, first.ship("a"))
	first.kill()
	objects, id := c.copyStore(t)
	astray := c.startOn(t, objects)
	refusedAsOld(t, func() error { return astray.ship("b") })
	require.Len(t, c.committed(), 1)
	c.eventually(t, func() bool { return c.announced.StoreReceiptRead }) // in case it is the ledger that is old

	require.NoError(t, os.Truncate(id, 0))
	require.NoError(t, astray.await(true).ship("b"))
	require.NoError(t, os.WriteFile(id, []byte("any text"), 0))
	require.NoError(t, astray.ship("c"))
}

func TestAnOldCopyThatIsMountedUnderARunningCollectorGetsNoResult(t *testing.T) {
	c := newProvingCell(t)
	collector := c.start(t).await(true)
	require.NoError(t, collector.ship("a"))
	require.NoError(t, os.Remove(markOf(c.stored()[0])))
	require.NoError(t, os.Remove(c.stored()[0]))
	refusedAsOld(t, func() error { return collector.ship("b") })
}

func TestAnOldCopyOfTheImagesAloneIsNotUsedUntilAnOperatorSaysSo(t *testing.T) {
	c := newProvingCell(t)
	first := c.start(t).await(true)
	_, err := first.BuildStep(t.Context(), &nodev1.BuildStepRequest{Root: "built-removed", Replace: true})
	require.NoError(t, err)
	c.eventually(t, func() bool { return c.proof.ImageStamp != 0 })
	objects, id := c.copyStore(t)
	astray := c.startOn(t, objects).await(true)
	list := func() error {
		_, err := astray.ListImages(t.Context(), &apiv1.ListImagesRequest{})
		return err
	}
	refusedAsOld(t, list)

	require.NoError(t, os.Truncate(id, 0))
	require.NoError(t, list())
	require.NoError(t, os.WriteFile(id, []byte("any text"), 0))
	require.NoError(t, list())
}

func TestAnEmptyMarkShowsThatItsSegmentIsLost(t *testing.T) {
	c := newCell(t)
	require.NoError(t, c.start(t).await(true).ship("a"))
	require.NoError(t, os.Truncate(markOf(c.stored()[0]), 0))
	require.NoError(t, os.Remove(c.stored()[0]))
	resp, err := c.start(t).await(true).Read(t.Context(), c.committed()[0])
	require.NoError(t, err)
	require.Empty(t, resp.Data)
}

func TestOnlyStampsThatHaveLongBeenOutdatedAreSwept(t *testing.T) {
	objects, folder := otherStore(t)
	c := readerOf(t, objects)
	c.latest.CellId = nodev1.NewCellID(testFounding, 1)
	require.NoError(t, os.WriteFile(filepath.Join(folder, idPrefix+c.cellID()), []byte(idText), 0o600))
	now := uint64(time.Now().UnixMicro())
	for _, stamp := range []uint64{1, 2, 3, now} {
		require.NoError(t, c.putStamp(t.Context(), stamp))
	}
	leftBy := func(latest uint64) []string {
		c.proof = &nodev1.StoreProof{ImageStamp: latest}
		c.sweepStamps()
		names, err := objects.Find(t.Context(), imagesFolder, "")
		require.NoError(t, err)
		return names
	}
	require.Len(t, leftBy(0), 4)
	require.ElementsMatch(t, []string{c.stampName(2), c.stampName(3), c.stampName(now)}, leftBy(2))
	require.ElementsMatch(t, []string{c.stampName(3), c.stampName(now)}, leftBy(now))
}

func TestARebuiltCellLearnsItsStampFromTheStore(t *testing.T) {
	c := newProvingCell(t)
	first := c.start(t).await(true)
	_, err := first.BuildStep(t.Context(), &nodev1.BuildStepRequest{Root: "built-removed", Replace: true})
	require.NoError(t, err)
	c.eventually(t, func() bool { return c.proof.ImageStamp != 0 })
	first.kill()
	c.mu.Lock()
	c.proof = &nodev1.StoreProof{} // as a rebuilt ledger has it
	c.mu.Unlock()
	c.start(t).await(true)
	c.eventually(t, func() bool { return c.proof.ImageStamp != 0 })

	objects, _ := c.copyStore(t)
	_, err = c.startOn(t, objects).await(true).ListImages(t.Context(), &apiv1.ListImagesRequest{})
	require.ErrorContains(t, err, "old copy")
}

func TestAStoreWhoseLatestNotesHaveNoMarkIsCurrent(t *testing.T) {
	objects, folder := otherStore(t)
	c := readerOf(t, objects)
	c.latest.CellId = nodev1.NewCellID(testFounding, 1)
	c.proof = &nodev1.StoreProof{Segment: &nodev1.Segment{BornMs: 1, Nonce: 2, Folder: 3, Notes: true}}
	for _, name := range []string{idPrefix + c.cellID(), segment.Name(c.proof.Segment)} {
		require.NoError(t, os.WriteFile(filepath.Join(folder, name), []byte("any text"), 0o600))
	}
	require.NoError(t, c.checkResultsCurrent(t.Context()))
}
