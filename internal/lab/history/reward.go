package history

// Reward is the result of one Python program that had preload.
type Reward struct {
	ID         string
	Sent, Read Time
	// Want and Got are its exit code and output, but for Draw, which is a random number that it printed.
	Want, Got, Draw string
	// Warm says that it found its modules imported, and SaidCold that its result had a cold_reason.
	Warm, SaidCold bool
}

func (*Reward) kind() kind { return kindReward }

func (r *Reward) fields(c *codec) {
	c.strings(&r.ID, &r.Want, &r.Got, &r.Draw)
	c.times(&r.Sent, &r.Read)
	c.flags(&r.Warm, &r.SaidCold)
}
