package etcdlog

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"
)

// position names a Raft entry. Of two logs, the one whose last position is greater holds every
// committed entry that the other does.
type position struct{ Term, Index uint64 }

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// tail is the end of a Raft log: what etcd's WAL holds after its latest snapshot. With a database
// that has applied at least Base, it is all that a replica needs.
type tail struct {
	Term    uint64 // the latest that its replica has seen
	Commit  uint64
	Base    position
	Entries []*raftpb.Entry
}

func (t tail) last() position { return t.at(t.Base.Index + uint64(len(t.Entries))) }

// at returns the position at index, or the zero position if t does not reach there.
func (t tail) at(index uint64) position {
	switch {
	case index == t.Base.Index:
		return t.Base
	case index < t.Base.Index || index > t.Base.Index+uint64(len(t.Entries)):
		return position{}
	}
	return position{t.Entries[index-t.Base.Index-1].GetTerm(), index}
}

// continues reports whether a database that has applied up to there can go on with t.
func (t tail) continues(applied position) bool {
	return applied.Index >= t.Base.Index && t.at(applied.Index) == applied
}

// reaching returns t, or an empty tail after applied if the database is ahead of t. etcd would
// skip new entries that got the indexes between.
func (t tail) reaching(applied position) tail {
	if applied.Index <= t.last().Index {
		return t
	}
	return tail{Term: max(t.Term, applied.Term), Commit: applied.Index, Base: applied}
}

// tailHeader goes before a tail's entries on the wire.
type tailHeader struct {
	Term, Commit uint64
	Base         position
	Entries      uint64
}

func (t tail) send(w io.Writer) error {
	err := binary.Write(w, binary.BigEndian, tailHeader{t.Term, t.Commit, t.Base, uint64(len(t.Entries))})
	for i := 0; i < len(t.Entries) && err == nil; i++ {
		_, err = protodelim.MarshalTo(w, t.Entries[i])
	}
	return err
}

func receiveTail(r *bufio.Reader) (tail, error) {
	var header tailHeader
	if err := binary.Read(r, binary.BigEndian, &header); err != nil {
		return tail{}, err
	}
	t := tail{Term: header.Term, Commit: header.Commit, Base: header.Base}
	for range header.Entries {
		entry := &raftpb.Entry{}
		if err := (protodelim.UnmarshalOptions{MaxSize: 2 * MaxEntryBytes}).UnmarshalFrom(r, entry); err != nil {
			return tail{}, err
		}
		if entry.GetIndex() != t.last().Index+1 {
			return tail{}, fmt.Errorf("entry %d follows entry %d", entry.GetIndex(), t.last().Index)
		}
		t.Entries = append(t.Entries, entry)
	}
	if t.Commit < t.Base.Index || t.Commit > t.last().Index {
		return tail{}, fmt.Errorf("commit index %d is outside the log", t.Commit)
	}
	return t, nil
}

// readTail reads a WAL without changing it, also while etcd writes to it. It ignores a torn end.
func readTail(dataDir string) (t tail, err error) {
	defer recoverDamage(&err)
	dir := datadir.ToWALDir(dataDir)
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return t, err
	}
	if len(snapshots) == 0 {
		return t, errors.New("the WAL has lost its start")
	}
	base := snapshots[len(snapshots)-1]
	w, err := wal.OpenForRead(zap.NewNop(), dir, base)
	if err != nil {
		return t, err
	}
	defer w.Close()
	_, state, entries, err := w.ReadAll()
	if err != nil {
		return t, err
	}
	if len(entries) > 0 && entries[0].GetTerm() < base.GetTerm() {
		entries = nil // a deposed leader's, which a snapshot from the next one has replaced
	}
	return tail{state.GetTerm(), state.GetCommit(), position{base.GetTerm(), base.GetIndex()}, entries}, nil
}

// writeTail makes a new WAL that holds t. It says that the replica voted for itself, so that it
// cannot repeat a vote in t.Term that its disk has forgotten.
func writeTail(dataDir string, cfg Config, t tail) error {
	cluster := fnv.New64a()
	fmt.Fprint(cluster, cfg.group())
	self := uint64(memberID(cfg.Self))
	metadata, err := proto.Marshal(&pb.Metadata{NodeID: &self, ClusterID: new(cluster.Sum64())})
	if err != nil {
		return err
	}
	w, err := wal.Create(zap.NewNop(), datadir.ToWALDir(dataDir), metadata)
	if err != nil {
		return err
	}
	voters := &raftpb.ConfState{}
	for replica := range cfg.Peers {
		voters.Voters = append(voters.Voters, uint64(memberID(replica)))
	}
	return errors.Join(
		w.SaveSnapshot(&walpb.Snapshot{Index: &t.Base.Index, Term: &t.Base.Term, ConfState: voters}),
		w.Save(&raftpb.HardState{Term: &t.Term, Vote: &self, Commit: &t.Commit}, t.Entries),
		w.Close())
}
