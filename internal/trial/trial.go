// Package trial switches on designs that are being measured against the chosen ones.
package trial

import "os"

// Keys is how a key is decided: "" by witnesses, "ledger" by the ledger's paced batches, "unpaced"
// by batches that follow each other at once, "each" by one etcd write per create, "none" not at all.
var Keys = os.Getenv("SWARMBOX_TRIAL_KEYS")

// EveryUpdate relays each worker's publish to every scheduler, with a digest only once a second.
var EveryUpdate = os.Getenv("SWARMBOX_TRIAL_STATE") == "updates"
