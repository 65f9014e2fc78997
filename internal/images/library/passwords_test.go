package library

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Results share a collector's cores with these hashes, and one batch can bring a thousand passwords.
func TestOnlyAFewPasswordsAreHashedAtOnce(t *testing.T) {
	l := New(t.Context(), Config{}, nil, func() (string, error) { return "", errors.New("no store") }, slog.New(slog.DiscardHandler))
	var callers sync.WaitGroup
	for i := range 3 * maxPulls {
		callers.Go(func() {
			req := &nodev1.PrepareImageRequest{Image: "127.0.0.1:1/image", RegistryAuth: &apiv1.RegistryAuth{Password: fmt.Sprint(i)}}
			for l.Prepare(req).Error == nil {
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	most, stacks := 0, make([]byte, 1<<20)
	for range 100 {
		time.Sleep(time.Millisecond)
		most = max(most, bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("\ncrypto/pbkdf2.Key[")))
	}
	callers.Wait()
	require.LessOrEqual(t, most, maxPulls)
}
