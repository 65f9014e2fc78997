package sandbox

import (
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestAKindLacksWhatItDoesNotList(t *testing.T) {
	whole := Kind{Capacity: Resources{1, 1000, 512}, Roots: []string{"r"}, Features: Images | Network, LargestDiskMiB: 100}
	spec := &Spec{CpuMillis: 4000, CpuRequestMillis: 1000, MemoryMib: 512, Root: "r", Image: "i", DiskRequestMib: 100, AllowNetwork: []string{"a:1"}}
	require.Empty(t, whole.Lacks(NeedOf(spec)))
	for why, change := range map[string]func(*Kind){
		"too small":         func(k *Kind) { k.Capacity.CPUMillis-- },
		"that root":         func(k *Kind) { k.Roots = nil },
		"cannot run images": func(k *Kind) { k.Features = Network },
		"no network":        func(k *Kind) { k.Features = Images },
		"disk is too small": func(k *Kind) { k.LargestDiskMiB-- },
	} {
		k := whole
		change(&k)
		k = KindOf(k.Info())
		require.Contains(t, k.Lacks(NeedOf(spec)), why)
		require.False(t, k.Equal(&whole), why)
	}
}

func TestALogOf040ListsNoFeatures(t *testing.T) {
	require.Equal(t, Images|Network, KindOf(&nodev1.WorkerInfo{Images: true}).Features)
	require.Zero(t, KindOf(&nodev1.WorkerInfo{Lean: true}).Features)
	require.Zero(t, KindOf(new(Kind).Info()).Features)
}

// Witnesses and ledgers store these hashes, so a retry that crosses an upgrade would get 409 if one changed.
func TestARequestOf040KeepsItsHash(t *testing.T) {
	for want, spec := range map[uint64]*Spec{
		0xdf2ad29319ad050f: {Key: "k", Command: []string{"true"}},
		0xc5f115111e61ed1b: {Key: "k", Image: "debian:12", Idle: true, Env: map[string]string{"A": "b"}, Tag: []byte("t"), AllowNetwork: []string{"a:1"}},
	} {
		require.NoError(t, Normalize(spec))
		require.Equal(t, want, SpecHash(spec))
	}
}
