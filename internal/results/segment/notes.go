package segment

import (
	"slices"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// PackNotes returns the object for some of a ledger's notes. It has their record twice, so that damage to one costs nothing.
func PackNotes(notes *nodev1.Notes) []byte {
	body, _ := notes.MarshalVT() // it cannot fail
	return slices.Concat(Header(body), body, Header(body), body)
}

// ReadNotes returns nil if neither record is intact, as when the object's write was cut short early.
func ReadNotes(data []byte) *nodev1.Notes {
	for _, from := range []int{0, len(data) / 2} {
		notes := &nodev1.Notes{}
		if body, _, err := Cut(data[from:]); err == nil && notes.UnmarshalVT(body) == nil {
			return notes
		}
	}
	return nil
}
