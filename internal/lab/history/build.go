package history

import apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"

// Build is every call that built one Dockerfile, which is sound. Its sandboxes have no other records.
type Build struct {
	// Want is what its steps write to a log, if each runs once and in order.
	Want  string
	Calls []BuildCall
}

// A BuildCall includes the client's retries, and a look at its image once the faults are over.
type BuildCall struct {
	Sent, Returned Time
	Code           apiv1.Error_Code
	// Blame is set if the Dockerfile was said to have failed.
	Blame string
	Image string
	// Lot is what the first step drew at random.
	Lot, Log string
}

func (*Build) kind() kind { return kindBuild }

func (r *Build) fields(c *codec) { c.json(r) }
