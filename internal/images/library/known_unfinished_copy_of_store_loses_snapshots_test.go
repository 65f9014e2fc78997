//go:build known

// Known issue (Images): A snapshot reads `lost`, until an operator [brings it back](operations.md#the-store), if it is looked up in an unfinished copy of the store that has the latest stamp.
// That takes a copy which lacks one of its layers, or lacks its record after its worker has forgotten it. Start no collector on a copy until it is whole.

package library

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestBugAnUnfinishedCopyOfTheStoreLosesASnapshot(t *testing.T) {
	objects, name := &sync.Map{}, sandbox.ExitSnapshotName(sandbox.ID{Incarnation: 1, Seq: 1})
	l, root := &Library{shelf: shelfOn(objects, sound)}, sandbox.SnapshotRoot(name)
	state := func() apiv1.Snapshot_State {
		found, _ := l.FindSnapshot(t.Context(), &nodev1.FindSnapshotRequest{Name: name, Abandoned: true})
		return found.GetState()
	}
	keepRoot(t, l.shelf, root, imageOf(), keepFor)
	uncopied := map[string]any{}
	for _, suffix := range rootCopies {
		object := recordPrefix + rootPrefix + root + suffix
		uncopied[object], _ = objects.LoadAndDelete(object)
	}
	state()
	for object, data := range uncopied {
		objects.Store(object, data)
	}
	require.Equal(t, apiv1.Snapshot_stored.String(), state().String(), "BUG: it is lost, though the copy is now whole")
}
