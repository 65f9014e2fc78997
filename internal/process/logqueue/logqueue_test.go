package logqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestABlockedLogHoldsNobodyUpAndSaysWhatItDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, dropped = 1024, 7
		reader, writer := io.Pipe()
		q := New(writer)
		fmt.Fprintln(q, "first")
		synctest.Wait() // its write is blocked
		line := strings.Repeat("x", lineBytes-1) + "\n"
		for range maxQueuedBytes/lineBytes + dropped {
			fmt.Fprint(q, line)
		}
		q.Flush(time.Second)

		go func() {
			q.Flush(time.Second)
			writer.Close()
		}()
		text, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, strings.HasPrefix(string(text), "first\n"+strings.Repeat(line, maxQueuedBytes/lineBytes)+"time="))
		require.True(t, strings.HasSuffix(string(text), fmt.Sprintf("lines=%d\n", dropped)))
	})
}
