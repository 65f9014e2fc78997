package execs

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWriteThatALaterOneHasOvertakenIsRefused(t *testing.T) {
	table, at := &Table{}, func(s int) time.Time { return time.Unix(int64(s), 0) }
	write := func(name string, sent time.Time) error {
		return table.WriteDated(t.Context(), name, sent, func() error { return nil })
	}
	require.NoError(t, write("/a", at(2)))
	require.ErrorIs(t, write("/./a", at(1)), errOvertaken)
	require.NoError(t, write("/b", at(1)))

	for i := range maxDatedWrites {
		require.NoError(t, write(fmt.Sprint(i), at(3+i)))
	}
	require.LessOrEqual(t, len(table.writes.byPath), maxDatedWrites)
	require.ErrorIs(t, write("/a", at(1)), errOvertaken, "though its path has been forgotten")
}

func TestAnEarlierWriteCannotEndAfterALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, ended := &Table{}, make(chan string)
		write := func(path, content string, takes time.Duration) {
			go table.WriteDated(t.Context(), path, time.Now(), func() error {
				time.Sleep(takes)
				ended <- content
				return nil
			})
			time.Sleep(time.Millisecond)
		}
		write("/a", "old", time.Second)
		write("/a", "new", 0)
		write("/b", "other", 0)
		require.Equal(t, []string{"other", "old", "new"}, []string{<-ended, <-ended, <-ended})
	})
}
