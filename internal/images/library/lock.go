package library

import (
	"context"
	"sync"
)

// A keyedLock is a mutex for each of any number of keys. It is ready as it is.
type keyedLock struct{ held sync.Map } // of chan struct{}, which is closed at the unlock

func (k *keyedLock) lock(ctx context.Context, key string) (unlock func(), err error) {
	for ours := make(chan struct{}); ; {
		theirs, taken := k.held.LoadOrStore(key, ours)
		if !taken {
			return sync.OnceFunc(func() {
				k.held.Delete(key)
				close(ours)
			}), nil
		}
		select {
		case <-theirs.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// makeRoom removes entries of a map, in no order, until it has fewer than so many.
func makeRoom[K comparable, V any](m map[K]V, most int) {
	for key := range m {
		if len(m) < most {
			return
		}
		delete(m, key)
	}
}
