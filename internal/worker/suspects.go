package worker

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/google/renameio/v2"
)

// suspects keeps the list of incarnations that a witness's ledger may have given up, for a ledger that has lost its disks.
// See ledger/state/suspects.go.
type suspects struct {
	path   string
	latest atomic.Pointer[[]uint32]
	saving atomic.Bool
	saved  []uint32 // belongs to whoever has set saving
}

// openSuspects takes a missing or damaged file for an empty list, since the other witnesses have theirs.
func openSuspects(dir string) *suspects {
	s := &suspects{path: filepath.Join(dir, "suspects")}
	if text, err := os.ReadFile(s.path); err == nil && json.Unmarshal(text, &s.saved) != nil {
		s.saved = nil
	}
	s.latest.Store(new(s.saved))
	return s
}

func (s *suspects) list() []uint32 { return *s.latest.Load() }

// keep never waits for the disk. What it could not save is tried again at the next call.
func (s *suspects) keep(list []uint32) {
	s.latest.Store(&list)
	if !s.saving.CompareAndSwap(false, true) {
		return
	}
	if slices.Equal(list, s.saved) {
		s.saving.Store(false)
		return
	}
	go func() {
		defer s.saving.Store(false)
		text, _ := json.Marshal(list) // it cannot fail
		if renameio.WriteFile(s.path, text, 0o600, renameio.WithTempDir(filepath.Dir(s.path))) == nil {
			s.saved = list
		}
	}()
}
