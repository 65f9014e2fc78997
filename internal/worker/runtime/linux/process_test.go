package linux

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseEnding(f *testing.F) {
	f.Add(make([]byte, 40))
	f.Add([]byte("short"))
	f.Add([]byte("its stdout is longer than all of this body"))
	f.Fuzz(func(t *testing.T, body []byte) {
		if result, err := new(process).parseEnding(body); err == nil {
			require.Len(t, body, 36+len(result.Stdout)+len(result.Stderr))
		}
	})
}
