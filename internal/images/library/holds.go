package library

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A hold is a record that keeps layers which a sandbox is using, or which are about to get another record.
const (
	holdPrefix = "hold-"
	// A hold lasts for holdFor, and is renewed once half of that is left.
	holdFor = 6 * time.Hour
	maxHeld = 128 << 10
)

var errDoomed = errors.New("an unused layer of it is being deleted, and can be stored again in a few minutes")

// A holding is what a collector knows of its latest hold on a layer.
type holding struct {
	until time.Time
	// isAdopted says that the layer had no doom after the hold was written. So every sweep that dooms it later sees the hold.
	isAdopted bool
	// wasStored is only a hint, since a store can lose a layer.
	wasStored bool
}

type holdings struct {
	mu      sync.Mutex
	byLayer map[string]holding
}

// of returns the zero value once the hold is due for renewal.
func (h *holdings) of(layer *nodev1.ImageLayer) holding {
	h.mu.Lock()
	defer h.mu.Unlock()
	if found := h.byLayer[string(layer.Sha256)]; time.Until(found.until) >= holdFor/2 {
		return found
	}
	return holding{}
}

func (h *holdings) note(sum []byte, known holding) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.byLayer == nil {
		h.byLayer = map[string]holding{}
	}
	makeRoom(h.byLayer, maxHeld)
	h.byLayer[string(sum)] = known
}

func (s *shelf) hold(ctx context.Context, layers []*nodev1.ImageLayer) error {
	until := time.Now().Add(holdFor).Round(0) // by the wall clock, which runs on while a machine is suspended
	record := &nodev1.ImageRecord{UntilS: until.Unix()}
	for _, layer := range layers {
		if s.held.of(layer).until.IsZero() {
			record.Held = append(record.Held, layer.Sha256)
		}
	}
	if len(record.Held) == 0 {
		return nil
	}
	if err := s.writeRecord(ctx, fmt.Sprintf("%s%d-%016x", holdPrefix, record.UntilS, rand.Uint64()), record); err != nil {
		return err
	}
	for _, sum := range record.Held {
		s.held.note(sum, holding{until: until})
	}
	return nil
}

// adopt returns those of some layers that the store lacks. For half of holdFor, no sweep deletes the others, or what is then
// written of these. sweep.go has the other half of the argument.
func (s *shelf) adopt(ctx context.Context, layers []*nodev1.ImageLayer) (missing []*nodev1.ImageLayer, err error) {
	return s.adoptAnd(ctx, layers, func(*shelf) error { return nil })
}

// adoptAnd is adopt, with another read in the same look.
func (s *shelf) adoptAnd(ctx context.Context, layers []*nodev1.ImageLayer, read func(*shelf) error) (missing []*nodev1.ImageLayer, err error) {
	if err := s.hold(ctx, layers); err != nil {
		return nil, err
	}
	known := make([]holding, len(layers))
	err = s.inOneLook(ctx, func(direct *shelf) error {
		other := make(chan error, 1)
		go func() { other <- read(direct) }()
		err := eachLayer(ctx, layers, func(ctx context.Context, i int, layer *nodev1.ImageLayer) error {
			if known[i] = s.held.of(layer); !known[i].isAdopted {
				if err := direct.checkNotDoomed(ctx, layerKey(layer)); err != nil {
					return err
				}
			}
			err := direct.checkEnd(ctx, layer)
			if known[i].isAdopted, known[i].wasStored = true, err == nil; err == errDamaged {
				return nil
			}
			return err
		})
		return cmp.Or(err, <-other)
	})
	if err != nil {
		return nil, err
	}
	for i, layer := range layers {
		if s.held.note(layer.Sha256, known[i]); !known[i].wasStored {
			missing = append(missing, layer)
		}
	}
	return missing, nil
}

// notSeenStored leaves out the layers that the store has had since this collector last held them.
func (s *shelf) notSeenStored(layers []*nodev1.ImageLayer) []*nodev1.ImageLayer {
	return slices.DeleteFunc(slices.Clone(layers), func(layer *nodev1.ImageLayer) bool { return s.held.of(layer).wasStored })
}
