package store

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// A changingFolder gives each of its listings once.
type changingFolder struct {
	Store
	listings [][]string
}

func (f *changingFolder) List(_ context.Context, _ string, visit func([]string) error) error {
	names := f.listings[0]
	f.listings = f.listings[1:]
	return visit(names)
}

func TestFindHasAnObjectThatOneListingMisses(t *testing.T) {
	folder := &changingFolder{listings: [][]string{{"name-a", "name-b", "other"}, {"name-c", "name-b", "other"}}}
	found, err := findByListing(t.Context(), folder, "images", "name-")
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"name-a", "name-b", "name-c"}, found)
}
