package snapshots

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func BenchmarkDeltaOf10000Files(b *testing.B) {
	dir := b.TempDir()
	for n := range 10_000 {
		require.NoError(b, os.MkdirAll(fmt.Sprint(dir, "/", n/100), 0o755))
		require.NoError(b, os.WriteFile(fmt.Sprint(dir, "/", n/100, "/", n), make([]byte, 10_000), 0o644))
	}
	upper, err := os.Open(dir)
	require.NoError(b, err)
	defer upper.Close()
	for _, kind := range []string{"stubs", "copies"} {
		b.Run(kind, func(b *testing.B) {
			var reading, writing time.Duration
			for b.Loop() {
				delta, err := (&Table{Config: Config{Dir: b.TempDir()}}).newSpool()
				require.NoError(b, err)
				c, began := &changes{upper: upper, skipsContent: true}, time.Now()
				if kind == "copies" {
					c = &changes{spool: delta, takeRoom: func(_ int64, write func() error) error { return write() }}
				}
				require.NoError(b, c.read(b.Context(), upper))
				read := time.Now()
				require.NoError(b, c.writeDelta(delta))
				reading, writing = reading+read.Sub(began), writing+time.Since(read)
				delta.Close()
			}
			b.ReportMetric(reading.Seconds()*1000/float64(b.N), "ms-reading/op")
			b.ReportMetric(writing.Seconds()*1000/float64(b.N), "ms-writing/op")
		})
	}
}
