package collector

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestAnEarlierMarkThatIsCopiedIntoTheStoreIsNoLaterLife(t *testing.T) {
	objects, _ := otherStore(t)
	c, id := readerOf(t, objects), nodev1.NewCellID(1, 1)
	c.latest = &nodev1.AnnounceResponse{CellId: id, Founding: testFounding}
	require.NoError(t, objects.Put(t.Context(), "cell-0", idPrefix+id, []byte(idText)))
	require.NoError(t, c.markFounding(t.Context()))

	const earlier, later, laterByASlowClock = 1, 2, 3
	past := time.Now().Add(-time.Hour)
	for founding, date := range map[uint64]foundingDate{earlier: {At: past}, later: {At: past.Add(2 * time.Hour)}, laterByASlowClock: {past, []uint64{testFounding}}} {
		encoded, err := json.Marshal(date)
		require.NoError(t, err)
		require.NoError(t, objects.Put(t.Context(), "cell-0", foundingName(founding), append([]byte(foundingText), encoded...)))
	}
	c.listedUnder = 0
	require.NoError(t, c.markFounding(t.Context()))
	require.ElementsMatch(t, []uint64{testFounding, later, laterByASlowClock}, c.foundings)
}
