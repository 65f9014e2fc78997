package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASilenceEndsWithAResponseOrWhenNothingIsOffered(t *testing.T) {
	var s silence
	began := time.Now()
	at := func(ms time.Duration) time.Time { return began.Add(ms * time.Millisecond) }
	require.False(t, s.lasts(at(0)))

	s.offered(at(0), 0)
	s.offered(at(90), 0)
	require.False(t, s.lasts(at(90)))
	require.True(t, s.lasts(at(100)))
	s.heard()
	require.False(t, s.lasts(at(110)))

	s.offered(at(200), 0)
	require.False(t, s.lasts(at(210)))
	require.True(t, s.lasts(at(1200)))
	require.False(t, s.lasts(at(1201)))
	s.offered(at(1300), 0)
	require.False(t, s.lasts(at(1310)), "it begins anew")
}

func TestOnSlowLinksAShortGapIsNoSilence(t *testing.T) {
	var s silence
	began := time.Now()
	s.offered(began, time.Second)
	require.False(t, s.lasts(began.Add(time.Second/2)))
	s.offered(began.Add(time.Second), time.Second)
	require.True(t, s.lasts(began.Add(time.Second+silentAfter)))
}
