package history

// Turn is one command of a packed sandbox whose full request is over half of any worker's CPU.
type Turn struct {
	ID, Worker string
	// It was surely running from the answer to its start until its input was closed. One that is Stuck waited for that long.
	From, Until Time
	// Reserved says that its sandbox had its full request meanwhile, and RanOnce that no earlier copy of it had run.
	Reserved, RanOnce, Stuck bool
}

func (*Turn) kind() kind { return kindTurn }

func (r *Turn) fields(c *codec) {
	c.strings(&r.ID, &r.Worker)
	c.times(&r.From, &r.Until)
	c.flags(&r.Reserved, &r.RanOnce, &r.Stuck)
}
