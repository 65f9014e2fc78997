//go:build known

// Known issue (Results): A balancer that begins to send single requests to a second store can get segments confirmed there, until a write and
// its read-back go different ways. If it routes by an object's name, they never do.

package collector

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/store"
)

type unluckyBalancer struct {
	store.Store
	other store.Store
}

func (b unluckyBalancer) to(name string) store.Store {
	if strings.HasSuffix(name, ".segment") {
		return b.other
	}
	return b.Store
}

func (b unluckyBalancer) Put(ctx context.Context, folder, name string, data []byte) error {
	return b.to(name).Put(ctx, folder, name, data)
}

func (b unluckyBalancer) Get(ctx context.Context, folder, name string, offset int64, into []byte) error {
	return b.to(name).Get(ctx, folder, name, offset, into)
}

// A balancer sends the write of one segment, and its read-back, to an empty store. Every check goes to the cell's.
func TestBugASegmentIsConfirmedOnlyInTheCellsStore(t *testing.T) {
	c := newCell(t)
	other, _ := otherStore(t)
	if c.startOn(t, unluckyBalancer{c.objects, other}).await(true).ship("a") == nil {
		require.NotEmpty(t, c.stored())
	}
}
