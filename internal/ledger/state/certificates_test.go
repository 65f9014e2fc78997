package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// joinWith returns the new incarnation, or zero. Each nonce joins as another kind of worker.
func (c *testCell) joinWith(certificate string, nonce uint64, previous uint32) uint32 {
	worker := &nodev1.WorkerInfo{Name: certificate, Roots: []string{fmt.Sprint(nonce)}, Capacity: &apiv1.Resources{Slots: 1}}
	req := &nodev1.JoinRequest{Worker: worker, Nonce: nonce, Previous: previous}
	c.apply(&ledgerv1.Command{Join: req, Certificate: certificate})
	return c.Joined(req).GetIncarnation()
}

func TestACertificateHasOnlySoManyLiveIncarnations(t *testing.T) {
	c := newCell()
	var last uint32
	for nonce := range uint64(maxLive) {
		last = c.joinWith("bad", nonce, 0)
	}
	c.restore(t)
	require.Zero(t, c.joinWith("bad", maxLive, 0))
	require.NotZero(t, c.joinWith("bad", maxLive, last), "one may take another's place")
	require.NotZero(t, c.joinWith("good", 1, 0))
}

func TestACertificatesEndedIncarnationsCrowdOutOnlyItsOwn(t *testing.T) {
	c := newCell()
	good := c.joinWith("good", 0, 0)
	var last uint32
	for nonce := range uint64(maxEnded + 100) {
		last = c.joinWith("bad", nonce+1, last)
	}
	c.pass(30 * time.Second)
	require.Len(t, c.Incarnations(), maxEnded+1)
	require.Contains(t, c.Incarnations()[:1], good)
	require.Len(t, c.Absent(), maxAbsentKinds+1)
}
