package history

import apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"

// Logs is one reader that followed a sandbox's output from its create, until it ended or the call failed.
type Logs struct {
	ID             string
	Sent, Returned Time
	Code           apiv1.Error_Code
	// Differs says that it read to the end, and got other bytes than the result has.
	Differs bool
}

func (*Logs) kind() kind { return kindLogs }

func (r *Logs) fields(c *codec) {
	c.strings(&r.ID)
	c.times(&r.Sent, &r.Returned)
	c.flags(&r.Differs)
	numbers(c, (*int32)(&r.Code))
}
