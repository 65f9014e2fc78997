package history

import "time"

// Pause is one confirmed pause of a sandbox or its run, and the confirmed resume.
type Pause struct {
	ID string
	// It was surely paused from the answer to the pause until the resume was sent.
	From, Until Time
	// Ran says that its command made progress meanwhile, and Escaped that a sandbox whose create raced the pause was not paused.
	// Stuck says that it was found paused before the pause, or after the resume.
	Ran, Escaped, Stuck bool
	// These are of the command that spanned the pause.
	Completed bool
	Frozen    time.Duration
}

func (*Pause) kind() kind { return kindPause }

func (r *Pause) fields(c *codec) {
	c.strings(&r.ID)
	c.times(&r.From, &r.Until)
	c.flags(&r.Ran, &r.Escaped, &r.Stuck, &r.Completed)
	numbers(c, &r.Frozen)
}
