package spool

import (
	"context"
	"log/slog"
	"unique"

	"github.com/swarmbox/swarmbox/internal/memory/buffers"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/wal"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// inherited is the results that an earlier process left. If there are tenants, these are read once to learn whose they are.
type inherited struct {
	next, end wal.Pos // of what has been neither read nor shipped
	entries   []entry // read, and not yet shipped
}

func (h *inherited) unreadBytes() int64 { return max(0, int64(h.end)-int64(h.next)) }

// readInherited adds them to their tenants' backlogs. It returns false if that should be tried again.
func (s *Spool) readInherited(ctx context.Context) bool {
	for ctx.Err() == nil {
		s.mu.Lock()
		from, due := s.inherited.next, s.sendsAhead && s.inherited.unreadBytes() > 0
		s.mu.Unlock()
		if !due {
			return true
		}
		entries, next, err := s.readEntries(from)
		if err != nil || next == from {
			slog.Debug("cannot read an earlier process's results", "error", err)
			return false
		}
		s.mu.Lock()
		for _, e := range entries {
			if e.at >= s.inherited.next && e.at < s.inherited.end {
				s.inherited.entries = append(s.inherited.entries, e)
				s.addToBacklog(e)
			}
		}
		s.inherited.next = max(s.inherited.next, next)
		s.mu.Unlock()
	}
	return false
}

func (s *Spool) readEntries(from wal.Pos) (entries []entry, next wal.Pos, err error) {
	buffer := buffers.Pool.Get(bufferBytes)
	defer buffers.Pool.Put(buffer)
	next, err = s.log.Read(from, *buffer, func(at wal.Pos, record []byte) {
		if sh := (&nodev1.Shipment{}); sh.UnmarshalVTUnsafe(record) == nil && sh.Exit != nil {
			tenant := unique.Make(sandbox.TenantOf(sh.Exit.Run)).Value() // a copy, which outlasts the buffer
			entries = append(entries, entry{at: at, bytes: len(record), tenant: tenant})
		}
	})
	return entries, next, err
}

// takeInherited forgets those before a position. It is called with mu held.
func (s *Spool) takeInherited(before wal.Pos) {
	h := &s.inherited
	for h.next = max(h.next, before); len(h.entries) > 0 && h.entries[0].at < before; h.entries = h.entries[1:] {
		s.takeFromBacklog(h.entries[0])
	}
	if len(h.entries) == 0 {
		h.entries = nil
	}
}
