package ledger

import (
	"maps"
	"slices"
	"sync"
	"time"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// collectorSilence is how far a collector's announcements may fall behind another's before it is
// dropped. The last one is never dropped, since workers have nowhere else to try.
const collectorSilence = 5 * time.Second

// A roster is the nodes of one role that have announced themselves to this replica. It is not worth replicating.
type roster struct {
	mu      sync.Mutex
	heardAt map[string]time.Time
	zoneOf  map[string]string
	sorted  []string
}

func (c *roster) hear(address, zone string, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heardAt == nil {
		c.heardAt, c.zoneOf = map[string]time.Time{}, map[string]string{}
	}
	c.heardAt[address], c.zoneOf[address] = now, zone
	maps.DeleteFunc(c.heardAt, func(_ string, at time.Time) bool { return now.Sub(at) > collectorSilence })
	maps.DeleteFunc(c.zoneOf, func(address, _ string) bool { return c.heardAt[address].IsZero() })
	c.sorted = slices.Sorted(maps.Keys(c.heardAt))
}

func (c *roster) list() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sorted
}

// peers leaves the cell for its reader to fill in.
func (c *roster) peers() (peers []*nodev1.Peer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, address := range c.sorted {
		peers = append(peers, &nodev1.Peer{Address: address, Zone: c.zoneOf[address]})
	}
	return peers
}

func (c *roster) zones() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Collect(maps.Values(c.zoneOf))
}
