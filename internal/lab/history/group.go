package history

import apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"

// Group is one group of services, from its create to its result.
type Group struct {
	// Twin is what a second create of its key gave, through another scheduler at the same time.
	ID, Twin, Worker string
	Sent, Returned   Time
	// Code is that of the wait for its result.
	Code apiv1.Error_Code
	// Found and Want say how each service ended, and what the main one printed. It had asked the others for that.
	Found, Want string
	Scorable    bool
}

func (*Group) kind() kind { return kindGroup }

func (r *Group) fields(c *codec) { c.json(r) }
