package linux

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

func FuzzParseEnding(f *testing.F) {
	f.Add(make([]byte, 72))
	f.Add([]byte("short"))
	f.Add([]byte("its stdout is longer than all of this body, which has the whole of a header"))
	f.Fuzz(func(t *testing.T, body []byte) {
		if result, _, err := new(process).parseEnding(wire.Frame{Body: body}, nil); err == nil {
			require.Len(t, body, 68+len(result.Stdout)+len(result.Stderr))
		}
	})
}
