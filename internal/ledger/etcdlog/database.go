package etcdlog

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"runtime/debug"
	"strconv"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// recoverDamage, when deferred, turns a panic into an error: etcd's readers panic on bad bytes.
func recoverDamage(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("%w: %v", errDamaged, cause)
	}
}

// checkDatabase reads all of a stopped etcd's database, and returns the last entry that it applied.
func checkDatabase(dataDir string) (applied position, err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // the file is mapped, and may be cut short
	defer recoverDamage(&err)
	db, err := bolt.Open(datadir.ToBackendFileName(dataDir), 0o600, &bolt.Options{ReadOnly: true})
	if err != nil {
		return applied, err
	}
	defer db.Close()
	err = db.View(func(tx *bolt.Tx) error {
		if err := tx.ForEach(checkBucket); err != nil {
			return err
		}
		meta, history := tx.Bucket(schema.Meta.Name()), tx.Bucket(schema.Key.Name())
		if meta == nil || meta.Get(schema.MetaTermKeyName) == nil {
			return nil // etcd has applied nothing yet
		}
		applied.Term = binary.BigEndian.Uint64(meta.Get(schema.MetaTermKeyName))
		applied.Index = binary.BigEndian.Uint64(meta.Get(schema.MetaConsistentIndexKeyName))
		compacted := int64(1) // etcd's first revision is empty
		if value := meta.Get(schema.ScheduledCompactKeyName); value != nil {
			compacted = mvcc.BytesToRev(value).Main
		}
		return checkHistory(history, compacted)
	})
	return applied, err
}

// checkBucket checks that the keys are in order and that the tree leads to each. bbolt's own
// check panics on a goroutine that we cannot guard.
func checkBucket(name []byte, bucket *bolt.Bucket) error {
	var previous []byte
	return bucket.ForEach(func(key, _ []byte) error {
		if found, _ := bucket.Cursor().Seek(key); bytes.Compare(previous, key) >= 0 || !bytes.Equal(found, key) {
			return fmt.Errorf("keys of bucket %q are out of order", name)
		}
		previous = key
		return nil
	})
}

// checkHistory checks every value, and that no revision after compacted is missing.
func checkHistory(history *bolt.Bucket, compacted int64) error {
	last := compacted
	return history.ForEach(func(key, value []byte) error {
		revision := mvcc.BytesToRev(key).Main
		if revision > last+1 {
			return fmt.Errorf("revision %d is missing", last+1)
		}
		last = max(last, revision)
		if mvcc.IsTombstone(key) {
			return nil
		}
		var kv mvccpb.KeyValue
		if err := proto.Unmarshal(value, &kv); err != nil || kv.ModRevision != revision {
			return errors.Join(err, fmt.Errorf("revision %d is garbled", revision))
		}
		_, err := unseal(string(kv.Key), kv.Value)
		return err
	})
}

func memberID(replica int) types.ID { return types.ID(replica + 1) }

// writeMembers puts the group's members, with their present addresses, in a stopped etcd's
// database, which it creates if need be. They never change otherwise, so the log holds none of this.
func writeMembers(dataDir string, cfg Config) (err error) {
	defer recoverDamage(&err)
	db, err := bolt.Open(datadir.ToBackendFileName(dataDir), 0o600, &bolt.Options{NoFreelistSync: true})
	if err != nil {
		return err
	}
	defer db.Close()
	return db.Update(func(tx *bolt.Tx) error {
		bucket, err := tx.CreateBucketIfNotExists(schema.Members.Name())
		if err != nil {
			return err
		}
		for replica := range cfg.Peers {
			m := membership.Member{ID: memberID(replica)}
			m.Name, m.PeerURLs = strconv.Itoa(replica), []string{cfg.peerURL(replica).String()}
			value, err := json.Marshal(m)
			if err = errors.Join(err, bucket.Put(schema.BackendMemberKey(m.ID), value)); err != nil {
				return err
			}
		}
		return nil
	})
}
