package etcdlog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzUnseal(f *testing.F) {
	f.Add(seal(entryKey, []byte("entry")))
	f.Fuzz(func(t *testing.T, sealed []byte) {
		if value, err := unseal(entryKey, sealed); err == nil {
			require.Equal(t, sealed, seal(entryKey, value))
		}
	})
}
