package linux_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// followLogs returns once it has so many bytes.
func followLogs(ctx context.Context, p runtime.Process, wantBytes int) (stdout, stderr []byte, _ error) {
	for len(stdout)+len(stderr) < wantBytes {
		logs, err := p.ReadLogs(ctx, &apiv1.ReadLogsRequest{StdoutOffset: uint32(len(stdout)), StderrOffset: uint32(len(stderr)), WaitS: 3600})
		if err != nil {
			return nil, nil, err
		}
		stdout, stderr = append(stdout, logs.Stdout...), append(stderr, logs.Stderr...)
	}
	return stdout, stderr, nil
}

// Readers wait for an hour, so one that missed the news of some output would never finish. The sandboxes share one slot.
func TestEveryReaderOfLogsGetsTheResultsOutput(t *testing.T) {
	needRoot(t)
	for name, harness := range map[string]func(*testing.T) *runtimetest.Harness{
		"default": func(t *testing.T) *runtimetest.Harness { return enclose(t, linux.Config{Slots: 1}) },
		"lean":    func(t *testing.T) *runtimetest.Harness { return encloseLean(t, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			h := harness(t)
			for _, piece := range []int{1, 10_000, 7} {
				const pieces, readers = 40, 8
				running := h.Begin(runtimetest.Command("python3", "-Sc", fmt.Sprintf(`
import os, time
for i in range(%d):
    os.write(1 + i %% 2, os.urandom(%d))
    time.sleep(0.002)
time.sleep(3600)`, pieces, piece)))
				var got [readers][2][]byte
				var reading sync.WaitGroup
				for i := range got {
					reading.Go(func() {
						var err error
						got[i][0], got[i][1], err = followLogs(t.Context(), running.Process, pieces*piece)
						assert.NoError(t, err)
					})
				}
				reading.Wait()
				reading.Go(func() {
					_, _, err := followLogs(t.Context(), running.Process, pieces*piece+1)
					assert.Equal(t, runtime.ErrEnded, err)
				})
				running.Kill()
				reading.Wait()
				result := running.Wait()
				for _, streams := range got {
					require.True(t, bytes.Equal(result.Stdout, streams[0]) && bytes.Equal(result.Stderr, streams[1]))
				}
			}
		})
	}
}
