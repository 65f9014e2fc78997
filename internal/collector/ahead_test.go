package collector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/results/shipment"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestWhatIsSentAheadPassesAFullQueueOneWriteAtATime(t *testing.T) {
	p, now := &packer{}, time.Unix(1e9, 0)
	large := parcel{request: &nodev1.ShipRequest{Shipments: make([]*nodev1.Shipment, 1)}, bytes: shipment.SegmentBytes}
	for p.refusalOf(large, now) == "" {
		p.add(large)
		p.next(now)
	}
	small := parcel{request: &nodev1.ShipRequest{Ahead: true}, bytes: 1000}
	require.Empty(t, p.refusalOf(small, now))
	require.NotEmpty(t, p.refusalOf(parcel{request: small.request, bytes: large.bytes}, now))

	p.add(small)
	first, _ := p.next(now)
	require.Equal(t, []parcel{small}, first)
	p.add(small)
	second, _ := p.next(now)
	require.Empty(t, second)
	p.finished(first, now)
	second, _ = p.next(now)
	require.Equal(t, []parcel{small}, second)
}
