package hostlimits

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheDefaultOfProcessesNeverCostsASlotThatTheLeastWouldHave(t *testing.T) {
	require.EqualValues(t, MaxDefaultProcesses, DefaultProcesses(1<<40, 70, 1<<22))
	require.EqualValues(t, 1000-HelperProcesses, DefaultProcesses(70_000, 70, 1<<22))
	require.EqualValues(t, LeastDefaultProcesses, DefaultProcesses(4096, 70, 1<<22))
}
