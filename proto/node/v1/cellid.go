package nodev1

import (
	"fmt"
	"strings"
)

// foundingFormat begins a cell ID.
const foundingFormat = "%016x-"

// NewCellID returns a cell ID that is drawn under a ledger's founding ID.
func NewCellID(founding, random uint64) string {
	return fmt.Sprintf(foundingFormat+"%016x", founding, random)
}

// DrawnUnder reports whether a cell ID was drawn under this founding ID.
func DrawnUnder(cellID string, founding uint64) bool {
	return strings.HasPrefix(cellID, fmt.Sprintf(foundingFormat, founding))
}

// FoundingOf returns the founding ID under which a cell ID was drawn. It returns false for anything but a cell ID.
func FoundingOf(cellID string) (founding uint64, ok bool) {
	var random uint64
	_, err := fmt.Sscanf(cellID, foundingFormat+"%016x", &founding, &random)
	return founding, err == nil && NewCellID(founding, random) == cellID
}
