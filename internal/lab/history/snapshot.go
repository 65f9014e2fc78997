package history

import apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"

// Snapshot is every call about the one snapshot of a sandbox. That sandbox and its forks have no other records.
type Snapshot struct {
	ID, Worker string
	// Want is what one of its files had when the first call was sent, and until a call had succeeded.
	Want string
	// Unconfirmed is what a write that failed may have put there instead.
	Unconfirmed string `json:",omitempty"`
	Calls       []SnapshotCall
}

// What a SnapshotCall does, and its Answer.
const (
	Take = "take" // the snapshot's name and digest
	Get  = "get"  // its state
	Fork = "fork" // what a new sandbox has in that file
	// Write is to the sandbox, after a call for a snapshot that was to end it has succeeded.
	Write  = "write"
	Delete = "delete"
	// Recover is the same as Fork, for a sandbox that was lost. It is the only call of its record.
	Recover = "recover"
)

// A SnapshotCall includes the client's retries.
type SnapshotCall struct {
	Do             string
	Sent, Returned Time
	Code           apiv1.Error_Code
	Answer         string
}

func (*Snapshot) kind() kind { return kindSnapshot }

func (r *Snapshot) fields(c *codec) { c.json(r) }
