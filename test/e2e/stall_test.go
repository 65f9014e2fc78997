package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
)

func TestAWorkerThatCannotStartIsLeftAloneUntilItCan(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(3, 200)})
	sick, key := c.Role(cluster.Worker)[0], 0
	landsOnSick := func() bool {
		key++
		return a.createAtOnce(echo("r", key)).Worker == sick.Name
	}
	// The worker's child holds its fence, and all below that make its sandboxes: more, the more cores there are.
	var spawners []int
	for level := childrenOf(sick.PID()); len(level) > 0; spawners = append(spawners, level...) {
		level = childrenOf(level...)
	}
	require.NotEmpty(t, spawners)
	signal := func(sig syscall.Signal) {
		for _, pid := range spawners {
			_ = syscall.Kill(pid, sig) // an init that was making a spare may have gone
		}
	}

	signal(syscall.SIGSTOP)
	defer signal(syscall.SIGCONT)
	for range 30 {
		require.False(t, landsOnSick())
	}
	signal(syscall.SIGCONT)
	within(t, patience, "the worker to be used again", landsOnSick)
	require.Len(t, a.feed("r", "", key).resultIDs(), key)
}

func childrenOf(parents ...int) (children []int) {
	for _, parent := range parents {
		lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parent))
		for _, list := range lists {
			text, _ := os.ReadFile(list)
			for field := range strings.FieldsSeq(string(text)) {
				pid, _ := strconv.Atoi(field)
				children = append(children, pid)
			}
		}
	}
	return children
}
