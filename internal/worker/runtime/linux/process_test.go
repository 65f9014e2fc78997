package linux

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseEnding(f *testing.F) {
	f.Add(make([]byte, 20))
	f.Add([]byte("short"))
	f.Add([]byte("stdout is longer than this"))
	f.Fuzz(func(t *testing.T, body []byte) {
		if result, err := parseEnding(body); err == nil {
			require.Len(t, body, 16+len(result.Stdout)+len(result.Stderr))
		}
	})
}
