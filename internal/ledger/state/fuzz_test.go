package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/lab/protofuzz"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// busyCell has incarnation 1, of a worker named as protofuzz names things, with a stored result.
func busyCell(now time.Time) *State {
	s := New(testConfig)
	s.CaughtUp(now)
	exit := &nodev1.Change{Seq: 1, Run: "a", State: apiv1.State_exited}
	s.Apply(&ledgerv1.Batch{Commands: []*ledgerv1.Command{
		s.Founding(testCellID, false, 0, 1),
		{Join: &nodev1.JoinRequest{Worker: &nodev1.WorkerInfo{Name: "a", Boot: 1}}},
		{Commit: &nodev1.CommitRequest{Segment: &nodev1.Segment{Folder: 1}, Entries: []*nodev1.CommitRequest_Entry{{Incarnation: 1, Worker: "a", Exit: exit}}}},
		{CancelRun: &nodev1.CancelRunRequest{Run: "a"}},
	}}, now)
	return s
}

// readAll makes every call that only reads.
func readAll(s *State, source *protofuzz.Source, now time.Time) {
	for _, number := range s.Incarnations() {
		s.PublishedBindings(0, &Walk{After: sandbox.ID{Incarnation: number}})
		for r := range s.incarnations[number].records.all() {
			s.Status(sandbox.ID{Incarnation: number, Seq: r.seq}, now)
		}
	}
	s.Status(sandbox.IDOf(protofuzz.Fill(source, &nodev1.ID{})), now)
	s.Audit(protofuzz.Fill(source, &nodev1.AuditRequest{}))
	s.List(protofuzz.Fill(source, &nodev1.ListRequest{}), &Walk{After: sandbox.IDOf(protofuzz.Fill(source, &nodev1.ID{}))}, now)
	s.ListRuns(protofuzz.Fill(source, &apiv1.ListRunsRequest{}))
	s.Feed(protofuzz.Fill(source, &nodev1.FeedRequest{}))
	s.Tail(&nodev1.TailRequest{Origin: nodev1.OriginOf(s.Life()), After: uint64(source.Below(8))})
	s.DueForFiling()
	s.Garbage(protofuzz.Fill(source, &nodev1.Segments{}))
	s.Decided(protofuzz.Fill(source, &nodev1.DecideRequest{}))
	s.Joined(protofuzz.Fill(source, &nodev1.JoinRequest{}))
	publish := protofuzz.Fill(source, &nodev1.PublishRequest{})
	s.Publish(publish, now)
	s.Published(publish)
	s.KillProgress().CarriedOut("a", s.CancelNumber(protofuzz.Fill(source, &nodev1.CancelRunRequest{})))
	s.Digest()
}

func requireSame(t *testing.T, a, b *State) {
	var saved [2]ledgerv1.Checkpoint // not their bytes, since labels come in any order
	require.NoError(t, saved[0].UnmarshalVT(a.Checkpoint()))
	require.NoError(t, saved[1].UnmarshalVT(b.Checkpoint()))
	require.True(t, proto.Equal(&saved[0], &saved[1]), "%v\n%v", &saved[0], &saved[1])
}

// Every replica applies the same entry, again after each restart, so a panic here ends a cell.
func FuzzApply(f *testing.F) {
	protofuzz.Fuzz(f, 200, func(t *testing.T, source *protofuzz.Source) {
		now := time.Unix(1000, 0)
		s, twin := busyCell(now), busyCell(now)
		for source.More() {
			batch := &ledgerv1.Batch{}
			switch source.Below(16) {
			case 0:
				readAll(s, source, now)
			case 1:
				var err error
				twin, err = Restore(testConfig, s.Checkpoint(), now)
				require.NoError(t, err)
			case 2:
				d := []time.Duration{time.Second, time.Hour, keptWholeFor}[source.Below(3)]
				now = now.Add(d)
				s.head.ClockMs += d.Milliseconds() // as so many small steps would
				twin.head.ClockMs += d.Milliseconds()
			case 3:
				batch.Commands = s.Chores(now, true, uint64(source.Below(256)))
			default:
				batch.Commands = append(batch.Commands, protofuzz.FillOne(source, &ledgerv1.Command{}))
			}
			batch.ClockMs = s.ClockMs(now)
			s.Apply(batch.CloneVT(), now)
			twin.Apply(batch.CloneVT(), now)
		}
		requireSame(t, s, twin)
	})
}

func FuzzRestore(f *testing.F) {
	now := time.Unix(1000, 0)
	f.Add(busyCell(now).Checkpoint())
	f.Fuzz(func(t *testing.T, checkpoint []byte) {
		s, err := Restore(testConfig, checkpoint, now)
		if err != nil {
			return
		}
		for _, at := range []time.Time{now, now.Add(time.Minute), now.Add(2 * keptWholeFor)} {
			readAll(s, &protofuzz.Source{}, at)
			s.head.ClockMs = s.ClockMs(at)
			s.Apply(&ledgerv1.Batch{ClockMs: s.ClockMs(at), Commands: s.Chores(at, true, 1)}, at)
		}
		again, err := Restore(testConfig, s.Checkpoint(), now)
		require.NoError(t, err)
		requireSame(t, s, again)
	})
}
