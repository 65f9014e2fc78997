package execs

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWriteThatALaterOneHasOvertakenIsRefused(t *testing.T) {
	table, at := &Table{}, func(s int) time.Time { return time.Unix(int64(s), 0) }
	require.NoError(t, table.DateWrite("/a", at(2)))
	require.ErrorIs(t, table.DateWrite("/./a", at(1)), errOvertaken)
	require.NoError(t, table.DateWrite("/b", at(1)))

	for i := range maxDatedWrites {
		require.NoError(t, table.DateWrite(fmt.Sprint(i), at(3+i)))
	}
	require.LessOrEqual(t, len(table.writes.byPath), maxDatedWrites)
	require.ErrorIs(t, table.DateWrite("/a", at(1)), errOvertaken, "though its path has been forgotten")
}
