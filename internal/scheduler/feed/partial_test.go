package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestAPartialPageNamesAMissingCellAndKeepsItsPlace(t *testing.T) {
	r, cells := newCells(t, 3)
	want := []string{cells[0].add(-1), cells[1].add(-1), cells[2].add(-1)}
	req, got := &apiv1.ReadFeedRequest{Run: "run", Partial: true, CatchUp: true}, []string(nil)
	read := func() *apiv1.ReadFeedResponse {
		page, err := r.Read(t.Context(), req)
		require.NoError(t, err)
		req.Cursor, got = page.Cursor, append(got, page.Lost...)
		return page
	}
	cells[0].absent.Store(true)
	cells[1].hung.Store(true)
	page := read()
	for !page.CaughtUp {
		page = read()
	}
	require.Equal(t, []uint32{0, 1}, page.Missing.Cells)
	require.Equal(t, want[2:], got)

	cells[1].hung.Store(false)
	for _, c := range cells {
		c.absent.Store(true)
	}
	_, err := r.Read(t.Context(), req)
	require.True(t, apiv1.ErrorOf(err).GetRetryable(), "no cell answered")

	for _, c := range cells {
		c.absent.Store(false)
	}
	for page = read(); !page.CaughtUp; {
		page = read()
	}
	require.Nil(t, page.Missing)
	require.ElementsMatch(t, want, got)
}

func TestARepairResetsOnlyItsCellsPartOfACursor(t *testing.T) {
	r, cells := newCells(t, 2)
	req := &apiv1.ReadFeedRequest{Run: "run"}
	readAll := func() (lost []string) {
		for {
			page, err := r.Read(t.Context(), req)
			require.NoError(t, err)
			if req.Cursor, lost = page.Cursor, append(lost, page.Lost...); isEmpty(page) {
				return lost
			}
		}
	}
	require.ElementsMatch(t, []string{cells[0].add(-1), cells[1].add(-1), cells[1].add(-1)}, readAll())
	cells[1].mu.Lock()
	cells[1].entries = nil
	cells[1].mu.Unlock()
	want := []string{cells[0].add(-1), cells[1].add(-1)}
	_, err := r.Read(t.Context(), req)
	require.Equal(t, apiv1.Error_bad_request, apiv1.ErrorOf(err).GetCode())
	req.Cursor = apiv1.ErrorOf(err).GetCursor()
	require.ElementsMatch(t, want, readAll())
}
