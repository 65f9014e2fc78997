package e2b

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStalledFollowerHoldsItsCommandUpOnlyWhileItIsAlone(t *testing.T) {
	for _, shared := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			began, got := time.Now(), ""
			b := &backlog{isShared: func() bool { return shared }, send: func(event processEvent) error {
				time.Sleep(time.Until(began.Add(time.Minute)))
				got += string(event.Data.Stdout)
				return nil
			}}
			for _, letter := range []byte("in order") {
				require.NoError(t, b.add(processEvent{Data: &dataEvent{Stdout: []byte{letter}}}))
			}
			require.Equal(t, shared, time.Since(began) < time.Second)
			require.NoError(t, b.flush())
			require.Equal(t, "in order", got)
		})
	}
}

func TestABacklogThatWasNotSentIsAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errHungUp := errors.New("it has hung up")
		b := &backlog{isShared: func() bool { return true }, send: func(processEvent) error {
			time.Sleep(time.Minute)
			return errHungUp
		}}
		require.NoError(t, b.add(processEvent{}))
		require.NoError(t, b.add(processEvent{}))
		require.ErrorIs(t, b.flush(), errHungUp)
	})
}
