package operator

import (
	"crypto/tls"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/worker"
)

// testOldProtocol greets a ledger as the workers of 0.2.0 to 0.4.0 do.
func (c secured) testOldProtocol(t *testing.T) {
	c.requireRefused(t, "swarmbox wire 1\n")
	c.requireRefused(t, "swarmbox wire 2\n")
	c.requireRefused(t, "swarmbox wire 3\n")
}

func (c secured) requireRefused(t *testing.T, greeting string) {
	conn, err := tls.Dial("tcp", c.Role(cluster.Ledger)[0].Address, c.intruder.Node.MutualTLS())
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.SetDeadline(time.Now().Add(patience)))
	_, err = io.WriteString(conn, greeting)
	require.NoError(t, err)
	heard, err := io.ReadAll(conn)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the ledger kept the connection")
	require.True(t, strings.HasPrefix(string(heard), "swarmbox wire 4\n"), "%q", heard)
}

func TestSystemdAndHelmAllowForTheDefaultDrain(t *testing.T) {
	setting := func(file, pattern, unit string) time.Duration {
		text, err := os.ReadFile("../../deploy/" + file)
		require.NoError(t, err)
		found := regexp.MustCompile(pattern).FindSubmatch(text)
		require.NotNil(t, found, "%s has no %s", file, pattern)
		d, err := time.ParseDuration(string(found[1]) + unit)
		require.NoError(t, err)
		return d
	}
	require.Equal(t, worker.DefaultDrainTimeout, setting("systemd/worker.env", `\nSWARMBOX_DRAIN_TIMEOUT=(\w+)`, ""))
	require.Less(t, worker.DefaultDrainTimeout, setting("systemd/swarmbox@.service", `\nTimeoutStopSec=(\d+)min`, "m"))
	require.Equal(t, worker.DefaultDrainTimeout, setting("helm/swarmbox/values.yaml", `drainSeconds: (\d+)`, "s"))
}
