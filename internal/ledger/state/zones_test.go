package state

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
)

func TestSeatsMoveWhenMoreZonesJoin(t *testing.T) {
	c := newCell()
	join := func(names ...string) (zones []byte) {
		for _, name := range names {
			c.joinIn(name[:1], name, name)
		}
		c.pass(10 * time.Second)
		epoch := c.Panel().Epoch
		c.pass(10 * time.Second)
		require.Equal(t, epoch, c.Panel().Epoch, "the seats have come to rest")
		for _, name := range c.Panel().SeatNames() {
			zones = append(zones, name[0])
		}
		slices.Sort(zones)
		return zones
	}
	require.EqualValues(t, "aaa", join("a1", "a2", "a3", "a4"))
	require.Equal(t, "zone a has all its witnesses", c.ZoneRisk(nil))
	require.EqualValues(t, "aab", join("b1", "b2"))
	require.Empty(t, c.ZoneRisk(nil))
	require.EqualValues(t, "abc", join("c1", "c2"))
}

func TestAZoneThatHasAMajorityOfTheLedgerIsARisk(t *testing.T) {
	c := newCell()
	c.cfg.Replicas = 5
	for _, test := range []struct{ zones, risk string }{{"abcab", ""}, {"abcbb", "zone b has a majority of its ledger"}, {"abcbc", ""}} {
		for replica, zone := range test.zones {
			c.cfg.Replica, c.cfg.Zone = replica, string(zone)
			c.pass(time.Second)
		}
		require.Equal(t, test.risk, c.ZoneRisk([]string{"a", ""}))
	}
	require.Equal(t, "zone a has all its collectors", c.ZoneRisk([]string{"a", "a"}))
}

func TestADigestRemembersALateRenewalUntilItHasBeenScraped(t *testing.T) {
	c, w := joinWith()
	c.now = c.now.Add(6 * time.Second)
	w.next.Draining, w.next.SpoolAgeS = true, 40
	w.publish()
	c.pass(time.Minute)
	d := c.Digest()
	require.Equal(t, []int64{(timing.Lease - 6*time.Second).Milliseconds(), 40, 1}, []int64{d.LeastLeaseMs, d.BacklogAgeS, int64(d.Draining)})
	c.pass(time.Minute)
	require.Equal(t, (timing.Lease - timing.PublishEvery).Milliseconds(), c.Digest().LeastLeaseMs)
}
