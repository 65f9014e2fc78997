package registry

import (
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"
)

// longestRetryAfter bounds how long a registry's word keeps us from asking it.
const longestRetryAfter = 10 * time.Minute

// A rateLimit heeds a registry's Retry-After. It is one Source's, since registries count for each of their users.
type rateLimit struct{ until atomic.Pointer[time.Time] }

func (l *rateLimit) check() error {
	if until := l.until.Load(); until != nil && time.Now().Before(*until) {
		return Outage{fmt.Errorf("the registry has asked us to wait for %v more", time.Until(*until).Round(time.Second))}
	}
	return nil
}

func (l *rateLimit) note(resp *http.Response) {
	if resp.StatusCode != http.StatusTooManyRequests && resp.StatusCode != http.StatusServiceUnavailable {
		return
	}
	var wait time.Duration
	if seconds, err := strconv.ParseUint(resp.Header.Get("Retry-After"), 10, 32); err == nil {
		wait = time.Duration(seconds) * time.Second
	} else if date, err := http.ParseTime(resp.Header.Get("Retry-After")); err == nil {
		wait = time.Until(date)
	}
	if wait > 0 {
		l.until.Store(new(time.Now().Add(min(wait, longestRetryAfter))))
	}
}
