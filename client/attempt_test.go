package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// It is the race detector that fails this, so nothing orders the first attempt before the second.
func TestAnAttemptThatIsLeftBehindKeepsItsOwnTimeout(t *testing.T) {
	c, err := New(Config{URLs: []string{"http://127.0.0.1:1", "http://127.0.0.1:2"}, AttemptTimeout: time.Second})
	require.NoError(t, err)
	defer c.Close()
	first, second := c.schedulers[0], make(chan time.Duration, 1)
	time.AfterFunc(100*time.Millisecond, first.silence)
	e := c.persist(t.Context(), manner{preferred: []*scheduler{first}}, func(_ context.Context, s *scheduler, timeout time.Duration) (bool, error) {
		if s == first {
			if later := <-second; later <= timeout {
				t.Errorf("the first attempt had %s, and the second %s", timeout, later)
			}
		} else {
			second <- timeout
		}
		return false, nil
	})
	require.Nil(t, e)
}
