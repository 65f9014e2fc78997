package bench_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	"github.com/swarmbox/swarmbox/internal/lab/bench/report"
)

func TestOneCommandOnEachMachineRunsAndJudgesAWorkload(t *testing.T) {
	t.Parallel()
	binary, dir := clustertest.Binary(t), clustertest.Dir(t)
	path := writeWorkload(t, `"then": "cancel", "faults": [{"at_s": 2, "for_s": 1, "do": "kill", "role": "worker"}],`)
	require.NoError(t, os.WriteFile(dir+"/layout.json", []byte(`{"cells": 1, "groups": [
		{"machines": 1, "runs": ["ledgers", "stores"]}, {"machines": 2, "runs": ["schedulers", "load", "workers"]}]}`), 0o644))

	hosts := strings.ReplaceAll("NET.1,NET.2,NET.3", "NET", fmt.Sprintf("127.%d.%d", 1+rand.N(254), rand.N(256)))
	var machines sync.WaitGroup
	for i := range 3 {
		command := fmt.Sprintf("bench machine %s/layout.json %s --hosts %s --number %d --dir %[1]s/%[4]d --report %[1]s/%[4]d.json", dir, path, hosts, i)
		machines.Go(func() {
			text, err := exec.CommandContext(t.Context(), binary, strings.Fields(command)...).CombinedOutput()
			assert.NoError(t, err, "%s", text)
		})
	}
	machines.Wait()

	var r report.Report
	require.NoError(t, report.ReadJSON(dir+"/1.json", &r))
	require.True(t, r.Passed)
	require.EqualValues(t, smallOffers, r.Offered)
	require.Equal(t, 4, r.Workers)
	require.Len(t, r.Faults, 1)
	require.Len(t, r.Machines, 3)
}
