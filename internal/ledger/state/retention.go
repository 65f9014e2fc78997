package state

import (
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// The retentions are the cell's, and are kept in its log. Each replica's flags count once, when the cell is new, and the
// longest is taken. So one mistyped flag can neither delete results nor free keys.

// Retention is how long a finished sandbox, and so its key, is kept.
func (s *State) Retention() time.Duration {
	return time.Duration(s.head.Retentions.GetSandboxMs()) * time.Millisecond
}

// ResultRetention is how long results stay in feeds and in the store.
func (s *State) ResultRetention() time.Duration {
	return time.Duration(s.head.Retentions.GetResultMs()) * time.Millisecond
}

func retentions(sandbox, result time.Duration) *ledgerv1.Retentions {
	return &ledgerv1.Retentions{SandboxMs: sandbox.Milliseconds(), ResultMs: result.Milliseconds()}
}

func (s *State) flags() *ledgerv1.Retain {
	return &ledgerv1.Retain{Replica: uint32(s.cfg.Replica), Wanted: retentions(s.cfg.Retention, s.cfg.ResultRetention)}
}

func (s *State) heardFlagsOf(replica uint32) bool { return s.head.FlagsHeard&(1<<replica) != 0 }

// HasHeardFlags reports whether this replica's flags have had their say.
func (s *State) HasHeardFlags() bool { return s.heardFlagsOf(uint32(s.cfg.Replica)) }

// ReplaceRetentions returns the command that changes each of the cell's retentions to this replica's flag, if it is the given one.
func (s *State) ReplaceRetentions(sandbox, result time.Duration) *ledgerv1.Command {
	change := s.flags()
	change.Replaced = retentions(sandbox, result)
	return &ledgerv1.Command{Retain: change}
}

func (s *State) retain(r *ledgerv1.Retain) {
	sandboxMs, resultMs := s.head.Retentions.GetSandboxMs(), s.head.Retentions.GetResultMs()
	switch {
	case r.GetWanted() == nil:
		return
	case r.Replaced != nil:
		if r.Replaced.SandboxMs == sandboxMs {
			sandboxMs = r.Wanted.SandboxMs
		}
		if r.Replaced.ResultMs == resultMs {
			resultMs = r.Wanted.ResultMs
		}
		s.head.FlagsHeard = math.MaxUint64 // a replica that has been down since the founding must not undo it
	case !s.heardFlagsOf(r.Replica):
		sandboxMs, resultMs = max(sandboxMs, r.Wanted.SandboxMs), max(resultMs, r.Wanted.ResultMs)
		s.head.FlagsHeard |= 1 << r.Replica
	}
	s.head.Retentions = &ledgerv1.Retentions{SandboxMs: sandboxMs, ResultMs: resultMs}
}

// owesRetentions reports whether the notes of a cell that has stored something lack its present retentions.
func (s *State) owesRetentions() bool {
	return len(s.head.Segments) > 0 && !proto.Equal(s.head.NotedRetentions, s.head.Retentions)
}

func retentionsIn(notes *nodev1.Notes) *ledgerv1.Retentions {
	if notes.GetResultRetentionMs() == 0 {
		return nil
	}
	return &ledgerv1.Retentions{SandboxMs: notes.RetentionMs, ResultMs: notes.ResultRetentionMs}
}

// readRetentions takes those of an earlier life if they are longer. Its replicas' flags may be ones that it had been ignoring.
func (s *State) readRetentions(notes *nodev1.Notes) {
	own, noted := s.head.Retentions, retentionsIn(notes)
	s.head.Retentions = &ledgerv1.Retentions{SandboxMs: max(own.GetSandboxMs(), noted.GetSandboxMs()), ResultMs: max(own.GetResultMs(), noted.GetResultMs())}
	r := s.head.Recovery
	r.NotedRetentionMs = max(r.NotedRetentionMs, notes.GetRetentionMs())
	r.RetentionGrew = r.RetentionGrew || noted.GetSandboxMs() > own.GetSandboxMs()
}
