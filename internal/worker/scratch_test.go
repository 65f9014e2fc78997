package worker

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A diskMaker calls making for each disk.
type diskMaker struct {
	runtime.Runtime
	host   admission.Host
	making func()
}

func (r diskMaker) Host() admission.Host { return r.host }

func (r diskMaker) ReserveDisk(*sandbox.Spec) (func(), error) {
	r.making()
	return func() {}, nil
}

func TestACreateWhoseDiskIsBeingMadeCountsAmongItsHostsStarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host := admission.Host{Starts: new(admission.Starts), Cores: 1, Boot: time.Now()}
		allowed := func() int64 {
			more, _ := host.Allows(time.Now(), false)
			return more
		}
		idle, made := allowed(), make(chan struct{})
		w := &worker{runtime: diskMaker{host: host, making: func() { <-made }}}
		var boxes []*box
		resp := &nodev1.PlaceResponse{}
		for range 2 {
			boxes = append(boxes, &box{spec: &sandbox.Spec{}, image: new(nodev1.Image), ticket: new(admission.Ticket)})
			resp.Placements = append(resp.Placements, &nodev1.Placement{})
		}
		var offer sync.WaitGroup
		offer.Go(func() { w.reserveDisks(nil, boxes, []int{0, 1}, resp) })
		synctest.Wait()
		assert.Equal(t, idle-2, allowed())
		close(made)
		offer.Wait()
		require.Equal(t, idle, allowed())
	})
}
