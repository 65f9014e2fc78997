package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAFewOfAHostsWorkersKillAtOnce(t *testing.T) {
	h := Host{Starts: &Starts{}, Cores: 8, Boot: time.Unix(0, 0)}
	turns := make([]KillTurn, 400)
	killing := func(at time.Duration, turns []KillTurn) (n int) {
		for i := range turns {
			if h.TakeKillTurn(h.Boot.Add(at), &turns[i]) {
				n++
			}
		}
		return n
	}
	require.Equal(t, 16, killing(0, turns))
	require.Equal(t, 16, killing(killTurnLasts/2, turns), "they keep their turns")
	turns[0].End()
	require.Equal(t, 1, killing(killTurnLasts/2, turns[16:]))

	require.Equal(t, 16, killing(2*killTurnLasts, turns[100:]), "a worker that has died loses its turn")
	turns[1].End()
	require.Zero(t, killing(2*killTurnLasts, turns[:100]), "and cannot end its successor's")
}
