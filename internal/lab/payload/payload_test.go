package payload_test

import (
	"bytes"
	"compress/flate"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/payload"
)

// Package observer's tests run the real program, and compare it with Output.

func TestVerifyNoticesEveryWrongByte(t *testing.T) {
	stdout, stderr := payload.Spec{Key: "k", ResultBytes: 1100, Compressible: 0.5}.Output(7)
	nonce, intact := payload.Verify("k", stdout, stderr)
	require.True(t, intact)
	require.EqualValues(t, 7, nonce)
	_, intact = payload.Verify("another key", stdout, stderr)
	require.False(t, intact)
	_, intact = payload.Verify("k", stdout, nil)
	require.False(t, intact)
	for _, output := range [][]byte{stdout, stderr} {
		for i := range output {
			output[i] ^= 1
			_, intact = payload.Verify("k", stdout, stderr)
			require.False(t, intact, "byte %d", i)
			output[i] ^= 1
		}
	}
}

func TestOutputCompressesAsAsked(t *testing.T) {
	for _, share := range []float64{0, 0.5, 1} {
		stdout, _ := payload.Spec{Key: "k", ResultBytes: 100_000, Compressible: share}.Output(1)
		var packed bytes.Buffer
		w, _ := flate.NewWriter(&packed, flate.BestCompression)
		_, _ = w.Write(stdout)
		require.NoError(t, w.Close())
		require.InDelta(t, 1-share, float64(packed.Len())/100_000, 0.06)
	}
}

func TestParseUndoesCommand(t *testing.T) {
	want := payload.Spec{Key: "k", Lifetime: time.Minute, ResultBytes: 9, Compressible: 0.25, ExitCode: 3, Descendant: true, Spin: true}
	got, err := payload.Parse(want.Command())
	require.NoError(t, err)
	require.Equal(t, want, got)
	_, err = payload.Parse([]string{payload.Path, "k", "-1", "0", "0", "0", "0"})
	require.Error(t, err)
}

func FuzzVerify(f *testing.F) {
	stdout, stderr := payload.Spec{Key: "k", ResultBytes: 300}.Output(1)
	f.Add(stdout, stderr)
	f.Fuzz(func(_ *testing.T, stdout, stderr []byte) { payload.Verify("k", stdout, stderr) })
}

func BenchmarkVerify(b *testing.B) {
	stdout, stderr := payload.Spec{Key: "k", ResultBytes: 20_000}.Output(1)
	b.SetBytes(int64(len(stdout)))
	for b.Loop() {
		payload.Verify("k", stdout, stderr)
	}
}
