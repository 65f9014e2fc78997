package sandbox

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A Key is the hash of an idempotency key and the run that scopes it.
type Key [16]byte

// KeyOf hashes a spec's run and key.
func KeyOf(spec *Spec) Key {
	// A run's name cannot hold a slash, so no two pairs give the same text.
	sum := sha256.Sum256([]byte(cmp.Or(spec.Run, DefaultRun) + "/" + spec.Key))
	return KeyFrom(sum[:])
}

// KeyFrom reads a key from the wire.
func KeyFrom(b []byte) (k Key) {
	copy(k[:], b)
	return k
}

// Home returns the cell whose witnesses decide the key.
func (k Key) Home(m *nodev1.ClusterMap) uint32 {
	return m.Homes[nodev1.RangeOf(k[:], len(m.Homes))]
}

// SpecHash tells whether two requests with one key ask for the same thing.
func SpecHash(spec *Spec) uint64 {
	if len(spec.Tag) > 0 || spec.Image != "" || len(spec.AllowNetwork) > 0 || spec.Priority != 0 || spec.RequiredIsolation != "" { // these fields are not part of what is asked for
		spec = spec.CloneVT()
		spec.Tag, spec.RegistryAuth, spec.AfterPull, spec.PinnedImage, spec.Priority = nil, nil, nil, nil, 0
		for _, s := range spec.Group.GetServices() {
			s.RegistryAuth, s.AfterPull, s.PinnedImage = nil, nil, nil
		}
		// The operator's policy adds these, and can change between two tries.
		spec.RequiredIsolation = ""
		for i, rule := range spec.AllowNetwork {
			spec.AllowNetwork[i] = strings.TrimSuffix(rule, publicOnly)
		}
	}
	if spec.Image != "" {
		spec.DiskMib = DiskMiB(spec)
	}
	// Normalize has checked that the strings are UTF-8, which is all that could fail.
	b, _ := proto.MarshalOptions{Deterministic: true}.Marshal(spec)
	sum := sha256.Sum256(b)
	return binary.BigEndian.Uint64(sum[:])
}
