package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALoanNeverTakesWhatASandboxWasPromised(t *testing.T) {
	one, other := neighbours(Supplies{MemoryMiB: 1000, Processes: 100}, Supplies{MemoryMiB: 500, Processes: 40})
	require.True(t, one.Borrow(one.Conditions, Supplies{MemoryMiB: leastLendableMiB, Processes: 20}))
	tickets := one.take(0, 3, false)
	require.Len(t, tickets, 2, "a loan from the margin costs no room")
	require.False(t, other.Borrow(other.Conditions, Supplies{MemoryMiB: 1}))
	require.False(t, other.Borrow(other.Conditions, Supplies{Processes: 1}))

	one.Release(tickets[0])
	for _, loan := range []Supplies{{MemoryMiB: 1}, {Processes: 1}} {
		require.True(t, other.Borrow(other.Conditions, loan))
		require.Empty(t, one.take(0, 1, false))
		other.Repay(loan)
	}
	require.Len(t, one.take(0, 1, false), 1)
}

func TestOnlyASandboxThatIsAloneOnItsHostTakesFromTheMargin(t *testing.T) {
	for memoryMiB, fit := range map[int64]int{501: 1, 1000 + leastLendableMiB: 1, 1001 + leastLendableMiB: 0} {
		one, other := neighbours(Supplies{MemoryMiB: 1000}, Supplies{MemoryMiB: memoryMiB})
		require.Len(t, one.take(0, 2, false), fit)
		require.Empty(t, other.take(0, 1, false))
	}
}
