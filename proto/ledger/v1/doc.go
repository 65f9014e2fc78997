// Package ledgerv1 is what a ledger keeps in its log and checkpoints, generated from ledger.proto.
package ledgerv1
