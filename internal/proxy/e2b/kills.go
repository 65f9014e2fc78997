package e2b

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// ownKills tells the calls that follow a command whether a caller of this proxy has killed it.
type ownKills struct {
	watched sync.Map // from each call's *atomic.Bool to its commandName
}

type commandName struct{ id, key string }

func (k *ownKills) watch(command commandName) (killed *atomic.Bool, stop func()) {
	killed = new(atomic.Bool)
	k.watched.Store(killed, command)
	return killed, func() { k.watched.Delete(killed) }
}

// isShared reports whether several of this proxy's calls follow a command.
func (k *ownKills) isShared(command commandName) bool {
	calls := 0
	for _, name := range k.watched.Range {
		if name == command {
			calls++
		}
	}
	return calls > 1
}

// note is called before the kill is sent.
func (k *ownKills) note(command commandName) {
	for killed, name := range k.watched.Range {
		if name == command {
			killed.(*atomic.Bool).Store(true)
		}
	}
}

// checkKill is for a command that no caller of this proxy has killed. Its exit stands only if its sandbox has ended at a
// limit on its programs.
func (s server) checkKill(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeout(ctx, killWait)
	defer cancel()
	ended, _ := s.client.Wait(ctx, id)
	switch ended.GetReason() {
	case apiv1.Reason_out_of_memory, apiv1.Reason_cpu_limit:
		return nil
	case apiv1.Reason_timeout:
		return goneError{id}
	}
	return sandbox.Unavailable("the command's outcome says nothing about it: it or its sandbox was killed from outside")
}
