//go:build linux

package main

import (
	"context"
	"io"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARoleGoesOnWhileItsLogIsBlocked(t *testing.T) {
	const moreThanAPipeHolds, patience = 2 << 20, 20 * time.Second
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	stderr := os.Stderr
	os.Stderr = writer
	defer func() { os.Stderr = stderr }()

	var n node
	logged, done := make(chan struct{}), make(chan error, 1)
	cmd := n.command("collector", "", func(context.Context) error {
		n.logger.Warn(strings.Repeat("x", moreThanAPipeHolds))
		slog.Warn("the default logger too")
		close(logged)
		return nil
	})
	cmd.SetArgs([]string{"--listen=127.0.0.1:0", "--ledgers=127.0.0.1:1"})
	go func() { done <- cmd.ExecuteContext(t.Context()) }()
	select {
	case <-logged:
	case <-time.After(patience):
		t.Error("the role waits for its log")
	}
	go io.Copy(io.Discard, reader)
	require.NoError(t, <-done)
}

func TestAWorkerNeedsASpoolThatHoldsTheLargestResult(t *testing.T) {
	start := func(spoolMiB string) error {
		cmd := workerCommand()
		cmd.SetErr(io.Discard)
		cmd.SetOut(io.Discard)
		cmd.SetArgs([]string{"--listen=127.0.0.1:0", "--ledgers=127.0.0.1:1", "--dir", t.TempDir(), "--runtime=unknown", "--spool-mib", spoolMiB})
		return cmd.ExecuteContext(t.Context())
	}
	require.ErrorContains(t, start("15"), "--spool-mib must be at least 16")
	require.ErrorContains(t, start("16"), "runtime", "it gets as far as that")
}
