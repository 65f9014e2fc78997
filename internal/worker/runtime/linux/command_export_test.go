package linux

import (
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// ExpireTimeout has a command time out now.
func ExpireTimeout(running runtime.Command) {
	c := running.(*command)
	c.process.stalls.Forget(c.timeout)
	_ = c.Order(wire.OrderFinal, 1)
	_ = c.Order(wire.OrderExtend, -2*hooksOf(c.process).LengthOf(c.timeout).Microseconds())
}
