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

	"github.com/google/go-containerregistry/pkg/name"
	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/async/backoff"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// longestRetryAfter bounds how long a registry's word keeps us from asking it.
	longestRetryAfter = 10 * time.Minute
	// probeFor is how long one repository must go without a 429 before the others are asked for again.
	probeFor = 2 * time.Second
	// While a registry is down, all the names that it has failed for share so many look-ups.
	outageLookUpsPerS, outageLookUpsAtOnce = 4, 16
)

// A registry may count by the second or by the hour.
var probePauses = backoff.Backoff{First: time.Second, Longest: 30 * time.Second}

// A rateLimit is for one repository and one client's credentials, since registries count for each of their users.
type rateLimit struct {
	until   atomic.Pointer[time.Time] // from a Retry-After
	breaker *breaker
	// outage is how its last look-up failed, if the registry was down, and outageRound the breaker's then. The breaker guards them.
	outage      error
	outageRound uint64
	tripped     uint64 // the breaker's last round in which it got a 429 with no Retry-After; guarded by the breaker
}

// A breaker is for one registry and one client's credentials. The repositories that have had a 429 with no Retry-After share its
// pauses, and after each only one of them is asked for. So the registry gets no more requests for a thousand images than for one.
type breaker struct {
	mu     sync.Mutex
	round  uint64
	pauses backoff.Backoff
	until  time.Time  // the end of the pause, or of the probe
	probe  *rateLimit // nil during a pause

	outageRound uint64 // ends when a repository that had failed answers
	inOutage    *rate.Limiter
}

// rateLimits keeps each for as long as a Source has it.
type rateLimits struct{ limits, breakers sync.Map }

func (ls *rateLimits) of(repository name.Repository, auth *apiv1.RegistryAuth) *rateLimit {
	shared := keepWeakly(&ls.breakers, sandbox.ImageKeyOf(repository.RegistryStr(), auth), &breaker{round: 1, pauses: probePauses, inOutage: rate.NewLimiter(outageLookUpsPerS, outageLookUpsAtOnce)})
	return keepWeakly(&ls.limits, sandbox.ImageKeyOf(repository.Name(), auth), &rateLimit{breaker: shared})
}

// keepWeakly returns the value that a key has, or else gives it a fresh one for as long as that is in use.
func keepWeakly[T any](kept *sync.Map, key sandbox.ImageKey, fresh *T) *T {
	if pointer, ok := kept.Load(key); ok {
		if value := pointer.(weak.Pointer[T]).Value(); value != nil {
			return value
		}
	}
	kept.Store(key, weak.Make(fresh))
	runtime.AddCleanup(fresh, func(pointer weak.Pointer[T]) { kept.CompareAndDelete(key, pointer) }, weak.Make(fresh))
	return fresh
}

func (l *rateLimit) check() error {
	if until := l.until.Load(); until != nil && time.Now().Before(*until) {
		return Outage{fmt.Errorf("the registry has asked us to wait for %v more", time.Until(*until).Round(time.Second))}
	}
	if wait := l.breaker.wait(l); wait > 0 {
		return Outage{fmt.Errorf("the registry has had too many requests (429), and is left alone for %v more", wait.Round(time.Second))}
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
	switch wait = min(wait, longestRetryAfter); {
	case wait > 0:
		l.until.Store(new(time.Now().Add(wait)))
	case resp.StatusCode == http.StatusTooManyRequests:
		l.breaker.trip(l)
		wait = 2 * probePauses.Longest
	}
	time.AfterFunc(wait, func() { runtime.KeepAlive(l) }) // for the next Source
}

// checkOutage repeats a repository's last failure, unless it is its turn to look whether the registry is back.
// Those turns go to whoever comes first, so the registry's return is seen as soon for a thousand images as for one.
func (l *rateLimit) checkOutage() error {
	b := l.breaker
	b.mu.Lock()
	defer b.mu.Unlock()
	if l.outage == nil || l.outageRound != b.outageRound || b.inOutage.Allow() {
		return nil
	}
	return l.outage
}

// noteOutage takes the result of a look-up.
func (l *rateLimit) noteOutage(err error) {
	b := l.breaker
	b.mu.Lock()
	defer b.mu.Unlock()
	if apiv1.ErrorOf(err).GetRetryable() {
		l.outage, l.outageRound = err, b.outageRound
	} else if l.outage != nil {
		l.outage = nil
		b.outageRound++
	}
}

// wait returns how much longer a repository must be left alone.
func (b *breaker) wait(l *rateLimit) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	left := time.Until(b.until)
	switch {
	case left <= 0 && b.probe != nil: // it has met no limit
		b.round, b.probe, b.pauses = b.round+1, nil, probePauses
	case l.tripped != b.round || b.probe == l:
	case left <= 0:
		b.probe, b.until = l, time.Now().Add(probeFor)
	default:
		return left
	}
	return 0
}

func (b *breaker) trip(l *rateLimit) {
	b.mu.Lock()
	defer b.mu.Unlock()
	l.tripped = b.round
	if b.probe != nil || !time.Now().Before(b.until) {
		b.probe, b.until = nil, time.Now().Add(b.pauses.Next())
	}
}
