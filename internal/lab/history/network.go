package history

// Network is one confirmed change of a sandbox's network, and what a command then found inside.
type Network struct {
	ID           string
	Sent, Probed Time
	// Allowed is whether the change allows the server. Reached is about a new connection, and Held about an earlier one.
	Allowed, Reached, Held bool
}

func (*Network) kind() kind { return kindNetwork }

func (r *Network) fields(c *codec) {
	c.strings(&r.ID)
	c.times(&r.Sent, &r.Probed)
	c.flags(&r.Allowed, &r.Reached, &r.Held)
}
