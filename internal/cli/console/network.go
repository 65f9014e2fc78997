package console

import (
	"cmp"
	"fmt"
	"strings"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Network shows what a sandbox may reach.
func (c Console) Network(n *apiv1.Network) {
	if c.JSON {
		c.json(n)
		return
	}
	fmt.Fprintln(c.Out, "may reach:", cmp.Or(strings.Join(n.GetAllowNetwork(), " "), "nothing"))
	c.refusals(n.GetRefusedDestinations())
}

func (c Console) refusals(refused []string) {
	if len(refused) > 0 {
		fmt.Fprintln(c.Out, "was refused:", strings.Join(refused, " "))
	}
}
