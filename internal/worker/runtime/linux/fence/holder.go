package fence

import (
	"fmt"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// holderRequest writes what main reads in helper/src/holder.c, and then hurry_deaths in hurry.c.
func holderRequest(c *cgroup.Group) *wire.Request {
	q := wire.NewRequest()
	var helpers, inherited string
	if c != nil {
		helpers, inherited = c.Shares().HelperEntrances()
	}
	q.Text(helpers)
	q.Text(inherited)
	q.Flag(c != nil)
	if c != nil {
		w := c.Shares().Weights()
		for _, text := range []any{c.CPUDir(), w.File, w.Highest, w.Own, w.Sandboxes} {
			q.Text(fmt.Sprint(text))
		}
	}
	return q
}
