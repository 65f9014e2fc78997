package registry

import (
	"fmt"
	"net/http"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// longestRetryAfter bounds how long a registry's word keeps us from asking it.
const longestRetryAfter = 10 * time.Minute

// A rateLimit heeds a registry's Retry-After. It is for one repository and one client's credentials, since registries count for each of their users.
type rateLimit struct{ until atomic.Pointer[time.Time] }

// rateLimits keeps each for as long as a Source has it.
type rateLimits struct{ kept sync.Map } // of weak.Pointer[rateLimit]

func (ls *rateLimits) of(repository string, auth *apiv1.RegistryAuth) *rateLimit {
	key := sandbox.ImageKeyOf(repository, auth)
	if kept, ok := ls.kept.Load(key); ok {
		if limit := kept.(weak.Pointer[rateLimit]).Value(); limit != nil {
			return limit
		}
	}
	limit := &rateLimit{}
	ls.kept.Store(key, weak.Make(limit))
	runtime.AddCleanup(limit, func(kept weak.Pointer[rateLimit]) { ls.kept.CompareAndDelete(key, kept) }, weak.Make(limit))
	return limit
}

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
		time.AfterFunc(min(wait, longestRetryAfter), func() { runtime.KeepAlive(l) }) // for the next Source
	}
}
