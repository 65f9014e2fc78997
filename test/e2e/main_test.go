// Package e2e tests the whole system from outside: real processes and real sandboxes, through HTTP
// and the command line. Its requests and answers are plain JSON, apart from the generated code.
package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
)

// The promised times.
const (
	statusLag    = 5 * time.Second
	deadWithin   = 10 * time.Second
	lostWithin   = 15 * time.Second
	storedWithin = 60 * time.Second
)

// patience bounds a wait for which no time is promised.
const patience = 60 * time.Second

func TestMain(m *testing.M) { clustertest.Main(m) }

// start runs the test beside the others, on a cluster of its own.
func start(t *testing.T, plan cluster.Plan) (*cluster.Cluster, api) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{Plan: plan})
	return c, newAPI(t, c.URLs())
}

func workers(count, slots int) []cluster.Workers {
	return []cluster.Workers{{Count: count, Slots: slots}}
}

// within fails the test unless a try that begins within the limit succeeds.
func within(t *testing.T, limit time.Duration, what string, try func() bool) {
	t.Helper()
	for deadline := time.Now().Add(limit); !try(); time.Sleep(50 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "waited %s for %s", limit, what)
	}
}

// sleepers makes commands that sleep for an hour, and finds them among the host's processes.
type sleepers struct{ mark string }

func newSleepers() sleepers { return sleepers{fmt.Sprintf("3600.%d", rand.Uint64())} }

func (s sleepers) request(run string, key int) object {
	return object{"run": run, "key": strconv.Itoa(key), "command": []string{"sleep", s.mark, strconv.Itoa(key)}}
}

// scan returns the key of each live process, by its pid.
func (s sleepers) scan() map[int]int {
	keys := map[int]int{}
	paths, _ := filepath.Glob("/proc/[0-9]*")
	for _, path := range paths {
		line, _ := os.ReadFile(path + "/cmdline")
		if args := strings.Split(string(line), "\x00"); len(args) == 4 && args[1] == s.mark {
			pid, _ := strconv.Atoi(filepath.Base(path))
			keys[pid], _ = strconv.Atoi(args[2])
		}
	}
	return keys
}

func (s sleepers) waitFor(t *testing.T, count int) {
	t.Helper()
	within(t, patience, fmt.Sprint(count, " processes"), func() bool { return len(s.scan()) == count })
}
