package etcdlog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// The keys in etcd.
const (
	entryKey    = "entry"      // its history is the log
	manifestKey = "checkpoint" // names the latest complete checkpoint
	chunkPrefix = "chunk/"     // the pieces of checkpoints
)

var errDamaged = errors.New("damaged disk")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// seal adds a checksum to a key's value. etcd checks its WAL, but not what its database holds.
func seal(key string, value []byte) []byte {
	sealed := append(make([]byte, 0, len(value)+crc32.Size), value...)
	return binary.BigEndian.AppendUint32(sealed, checksum(key, value))
}

func unseal(key string, sealed []byte) ([]byte, error) {
	n := len(sealed) - crc32.Size
	if n < 0 || binary.BigEndian.Uint32(sealed[n:]) != checksum(key, sealed[:n]) {
		return nil, fmt.Errorf("%w: %q fails its checksum", errDamaged, key)
	}
	return sealed[:n:n], nil
}

func checksum(key string, value []byte) uint32 {
	return crc32.Update(crc32.Checksum([]byte(key), castagnoli), castagnoli, value)
}

// read returns what key held in this replica's store at a revision (0 for the latest), and the
// revision that wrote it (0 if none did).
func read(store mvcc.KV, key string, revision int64) (value []byte, written int64, err error) {
	found, err := store.Range(context.Background(), []byte(key), nil, mvcc.RangeOptions{Rev: revision})
	if err != nil || len(found.KVs) == 0 {
		return nil, 0, err
	}
	value, err = unseal(key, found.KVs[0].Value)
	return value, found.KVs[0].ModRevision, err
}
