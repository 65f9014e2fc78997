package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
)

func TestAClientOutlivesTheOnlySchedulerThatItWasGiven(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{
		Plan:  cluster.Plan{Schedulers: 2, Runtime: "simulated", Workers: workers(1, 1)},
		Flags: map[cluster.Role][]string{cluster.Scheduler: {"--client-host=127.0.0.1"}},
	})
	given, other := c.Role(cluster.Scheduler)[0], c.Role(cluster.Scheduler)[1]
	trainer, err := client.New(client.Config{URLs: []string{given.URL()}})
	require.NoError(t, err)
	defer trainer.Close()
	awaitSchedulers := func(count int) {
		within(t, patience, "the client to follow the cluster's schedulers", func() bool {
			_, err := trainer.Cells(t.Context())
			require.NoError(t, err)
			return len(trainer.Schedulers()) == count
		})
	}
	awaitSchedulers(2)
	given.Kill()
	awaitSchedulers(2)
	require.NoError(t, given.Start())
	other.Kill()
	awaitSchedulers(1)
}
