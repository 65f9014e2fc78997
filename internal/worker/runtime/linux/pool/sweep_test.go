package pool

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/rootfs"
)

func poolOf(t *testing.T, slots int, limits KeptLimits) *Pool {
	p := New(slots, nil, &hostdir.Dock{})
	p.Kept = limits
	for p.addSpare() {
	}
	t.Cleanup(func() { require.NoError(t, p.Close()) })
	return p
}

func openNull(t *testing.T) *os.File {
	file, err := os.Open(os.DevNull)
	require.NoError(t, err)
	return file
}

func TestIdleViewsAreDroppedButForThoseAskedFor(t *testing.T) {
	p, root, now := poolOf(t, 10, KeptLimits{MaxViews: 10, ViewsAhead: 1}), &rootfs.Root{}, time.Now()
	for slot, idleFor := range []time.Duration{0, 0, viewIdleFor, time.Hour} {
		p.KeepView(p.all[slot], root, View{Namespace: openNull(t), UsedAt: now.Add(-idleFor)})
	}
	p.dropIdle(now)
	require.Equal(t, 2, p.ViewCount())
	require.Contains(t, p.all[0].views, root)
	p.dropIdle(now.Add(time.Hour))
	require.Equal(t, 1, p.ViewCount())
}

func TestTheViewsOfARootThatNobodyUsesMakeWayFirst(t *testing.T) {
	const slots = 20
	p, busy, unused := poolOf(t, 2*slots, KeptLimits{MaxViews: 2 * slots}), &rootfs.Root{}, &rootfs.Root{}
	for _, b := range p.all[:slots] {
		p.KeepView(b, busy, View{Namespace: openNull(t)})
		p.KeepView(b, unused, View{Namespace: openNull(t)})
		require.NoError(t, p.FindView(b, busy).Namespace.Close())
	}
	for _, b := range p.all[slots:] {
		p.KeepView(b, busy, View{Namespace: openNull(t), UsedAt: time.Now()})
	}
	require.Equal(t, p.Kept.MaxViews, p.ViewCount())
	for _, b := range p.all {
		require.Len(t, b.views, 1)
		require.Contains(t, b.views, busy)
	}
}

func TestABaseIsKeptUntilItIsIdleOrThePoolIsFullOrClosed(t *testing.T) {
	p := poolOf(t, 2, KeptLimits{MaxBases: 1})
	take := func(slot int) *Base {
		b := p.TakeBase(p.all[slot], BasePurpose{})
		if b.Namespaces[0] == nil {
			b.Namespaces[0] = openNull(t)
		}
		return b
	}
	isOpen := func(b *Base) bool {
		_, err := b.Namespaces[0].Stat()
		return err == nil
	}
	first, second := take(0), take(1)
	first.GiveBack(true)
	second.GiveBack(true)
	require.False(t, isOpen(second))
	p.dropIdle(first.idleSince.Add(baseIdleFor - 1)).Wait()
	require.Same(t, first, take(0))
	first.GiveBack(true)
	p.dropIdle(first.idleSince.Add(baseIdleFor)).Wait()
	require.False(t, isOpen(first))

	late := take(0) // as that of a sandbox whose files are still being read
	require.NoError(t, p.Close())
	late.GiveBack(true)
	require.False(t, isOpen(late))
}
