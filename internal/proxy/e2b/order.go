package e2b

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

var errHungUp = sandbox.Unavailable("the caller closed its connection before the call began")

// openCalls keeps a call that its caller has given up on from landing after that caller's next.
//
// Once such a call has returned, the Go client has it abandoned before it sends another to that sandbox. But the next
// call can arrive before the server has seen the last one's connection close. So each call first asks the kernel which
// of its sandbox's callers have gone, and waits for their calls to return.
type openCalls struct {
	hungUp    func(*http.Request) bool
	mu        sync.Mutex
	bySandbox map[string][]*openCall
}

type openCall struct {
	request  *http.Request
	cancel   func()
	returned chan struct{}
}

func (o *openCalls) inOrder(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id := cmp.Or(r.PathValue("id"), r.Header.Get(sandboxHeader))
		if id == "" || r.Method == http.MethodDelete { // a late kill undoes nothing
			next.ServeHTTP(w, r)
			return
		}
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		call := &openCall{r, cancel, make(chan struct{})}
		earlier := o.add(id, call)
		defer o.remove(id, call)
		// If its caller is still there now, that caller's next call will find this one.
		if o.hungUp(r) {
			writeError(w, platformStatus, errHungUp)
			return
		}
		for _, other := range earlier {
			if other.request.Context().Err() != nil || o.hungUp(other.request) {
				other.cancel()
				select {
				case <-other.returned:
				case <-ctx.Done():
					return
				}
			}
		}
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

func (o *openCalls) add(id string, call *openCall) (earlier []*openCall) {
	o.mu.Lock()
	defer o.mu.Unlock()
	earlier = slices.Clone(o.bySandbox[id])
	o.bySandbox[id] = append(o.bySandbox[id], call)
	return earlier
}

func (o *openCalls) remove(id string, call *openCall) {
	o.mu.Lock()
	defer o.mu.Unlock()
	close(call.returned)
	o.bySandbox[id] = slices.DeleteFunc(o.bySandbox[id], func(other *openCall) bool { return other == call })
	if len(o.bySandbox[id]) == 0 {
		delete(o.bySandbox, id)
	}
}
