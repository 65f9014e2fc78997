package history

// Guest is one job that asked for gVisor, from its create to its outcome.
type Guest struct {
	ID, Worker string
	Sent, Read Time
	// Want and Got are its reason, exit code and output, which names its kernel. Got is empty if it was lost.
	Want, Got  string
	Unscorable bool
}

func (*Guest) kind() kind { return kindGuest }

func (r *Guest) fields(c *codec) {
	c.strings(&r.ID, &r.Worker, &r.Want, &r.Got)
	c.times(&r.Sent, &r.Read)
	c.flags(&r.Unscorable)
}
